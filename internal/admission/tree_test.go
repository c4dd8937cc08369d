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

func TestLossOfTimeLimitsTheCopiesOfTheRelay(t *testing.T) {
	const sentCount, size, duration = 500, 200_000, 9 * time.Second
	const limitedCount = int((duration + relayCopiesBurst) / forwardedByteTime / size)
	loseTime := func(c *Controller, isHostBusy bool) { c.RecordTimeChange(false, isHostBusy) }
	regainTime := func(c *Controller) { c.RecordTimeChange(true, false) }
	replaceRelay := func(c *Controller) {
		c.SetRelays(NoRelays)
		c.SetRelays(broadcast.Relays{Current: current, Successor: successor, Previous: previous})
	}
	for name, test := range map[string]struct {
		prepare       func(c *Controller)
		expectedCount int
	}{
		"without time":                    {func(c *Controller) { loseTime(c, true); replaceRelay(c) }, limitedCount},
		"after a loss":                    {func(c *Controller) { loseTime(c, false); regainTime(c) }, limitedCount},
		"after a loss on a busy host":     {func(c *Controller) { loseTime(c, true); regainTime(c) }, sentCount},
		"after a loss in an earlier term": {func(c *Controller) { loseTime(c, false); replaceRelay(c); regainTime(c) }, sentCount},
	} {
		c := newTestController(61)
		test.prepare(c)
		count := countForwarded(t, c, current, buildMessage(wire.KindBlock, size), sentCount, duration)
		if count > test.expectedCount || count < test.expectedCount-1 {
			t.Errorf("%s: %d blocks are forwarded, expected %d", name, count, test.expectedCount)
		}
	}
}

func TestLimitAfterALossOfTimeCountsEveryCopy(t *testing.T) {
	envelope := &dissemination.Envelope{Root: current, Message: buildMessage(wire.KindBlock, 200_000)}
	for childCount, expected := range map[int]bool{1: true, 16: false} {
		c, arrival := newTestController(61), &dissemination.Arrival{Envelope: envelope, IsNew: true, Children: make([]int, childCount)}
		c.RecordTimeChange(false, false)
		if isAdmitted := c.AdmitArrival(0, current, dissemination.EncodeEnvelope(envelope), arrival, nil); isAdmitted != expected {
			t.Errorf("AdmitArrival for %d children returns %t, expected %t", childCount, isAdmitted, expected)
		}
	}
	c := newTestController(61)
	c.RecordTimeChange(false, false)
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
