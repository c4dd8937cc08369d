package node

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
)

// startClusterWithLostGap starts 4 members, which all lack the heights 6 to 28 of member 0's 30 links.
func startClusterWithLostGap(t *testing.T, isRestored bool) *cluster {
	t.Helper()
	c := newCluster(t, 4)
	links := c.buildBranch("kept")
	for _, host := range c.hosts {
		c.storeSkippedChain(host, links[28:])
		c.requireNoError(c.storeOlderLinks(host, links[:5]))
		if isRestored {
			c.markRestored(host, host.disk)
		}
		c.startNode(host)
	}
	return c
}

// lookUpSkippedID returns the first result of FindSkippedRecord at member 0 whose error is not ErrNoQuorum.
func (c *cluster) lookUpSkippedID(id string) (record *evidence.Record, err error) {
	c.t.Helper()
	c.waitUntil("a result for the id "+id, func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Second)
		defer cancel()
		record, err = c.hosts[0].FindSkippedRecord(ctx, id)
		return !errors.Is(err, nodeerror.ErrNoQuorum)
	})
	return record, err
}

func TestIDInAnUndeclaredGapIsNotReportedAsAbsent(t *testing.T) {
	t.Parallel()
	if _, err := startClusterWithLostGap(t, false).lookUpSkippedID("kept-10"); !errors.Is(err, nodeerror.ErrCatchingUp) {
		t.Errorf("the error for an id in the gap is %v, expected ErrCatchingUp", err)
	}
}

// No lookup asks a peer, so neither an absent member nor an invented match can block one.
func TestLookupsNeedNoPeerAfterADeclaredLoss(t *testing.T) {
	t.Parallel()
	c := startClusterWithLostGap(t, true)
	floor, sender := c.waitForRecovery(c.hosts...), c.hosts[0]
	if _, err := sender.history.GetRecord(0, 10); !history.IsLoss(err) || sender.GetStatus().Storage.LacksHistory {
		t.Errorf("sequence 10 has the error %v in the state %+v, expected a loss and the whole history", err, sender.GetStatus().Storage)
	}
	c.hosts[3].stop()
	results := c.publishBulletins(sender, "kept-3", "kept-10", "kept-29")
	for index, expected := range []uint64{3, floor + 1, 29} {
		if results[index].Sequence != expected {
			t.Errorf("id %q has sequence %d, expected %d", results[index].ID, results[index].Sequence, expected)
		}
	}
	c.hosts[2].stop()
	c.hosts[1].stop()
	for id, isStored := range map[string]bool{"kept-3": true, "new": false} {
		if record, err := sender.FindSkippedRecord(t.Context(), id); err != nil || (record != nil) != isStored {
			t.Errorf("id %q has the record %+v and the error %v, expected a record: %t", id, record, err, isStored)
		}
	}
}
