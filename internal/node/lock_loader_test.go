package node

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// storeOffloadedLock gives h, which is not started, the first link of sender as an offloaded lock.
func (c *cluster) storeOffloadedLock(h *host, sender int) {
	opening := c.SignOpening(sender, 1, evidence.Head{})
	link := c.SignLink(evidence.Head{}, opening, c.Certify(evidence.Time(time.Now().UnixNano()), opening))
	options := store.Options{Directory: h.settings.DataDirectory, Roster: c.Roster, Self: h.settings.Self, FS: disktest.Adapt(h.disk)}
	opened, err := store.Open(options)
	c.requireNoError(err)
	links, stripped := []*evidence.Link{link}, []*evidence.Link{durable.StripLink(link)}
	c.requireNoError(opened.Commit([]store.Write{{Locks: store.Locks{Links: links}, Offloaded: links}}))
	c.requireNoError(opened.Commit([]store.Write{{Locks: store.Locks{Links: stripped}, IsSnapshot: true}}))
	c.requireNoError(opened.Close())
}

func TestOffloadedLockOfAStoppedSenderIsDelivered(t *testing.T) {
	t.Parallel()
	const sender = 3
	c := newCluster(t, 4)
	c.storeOffloadedLock(c.hosts[0], sender)
	for _, host := range c.hosts[:sender] {
		c.startNode(host)
	}
	for _, host := range c.hosts[:sender] {
		c.waitUntil("the delivery of the link", func() bool { return host.store.GetHeads()[sender].Height == 1 })
	}
}

// The other two nodes need the first one's answer, which does not count while it reports the damaged lock.
func TestDamagedOffloadedLockCausesARejoin(t *testing.T) {
	t.Parallel()
	const sender = 3
	c := newCluster(t, 4)
	damaged := c.hosts[0]
	c.storeOffloadedLock(damaged, sender)
	c.startNode(damaged)
	c.requireNoError(damaged.disk.Remove(damaged.disk.PathJoin(damaged.settings.DataDirectory, "offload-000000")))
	for _, host := range c.hosts[1:sender] {
		c.startNode(host)
	}
	for _, host := range c.hosts[:sender] {
		c.waitUntilReady(host)
	}
	if count := damaged.store.GetStats().DamageCount; count != 1 {
		t.Errorf("DamageCount is %d, expected 1", count)
	}
}
