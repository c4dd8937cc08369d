package node

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Two members have the same damaged head, and their loss statements seal the epoch before they learn that no peer has it.
func TestRecoveryEndsAlthoughHeadsAreLoweredAfterTheSeal(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	heads, now := make([]evidence.Head, len(c.hosts)), evidence.Time(time.Now().Add(-time.Hour).UnixNano())
	links := c.Deliver(heads, now, c.SignOpening(0, 1, heads[0]))
	for _, id := range []string{"intact", "damaged"} {
		links = append(links, c.Deliver(heads, now, c.SignBatch(0, heads[0], now, buildContents(id)...))...)
	}
	for index := range links {
		links[index].Certificate = c.Confirm(now, links[index].Ready)
	}
	damaged := c.hosts[2:]
	for _, host := range damaged {
		c.storeDamagedLinks(host, links, "damaged")
		host.droppedKind.Store(uint32(kindPossessionQuery))
	}
	c.startRestoredNodes()
	for _, host := range damaged {
		c.waitUntil("the seal", host.driver.isSealed.Load)
		for range 3 { // The closer takes the engine's heads within two ticks.
			host.closer.runTick()
		}
	}
	for _, host := range damaged {
		host.droppedKind.Store(0)
	}
	c.requireLosses(c.hosts, 2, evidence.SequenceRange{First: 2, Last: 2})
}
