package node

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// storeLock gives h, which is not started, a lock of the first link of sender in round.
func (c *cluster) storeLock(h *host, sender int, round evidence.Time) *evidence.Link {
	link, err := c.BuildLink(evidence.Head{}, c.SignOpening(sender, 1, evidence.Head{}), round)
	c.requireNoError(err)
	options := store.Options{Directory: h.settings.DataDirectory, Roster: c.Roster, Self: h.settings.Self, FS: disktest.Adapt(h.disk)}
	opened, err := store.Open(options)
	c.requireNoError(err)
	locks := store.Locks{Certified: []evidence.Delivery{{Link: link, Certificate: c.Certify(round, link.Ready)}}}
	c.requireNoError(opened.Commit([]store.Write{{Locks: locks}}))
	c.requireNoError(opened.Close())
	return link
}

// The lock of member 1 is outranked, so a checkpoint must neither wait for it nor have it.
func TestStoredLockOfAStoppedSenderIsDelivered(t *testing.T) {
	t.Parallel()
	const sender = 3
	c, round := newCluster(t, 4), evidence.Time(time.Now().UnixNano())
	expected := c.storeLock(c.hosts[0], sender, round).Ready.Digest
	c.storeLock(c.hosts[1], sender, round.Add(-time.Second))
	for _, host := range c.hosts[:sender] {
		c.startNode(host)
	}
	for _, host := range c.hosts[:sender] {
		c.waitUntil("a checkpoint", func() bool {
			checkpoint, err := host.CollectCheckpoint(t.Context())
			if err == nil && checkpoint.Digests[sender] != expected {
				t.Errorf("member %d has a checkpoint with the head %+v, expected digest %s", host.self, checkpoint.GetHead(sender), expected)
			}
			return err == nil
		})
	}
}
