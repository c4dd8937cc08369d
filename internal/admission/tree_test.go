package admission

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/dispersal"
	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// countForwarded has root ask for sentCount envelopes of message to be forwarded, spread over duration.
func countForwarded(t *testing.T, c *Controller, root int, message []byte, sentCount int, duration time.Duration) (count int) {
	t.Helper()
	tree, routes := dissemination.NewTree(c.roster, self, [32]byte{}), []dissemination.Route{{Member: 9, Parent: self}}
	for index := range sentCount {
		now := duration * time.Duration(index) / time.Duration(sentCount)
		data := dissemination.EncodeEnvelope(&dissemination.Envelope{Root: root, Sequence: uint64(index), Routes: routes, Message: message})
		parsed, err := dissemination.ParseMessage(c.roster, root, data)
		if err != nil {
			t.Fatal(err)
		}
		if c.AdmitArrival(now, root, data, tree.HandleMessage(now, parsed), nil) {
			count++
		}
	}
	return count
}

func TestOnlyRelaysHaveBlocksForwarded(t *testing.T) {
	const sentCount = 1000
	c, block := newTestController(61), buildMessage(wire.KindBlock, 200<<10)
	for root, expected := range map[int][2]int{current: {sentCount, sentCount}, successor: {1, 1}, other: {0, 0}} {
		if count := countForwarded(t, c, root, block, sentCount, 0); count < expected[0] || count > expected[1] {
			t.Errorf("member %d has %d blocks forwarded, expected %d to %d", root, count, expected[0], expected[1])
		}
	}
}

func TestTimeMessagesAreForwardedWithinARate(t *testing.T) {
	const sentCount, size, bytesPerSecond = 2000, 10_000, 500_000
	count := countForwarded(t, newTestController(61), other, buildMessage(wire.MaxKind+1, size), sentCount, 10*time.Second)
	if expected := 10 * bytesPerSecond / size; count < expected*9/10 || count > expected*11/10 {
		t.Errorf("%d time messages are forwarded, expected about %d", count, expected)
	}
}

// An honest forwarder cannot check the tags of others, so faulty roots can make it send useless envelopes.
func TestUselessEnvelopesPauseOnlyAFaultyForwarder(t *testing.T) {
	const honest, duration = 9, time.Minute
	forwarder, leaf := newTestController(61), newTestController(61)
	envelope := &dissemination.Envelope{Message: buildMessage(wire.MaxKind+1, 300_000)}
	data, arrival := dissemination.EncodeEnvelope(envelope), &dissemination.Arrival{Envelope: envelope, IsNew: true, Children: []int{1}}
	for now := time.Duration(0); now < duration; now += PollInterval {
		for envelope.Root = 41; envelope.Root < 61; envelope.Root++ {
			if forwarder.AdmitArrival(now, envelope.Root, data, arrival, nil) {
				leaf.AdmitArrival(now, honest, data, nil, nil)
			}
			for count := 0; !leaf.IsPaused(now, envelope.Root); count++ {
				if leaf.AdmitArrival(now, envelope.Root, data, nil, nil); count == 1000 {
					t.Fatal("a faulty forwarder is not paused")
				}
			}
		}
		if leaf.IsPaused(now, honest) {
			t.Fatalf("the honest forwarder is paused after %s", now)
		}
	}
}

func TestRepeatedEnvelopesPauseTheirRoot(t *testing.T) {
	c, envelope := newTestController(61), &dissemination.Envelope{Root: other, Message: buildMessage(wire.KindBlock, 1<<20)}
	data := dissemination.EncodeEnvelope(envelope)
	for range 100 {
		c.AdmitArrival(0, other, data, &dissemination.Arrival{Envelope: envelope}, nil)
	}
	if !c.IsPaused(0, other) {
		t.Error("the root is not paused")
	}
}

func TestOnlyRelaysUseTheirTree(t *testing.T) {
	c := newTestController(61)
	for relays, expected := range map[broadcast.Relays]Path{
		{Current: self, Successor: 1, Previous: 2}: ThroughTree,
		{Current: 1, Successor: self, Previous: 2}: ThroughTree,
		{Current: 1, Successor: 2, Previous: self}: ThroughTree,
		{Current: 1, Successor: 2, Previous: 3}:    Direct,
	} {
		if c.SetRelays(relays); c.SelectPath(0, broadcast.AllPeers, &wire.Block{}) != expected {
			t.Errorf("with %+v a block does not take path %d", relays, expected)
		}
	}
}

var limitsWithoutTime = broadcast.CopyLimits{LimitsRounds: true, LimitsBlocks: true}

func TestLossOfTimeLimitsTheCopiesOfTheRelay(t *testing.T) {
	const sentCount, size, duration = 500, 200_000, 9 * time.Second
	const limitedCount = int((duration + blockCopyBurst) / blockCopyByteTime / size)
	for _, test := range []struct {
		limits        broadcast.CopyLimits
		kind          wire.Kind
		expectedCount int
	}{
		{limitsWithoutTime, wire.KindBlock, limitedCount},
		{broadcast.CopyLimits{LimitsRounds: true}, wire.KindBlock, sentCount},
		{broadcast.CopyLimits{LimitsRounds: true}, wire.MaxKind + 1, 25},
		{broadcast.CopyLimits{}, wire.MaxKind + 1, sentCount},
	} {
		c := newTestController(61)
		c.SetCopyLimits(test.limits)
		count := countForwarded(t, c, current, buildMessage(test.kind, size), sentCount, duration)
		if count > test.expectedCount || count < test.expectedCount-1 {
			t.Errorf("%+v: %d messages are forwarded", test, count)
		}
	}
}

func TestLimitAfterALossOfTimeCountsEveryCopy(t *testing.T) {
	envelope := &dissemination.Envelope{Root: current, Message: buildMessage(wire.KindBlock, 200_000)}
	for childCount, expected := range map[int]bool{1: true, 16: false} {
		c, arrival := newTestController(61), &dissemination.Arrival{Envelope: envelope, IsNew: true, Children: make([]int, childCount)}
		c.SetCopyLimits(limitsWithoutTime)
		if isAdmitted := c.AdmitArrival(0, current, dissemination.EncodeEnvelope(envelope), arrival, nil); isAdmitted != expected {
			t.Errorf("AdmitArrival for %d children returns %t, expected %t", childCount, isAdmitted, expected)
		}
	}
	c := newTestController(61)
	c.SetCopyLimits(limitsWithoutTime)
	code := dispersal.NewCode(c.roster)
	data := code.SplitBlock(current, make([]byte, 400_000))[self]
	shard, err := code.ParseShard(self, current, data)
	if err != nil {
		t.Fatal(err)
	}
	if first, second := c.AdmitShard(0, current, data, shard), c.AdmitShard(0, current, data, shard); !first || second {
		t.Errorf("two calls of AdmitShard return %t and %t, expected true and false", first, second)
	}
}
