package node

import (
	"math"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
)

func TestCheckpointOfAFutureTimeIsNeitherServedNorKept(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	now := evidence.Time(time.Now().UnixNano())
	var logs []*checkpoint.Log
	for _, host := range c.hosts {
		logs = append(logs, checkpoint.NewLog(c.Roster, host.settings.DataDirectory+"/checkpoints"))
		for _, offset := range []time.Duration{-time.Hour, time.Hour, dayDuration} {
			interval := evidence.Interval{Earliest: now.Add(offset), Latest: now.Add(offset + time.Second)}
			c.requireNoError(logs[len(logs)-1].Append(c.SignCheckpoint(interval, make([]evidence.Head, len(c.hosts)))))
		}
		c.startNode(host)
	}
	exporter := c.hosts[0]
	c.waitUntilReady(exporter)
	c.publishBulletins(exporter, "halt")
	var collected *evidence.Checkpoint
	c.waitUntil("a checkpoint", func() bool {
		collected, _ = exporter.CollectCheckpoint(t.Context())
		return collected != nil
	})
	if collected.CountBulletins() != 1 {
		t.Fatalf("checkpoint at %s covers %d bulletins, expected 1", collected.Earliest, collected.CountBulletins())
	}
	for _, log := range logs {
		c.waitUntil("a stored checkpoint of the true time as the last", func() bool {
			last := log.Find(checkpoint.Search{Limit: math.MaxInt64})
			return last.Earliest < now.Add(time.Hour) && last.Earliest > now.Add(-time.Hour)
		})
		if log.Find(checkpoint.Search{Limit: now.Add(-time.Minute)}) == nil {
			t.Error("the checkpoint of a past time is deleted")
		}
	}
}
