package node

import (
	"errors"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// requireLastRecord waits until h has the closed epoch, and requires that it has lost exactly the records after sequence.
func (c *closedCluster) requireLastRecord(h *host, sequence uint64) {
	c.t.Helper()
	c.waitUntil("the closed epoch", func() bool {
		_, err := h.history.GetRecord(0, sequence)
		return err == nil && h.GetHealth().CaughtUp
	})
	if _, err := h.history.GetRecord(0, sequence+1); sequence < 3 && !errors.Is(err, store.ErrNotStored) {
		c.t.Errorf("member %d reads a lost bulletin with the error %v, expected ErrNotStored", h.self, err)
	}
}

func TestGroupResumesFromBackupsThatPrecedeAClosing(t *testing.T) {
	t.Parallel()
	c := newClosedCluster(t)
	for index, host := range c.hosts {
		c.restoreDisk(host, []int{1, 2, 0, 3}[index])
		c.markRestored(host, host.disk)
		host.settings.CatchUpLimit = 1
	}
	for _, host := range c.hosts[:3] {
		c.startNode(host)
	}
	// The absent member may have every link.
	c.waitUntil("the status that names member 3", func() bool { return slices.Equal(c.hosts[0].GetStatus().AwaitedPeers, []int{3}) })
	if c.hosts[0].GetStatus().IsSealed {
		t.Fatal("the recovery has begun without member 3")
	}
	c.startNode(c.hosts[3])
	floor := c.waitForRecovery(c.hosts...)
	for _, host := range c.hosts {
		c.requireLastRecord(host, 2)
	}
	if results := c.publishBulletins(c.hosts[0], "second", "fourth"); !results[0].IsDuplicate || results[1].Sequence != floor+1 {
		t.Errorf("results are %+v, expected a duplicate and sequence %d", results, floor+1)
	}
	if sequences := c.hosts[0].history.ListLastSequences(); sequences[0] != floor+1 {
		t.Errorf("last sequences are %v, expected %d for member 0", sequences, floor+1)
	}
}

// hasDeliveredStoredLinks reports whether the heads of part's store are all that this node can supply.
func (c *closedEpochs) hasDeliveredStoredLinks(part *history.Part) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isRecovered[part] || part.Store.IsFinished()
}
