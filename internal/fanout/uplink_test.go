package fanout

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// A block of slowBlockSize bytes takes slowUplink 10 ms, and a tree of 61 members 160 ms.
const slowBlockSize = 10_000

var slowUplink = Uplink{ByteTime: time.Microsecond}

func buildSlowEnvelope(kind wire.Kind) *Envelope {
	envelope := &Envelope{Message: make([]byte, slowBlockSize)}
	envelope.Message[0] = byte(kind)
	return envelope
}

// startPartialFlight returns a tree of 61 members that has sent a block at time 0, with replyCount replies at once.
func startPartialFlight(replyCount int) *Tree {
	tree, envelope := newSimulation(testroster.NewGroup(61).Roster, fault{}, 0).tree, buildSlowEnvelope(wire.KindBlock)
	tree.PlanRoutes(0, envelope)
	for member := 1; member <= replyCount; member++ {
		tree.RecordReply(time.Millisecond, member, envelope.Digest)
	}
	return tree
}

// listRepairTimes runs tree until end.
func listRepairTimes(tree *Tree, end time.Duration) (times []time.Duration) {
	for now := tree.GetDeadline(); now < end; now = tree.GetDeadline() {
		if len(tree.TakeRepairs(now)) > 0 {
			times = append(times, now)
		}
	}
	return times
}

func TestRepairWaitsForCopiesInTransit(t *testing.T) {
	for name, test := range map[string]struct {
		uplink       Uplink
		replyCount   int
		minAt, maxAt time.Duration
	}{
		"fast link":        {Uplink{}, 30, 0, 10 * time.Millisecond},
		"no reply of leaf": {Uplink{}, 0, measurementDelay, 2 * measurementDelay},
		"slow link":        {slowUplink, 30, 320 * time.Millisecond, 330 * time.Millisecond},
	} {
		tree := startPartialFlight(test.replyCount)
		tree.SetUplink(test.uplink)
		times := listRepairTimes(tree, time.Minute)
		if len(times) == 0 || times[0] < test.minAt || times[0] > test.maxAt {
			t.Errorf("%s: repairs are at %v, expected the first from %s to %s", name, times, test.minAt, test.maxAt)
		}
	}
}

func TestRepairWaitsForMeasurementUntilTheBlockExpires(t *testing.T) {
	for end, isExpected := range map[time.Duration]bool{time.Second: true, 2 * time.Second: false} {
		tree := startPartialFlight(30)
		tree.SetUplink(Uplink{IsMeasuring: true})
		if times := listRepairTimes(tree, end); len(times) > 0 {
			t.Errorf("repairs are at %v during a measurement, expected none", times)
		}
		tree.SetUplink(slowUplink)
		if times := listRepairTimes(tree, time.Minute); (len(times) > 0) != isExpected {
			t.Errorf("repairs are at %v after a measurement of %s, expected any: %t", times, end, isExpected)
		}
	}
}

func TestDirectRepairRequiresMoreThanFReplies(t *testing.T) {
	for replyCount, expectedCount := range map[int]int{20: forwardedRepairCount, 21: forwardedRepairCount + 1} {
		if times := listRepairTimes(startPartialFlight(replyCount), time.Minute); len(times) != expectedCount {
			t.Errorf("%d replies cause %d repairs, expected %d", replyCount, len(times), expectedCount)
		}
	}
}

func TestOnlySlowForwarderDropsAnExpiringBlock(t *testing.T) {
	roster := testroster.NewGroup(61).Roster
	for name, test := range map[string]struct {
		uplink    Uplink
		kind      wire.Kind
		age       time.Duration
		isTooLate bool
	}{
		"recent block":   {slowUplink, wire.KindBlock, 1400 * time.Millisecond, false},
		"expiring block": {slowUplink, wire.KindBlock, 1480 * time.Millisecond, true},
		"certificate":    {slowUplink, wire.KindCertificate, 1800 * time.Millisecond, false},
		"fast link":      {Uplink{}, wire.KindBlock, 1800 * time.Millisecond, false},
	} {
		envelope := buildSlowEnvelope(test.kind)
		if test.uplink.IsTooLate(roster, envelope.SentAt.Add(test.age), envelope, 8) != test.isTooLate {
			t.Errorf("%s: IsTooLate is %t, expected %t", name, !test.isTooLate, test.isTooLate)
		}
	}
}
