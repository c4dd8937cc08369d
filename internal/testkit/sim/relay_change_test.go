//go:build !race

package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// changeTrial has a group with a tree, under the reference load, whose relays fail one after another.
type changeTrial struct {
	forwarderTrial
	// failed is indexed by member. Its blocks and certificates are lost.
	failed []bool
}

func startChangeTrial(t *testing.T) *changeTrial {
	t.Helper()
	settings := settings{
		roster: testroster.NewGroup(61).Roster, maxDelay: 3 * time.Millisecond, maxSyncTime: 2 * time.Millisecond,
		maxSupplyLength: 1000, runsPeerLayer: true,
	}
	s := newSimulation(settings, rand.New(rand.NewPCG(*firstSeed, 0)), nil)
	c := &changeTrial{forwarderTrial: forwarderTrial{largeGroup: largeGroup{simulation: s, t: t}}, failed: make([]bool, len(s.hosts))}
	c.network.byteTime, c.senders, c.queuedCounts = 8*time.Nanosecond, s.hosts, make([]int, len(s.hosts))
	c.interceptsTransfer = c.dropFailedRelays
	c.startGroup()
	c.waitUntilCurrent()
	c.generateZipfLoad()
	c.runFor(warmUpTime)
	return c
}

func (c *changeTrial) dropFailedRelays(_ *host, transfer dissemination.Transfer, _ func()) bool {
	if wire.Kind(transfer.Data[0]) != dissemination.KindEnvelope {
		return false
	}
	envelope, _ := dissemination.DecodeEnvelope(c.roster, transfer.Data)
	return c.failed[envelope.Root]
}

// measureDelay returns the greatest age of an undelivered batch in the next half second. Only the members that have not failed count.
func (c *changeTrial) measureDelay() time.Duration {
	observed := forwarderTrial{largeGroup: c.largeGroup}
	observed.senders = slices.DeleteFunc(slices.Clone(c.senders), func(h *host) bool { return c.failed[h.member] })
	for range 500 {
		c.runFor(time.Millisecond)
		observed.recordPendingAge()
	}
	return slices.Max(observed.pendingAges)
}

// The members win in turn here, so the test can silence the winners of the next draws.
func TestEachSilentRelayInARowCostsAboutOneTimeout(t *testing.T) {
	for name, silentCount := range map[string]int{"one": 1, "two": 2, "three": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startChangeTrial(t)
			usual := c.measureDelay()
			relay := c.hosts[0].process.engine.GetRelays().Current
			for offset := range silentCount {
				c.failed[(relay+offset)%len(c.hosts)] = true
			}
			excess, limit := c.measureDelay()-usual, 30*time.Millisecond+time.Duration(silentCount)*60*time.Millisecond
			t.Logf("the greatest delay rises from %s by %s", usual, excess)
			if excess > limit {
				t.Errorf("%d silent relays add %s to the greatest delay, expected at most %s", silentCount, excess, limit)
			}
		})
	}
}

func TestCensorOfManySendersIsReplacedAfterABurstOfChanges(t *testing.T) {
	const burstChangeCount = 5
	c := startChangeTrial(t)
	for range 1 + burstChangeCount {
		relay := c.hosts[0].process.engine.GetRelays().Current
		c.failed[relay] = true
		c.runUntil(time.Second, func() bool { return c.hosts[0].process.engine.GetRelays().Current != relay })
		clear(c.failed)
		c.runFor(100 * time.Millisecond)
	}
	if err := c.checkCensorIsReplaced(); err != nil {
		t.Fatal(err)
	}
}

// Only a change for which a member has no cause of its own uses up its budget as a witness.
func TestCensorOfManySendersIsReplacedAfterChangesWithoutACause(t *testing.T) {
	const burstChangeCount = 5
	c := startChangeTrial(t)
	c.observeTraffic = c.recordMessage
	c.failed[c.hosts[0].process.engine.GetRelays().Current] = true
	c.runFor(200 * time.Millisecond)
	clear(c.failed)
	initialCount := c.hosts[0].process.engine.GetCounters().TermChanges
	for range burstChangeCount {
		c.changeRelay()
		c.runFor(100 * time.Millisecond)
	}
	if changeCount := c.hosts[0].process.engine.GetCounters().TermChanges - initialCount; changeCount < burstChangeCount {
		t.Fatalf("the burst has %d changes, expected at least %d", changeCount, burstChangeCount)
	}
	if err := c.checkCensorIsReplaced(); err != nil {
		t.Fatal(err)
	}
}

// checkCensorIsReplaced makes the relay ignore the entries of f senders.
func (c *changeTrial) checkCensorIsReplaced() error {
	censor := c.hosts[0].process.engine.GetRelays().Current
	c.dropsMessage = func(from *host, to int, message wire.Message) bool {
		submit, isSubmit := message.(*wire.Submit)
		return isSubmit && to == censor && submit.GetSender(from.member) < c.roster.GetFaultBound()
	}
	if !c.runUntil(time.Second, func() bool { return c.hosts[0].process.engine.GetRelays().Current != censor }) {
		return fmt.Errorf("the relay is still the censor %d after 1s, expected another member", censor)
	}
	return nil
}
