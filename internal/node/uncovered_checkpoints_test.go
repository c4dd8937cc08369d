package node

import (
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/origin"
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
		c.requireNoError(host.disk.MkdirAll(host.settings.DataDirectory, 0o700))
		marker, err := host.disk.Create(filepath.Join(host.settings.DataDirectory, origin.FileName), vfs.WriteCategoryUnspecified)
		c.requireNoError(err)
		c.requireNoError(marker.Close())
		host.settings.CatchUpLimit = 1 // An empty node would start from that checkpoint.
		c.startNode(host)
	}
	c.publishBulletins(c.hosts[0], "open", "halt", "resume")
	c.requireStream(c.hosts[0], "open", "halt", "resume")
	for _, host := range c.hosts {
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
