package node

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// buildFirstLock returns the chain of sender's first link, with an echo certificate of round.
func (c *cluster) buildFirstLock(sender int, round evidence.Time) []evidence.Delivery {
	link, err := c.BuildLink(evidence.Head{}, c.SignOpening(sender, 1, evidence.Head{}), round)
	c.requireNoError(err)
	return []evidence.Delivery{{Link: link, Certificate: c.Certify(round, link.Ready)}}
}

// The lock of member 1 is outranked, so a checkpoint must neither wait for it nor have it.
func TestStoredLockOfAStoppedSenderIsDelivered(t *testing.T) {
	t.Parallel()
	const sender = 3
	c := startCrashableCluster(t, sender)
	locks := c.buildFirstLock(sender, c.getTimeAfter(0))
	rivals := c.buildFirstLock(sender, locks[0].Ready.Time.Add(-time.Second))
	c.hosts[2].stop()
	for index, pushed := range [][]evidence.Delivery{locks, rivals} {
		holder, isStored := c.hosts[index], false
		holder.ignoresBroadcast.Store(true)
		holder.driver.applyInput(func(engine *broadcast.Engine, now broadcast.Now) {
			engine.Step(now, sender, &wire.Supply{Purpose: wire.PurposePush, Locks: pushed})
		})
		c.waitUntil("a stored lock", func() bool {
			holder.driver.inspectEngine(func(engine *broadcast.Engine) { isStored = engine.GetUnsyncedBytes() == 0 })
			return isStored
		})
		holder.stop()
		holder.ignoresBroadcast.Store(false)
	}
	for _, host := range c.hosts[:sender] {
		c.startNode(host)
	}
	for _, host := range c.hosts[:sender] {
		c.waitUntil("a checkpoint", func() bool {
			checkpoint, err := host.CollectCheckpoint(t.Context())
			if expected := locks[0].Ready.Digest; err == nil && checkpoint.Digests[sender] != expected {
				t.Errorf("member %d has a checkpoint with the head %s, expected %s", host.self, checkpoint.Digests[sender], expected)
			}
			return err == nil
		})
	}
}
