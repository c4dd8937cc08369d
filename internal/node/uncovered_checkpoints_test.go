package node

import (
	"math"
	"os"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// signPastCheckpoint returns a checkpoint of an hour ago, in which member 0 has lastSequence.
func (c *cluster) signPastCheckpoint(lastSequence uint64) *evidence.Checkpoint {
	instant, heads := evidence.Time(time.Now().Add(-time.Hour).UnixNano()), make([]evidence.Head, len(c.hosts))
	heads[0].LastSequence = lastSequence
	return c.SignCheckpoint(evidence.Interval{Earliest: instant, Latest: instant}, heads)
}

func TestRestoredGroupDropsACheckpointBeyondItsBackups(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	lost := c.signPastCheckpoint(2)
	c.requireNoError(checkpoint.NewLog(c.Roster, c.hosts[3].settings.DataDirectory+"/checkpoints").Append(lost))
	for _, host := range c.hosts {
		c.markRestored(host, host.disk)
		host.settings.CatchUpLimit = 1 // An empty node would start from that checkpoint.
		c.startNode(host)
	}
	floor := c.waitForRecovery(c.hosts...)
	c.publishBulletins(c.hosts[0], "open", "halt", "resume")
	for _, host := range c.hosts {
		c.requireRecords(host, map[uint64]string{floor + 1: "open", floor + 2: "halt", floor + 3: "resume"})
		if found, _ := host.FindCheckpoint(t.Context(), checkpoint.Search{Limit: lost.Latest}); found != nil {
			t.Errorf("member %d serves a checkpoint of %d bulletins from before the restore", host.self, found.CountBulletins())
		}
	}
}

func TestCheckpointIsStoredOnlyAfterItsLinks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	for _, host := range c.hosts {
		c.startNode(host)
	}
	first, ahead := c.hosts[0], c.signPastCheckpoint(math.MaxUint32)
	c.waitUntilReady(first)
	first.checkpoints.applyInput(func(*checkpoint.Member, time.Duration) { first.checkpoints.unstored = ahead })
	wait.SendSignal(first.checkpoints.signal)
	c.publishBulletins(first, "open")
	c.waitUntil("a stored checkpoint of the present", func() bool {
		_, _ = first.CollectCheckpoint(t.Context()) // The log shows its result.
		return first.checkpoints.log.Find(checkpoint.Search{Limit: ahead.Latest + 1, IsForward: true}) != nil
	})
	if first.checkpoints.log.Find(checkpoint.Search{Limit: ahead.Latest}) != nil {
		t.Error("the log has a checkpoint beyond the delivered links")
	}
}

func TestDamagedNodeKeepsItsCheckpoints(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	for _, host := range c.hosts {
		c.startNode(host)
	}
	c.publishBulletins(c.hosts[0], "open", "halt")
	c.requireStream(c.hosts[0], "open", "halt")
	damaged, valid := c.hosts[3], c.signPastCheckpoint(2)
	damaged.stop()
	path := damaged.settings.DataDirectory + "/checkpoints"
	c.requireNoError(os.RemoveAll(path))
	log := checkpoint.NewLog(c.Roster, path)
	c.requireNoError(log.Append(valid))
	c.removeDataFiles(damaged, "manifest-")
	c.startNode(damaged)
	c.publishBulletins(damaged, "resume")
	if found := log.Find(checkpoint.Search{Limit: valid.Latest}); found == nil || found.Latest != valid.Latest {
		t.Errorf("the last past checkpoint is %v, expected that of sequence 2", found)
	}
}
