package admission

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/transport"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func buildMessage(kind wire.Kind, size int) []byte {
	return append([]byte{byte(kind)}, make([]byte, size-1)...)
}

// floodBulk has peers send data, which takes work, whenever it is processed at once. It returns the count for each.
func floodBulk(c *Controller, duration time.Duration, peers []int, data []byte, work Work) map[int]int {
	counts, kind := map[int]int{}, wire.Kind(data[0])
	for now := time.Duration(0); now < duration; now += PollInterval {
		for _, peer := range peers {
			for ; !c.exceedsBulkBudget(now, peer, kind); counts[peer]++ {
				c.ChargeMessage(now, peer, kind, len(data), work)
			}
		}
	}
	return counts
}

func TestEachClassOfPeersSharesOnePartOfACore(t *testing.T) {
	const duration, cost = time.Minute, time.Millisecond
	c, answer := newTestController(61), buildMessage(wire.KindAnswer, 1)
	ordinary, exposed := []int{4, 5, 6, 7}, []int{8, 9}
	for _, peer := range exposed {
		c.ChargeMessage(0, peer, wire.KindHeads, 1, Work{IsExposed: new(true)})
	}
	counts := floodBulk(c, duration, slices.Concat([]int{successor, previous}, ordinary, exposed), answer, Work{EngineTime: cost})
	for divisor, peers := range map[int][]int{3: {successor, previous}, 5: ordinary, 100: exposed} {
		expected := int(duration/cost) / divisor / len(peers)
		for _, peer := range peers {
			if count := counts[peer]; count < expected*95/100 || count > expected*105/100 {
				t.Errorf("member %d has %d messages processed, expected about %d", peer, count, expected)
			}
		}
	}
	c.ChargeMessage(duration, current, wire.KindBlock, 1, Work{EngineTime: time.Hour})
	if c.AdmitMessage(duration, current, answer) != Process {
		t.Error("a message of the current relay is not processed")
	}
}

func TestMembersThatRelayForThemselvesShareOneBurst(t *testing.T) {
	const memberCount, blockCost = 301, 5 * time.Millisecond
	c, servedCount := newTestController(memberCount), 0
	for peer := other; peer < memberCount; peer++ {
		c.ChargeMessage(0, peer, wire.KindBlock, 1, Work{EngineTime: blockCost})
		if c.AdmitMessage(0, peer, buildMessage(wire.KindSupply, 1)) != Process {
			t.Fatalf("a supply of member %d is not processed", peer)
		}
		if c.AdmitMessage(0, peer, buildMessage(wire.KindBlock, 1)) == Process {
			servedCount++
		}
	}
	if maxCount := 2 + int(bulkBurst/(c.ordinary.divisor*blockCost)); servedCount == 0 || servedCount > maxCount {
		t.Errorf("%d members may send a second block, expected 1 to %d", servedCount, maxCount)
	}
}

func TestLargeBlocksAndPushesOfAllPeersShareOneRate(t *testing.T) {
	const duration, size, bytesPerSecond = 10 * time.Second, 1 << 20, 4_000_000
	peers := []int{4, 5, 6, 7, 8}
	for kind, work := range map[wire.Kind]Work{wire.KindBlock: {}, wire.KindSupply: {Message: &wire.Supply{Purpose: wire.PurposePush}}} {
		maxCount := 2 + int(duration.Seconds())*bytesPerSecond/size/len(peers)
		for peer, count := range floodBulk(newTestController(31), duration, peers, buildMessage(kind, size), work) {
			if count > maxCount {
				t.Errorf("member %d has %d messages of kind %d processed, expected at most %d", peer, count, kind, maxCount)
			}
		}
	}
}

func TestSupplyIsFreeOnlyInProportionToItsDeliveries(t *testing.T) {
	c, supply := newTestController(7), &wire.Supply{Deliveries: make([]evidence.Delivery, 10)}
	costs := map[int]time.Duration{0: time.Second, 1: 900 * time.Millisecond, 10: messageCost, 12: messageCost}
	for deliveredCount, expected := range costs {
		work := Work{Message: supply, EngineTime: time.Second, DeliveredCount: deliveredCount}
		if actual := c.computeBulkCost(0, other, wire.KindSupply, 0, work); actual != expected {
			t.Errorf("cost with %d deliveries is %s, expected %s", deliveredCount, actual, expected)
		}
	}
}

func TestDeferredMessagesKeepTheirOrderAndLetVotesPass(t *testing.T) {
	c := newTestController(7)
	c.ChargeMessage(0, other, wire.KindBlock, 1, Work{EngineTime: time.Second})
	first, second := buildMessage(wire.KindBlock, 1), buildMessage(wire.KindCertificate, 1)
	actual := []Verdict{
		c.AdmitMessage(0, other, first), c.AdmitMessage(0, other, buildMessage(wire.KindVote, 1)), c.AdmitMessage(time.Hour, other, second),
	}
	if expected := []Verdict{Drain, Process, Skip}; !slices.Equal(actual, expected) {
		t.Fatalf("verdicts are %v, expected %v", actual, expected)
	}
	if data, isEmpty := c.TakeDeferred(0, other); data != nil || isEmpty {
		t.Errorf("TakeDeferred returns %v and %t over budget, expected nil and false", data, isEmpty)
	}
	for _, expected := range [][]byte{first, second, nil} {
		if data, isEmpty := c.TakeDeferred(time.Hour, other); !bytes.Equal(data, expected) || isEmpty != (expected == nil) {
			t.Errorf("TakeDeferred returns %v and %t, expected %v", data, isEmpty, expected)
		}
	}
	if c.AdmitMessage(time.Hour, other, first) != Process {
		t.Error("a message after the backlog is not processed")
	}
}

func TestFullBacklogDropsBlocksAndPausesForOtherMessages(t *testing.T) {
	for _, test := range []struct {
		name     string
		data     []byte
		isPaused bool
	}{
		{"block", buildMessage(wire.KindBlock, maxBacklogBytes), false},
		{"push", append([]byte{byte(wire.KindSupply), byte(wire.PurposePush)}, make([]byte, maxBacklogBytes)...), false},
		{"answer in a shared buffer", buildMessage(wire.KindAnswer, transport.MaxMessageSize), false},
		{"answer", buildMessage(wire.KindAnswer, maxBacklogBytes), true},
	} {
		c := newTestController(61)
		c.ChargeMessage(0, other, wire.KindBlock, 1, Work{EngineTime: time.Minute})
		c.RecordSent(0, other, &wire.Query{}, 0)
		c.AdmitMessage(0, other, test.data)
		if c.AdmitMessage(0, other, test.data); c.IsPaused(0, other) != test.isPaused || c.control.GetDebt(0, other) == 0 {
			t.Errorf("%s: expected that IsPaused is %t, and a charge for the dropped message", test.name, test.isPaused)
		}
		if held := c.peers[other].backlog.bytes; held > len(test.data)+backlogOverhead {
			t.Errorf("%s: the backlog holds %d bytes, expected one message at most", test.name, held)
		}
	}
}

func TestOrdinaryPeersGetHalfAsManyBlocksAsTheRelayMaySend(t *testing.T) {
	const duration = time.Minute
	c, totalCount := newTestController(61), 0
	for _, count := range floodBulk(c, duration, []int{4, 5, 6, 7}, buildMessage(wire.KindBlock, 1), Work{}) {
		totalCount += count
	}
	expected := int(duration / local.ComputeTiming(c.roster).MinCycleTime / 2)
	if totalCount < expected*95/100 || totalCount > expected*105/100 {
		t.Errorf("%d blocks are processed, expected about %d", totalCount, expected)
	}
}
