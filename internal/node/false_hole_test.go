package node

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// startWithLoneOffer starts three members that have the opening entry of member 0, and cannot rejoin yet. If hasLocks, they have
// locked its bulletins "first" and "second". Member 3 has only the second, with a confirmation. The result counts its supplies.
func startWithLoneOffer(t *testing.T, hasLocks bool) (c *cluster, supplyCount *atomic.Int64) {
	t.Helper()
	c, supplyCount = newCluster(t, 4), &atomic.Int64{}
	heads, now := make([]evidence.Head, len(c.hosts)), evidence.Time(time.Now().Add(-time.Hour).UnixNano())
	write, last := store.Write{Deliveries: c.Deliver(heads, now, c.SignOpening(0, 1, heads[0]))}, evidence.Delivery{}
	for _, id := range []string{"first", "second"} {
		last = c.Deliver(heads, now, c.SignBatch(0, heads[0], now, buildContents(id)...))[0]
		if last.Certificate = c.Confirm(now, last.Ready); hasLocks {
			write.Certified = append(write.Certified, evidence.Delivery{Link: last.Link, Certificate: c.Certify(now, last.Ready)})
		}
	}
	c.hosts[3].observeSent.Store(new(func(message []byte) {
		const prefixSize = 9
		if wire.Kind(message[0]) == KindBackfill && wire.Kind(message[prefixSize]) == wire.KindSupply {
			supplyCount.Add(1)
		}
	}))
	for _, host := range c.hosts {
		host.ignoresBroadcast.Store(true)
	}
	c.storeSkippedChain(c.hosts[3], []evidence.Delivery{last})
	c.startNode(c.hosts[3])
	for _, host := range c.hosts[:3] {
		c.startWithWrite(host, write)
	}
	return c, supplyCount
}

func TestLinkAboveOwnLocksConfirmsThem(t *testing.T) {
	t.Parallel()
	c, _ := startWithLoneOffer(t, true)
	for _, host := range c.hosts[:3] {
		c.waitUntil("the confirmation of the second bulletin", func() (isConfirmed bool) {
			host.driver.inspectEngine(func(engine *broadcast.Engine) {
				status := engine.GetStreamStatus(0)
				isConfirmed = status.LockCount == 0 && status.Head.LastSequence == 2
			})
			return isConfirmed
		})
		if damage := host.store.ListDamage(); len(damage) > 0 {
			t.Fatalf("member %d has the holes %+v, expected none", host.self, damage)
		}
	}
	for _, host := range c.hosts {
		host.ignoresBroadcast.Store(false)
	}
	for _, host := range c.hosts[:3] {
		c.waitForRecords(host, 1, 2)
	}
}

// A faulty member gets the same survey if it has two links confirmed after the honest answers.
func TestOfferOfOnePeerRestartsNoEngine(t *testing.T) {
	t.Parallel()
	c, supplyCount := startWithLoneOffer(t, false)
	c.waitUntil("more fetches of the offered link than one for each member", func() bool {
		for _, host := range c.hosts[:3] {
			if height := host.store.GetHead(0).Height; height > 1 || host.driver.state.Load().generation > 1 {
				t.Fatalf("member %d has height %d or a second engine, expected height 1 and its first engine", host.self, height)
			}
		}
		return supplyCount.Load() > 4
	})
}
