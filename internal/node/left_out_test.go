package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/history"
)

// recoverWithoutLastMember returns a cluster whose stopped last member alone has sequence 2 of member 0, and the others' bulletins.
func recoverWithoutLastMember(t *testing.T) (_ *cluster, retainedIDs map[uint64]string) {
	t.Helper()
	c := restoreOldBackups(t, true)
	for _, host := range c.hosts[:3] {
		host.settings.RestoreWithout = []string{c.Members[3].Name}
		c.startNode(host)
	}
	floor := c.waitForRecovery(c.hosts[:3]...)
	c.publishBulletins(c.hosts[0], "settle")
	return c, map[uint64]string{1: "open", floor + 1: "settle"}
}

func (c *cluster) requireSecondSequenceLost(h *host) {
	c.t.Helper()
	if record, err := h.history.GetRecord(0, 2); !history.IsLoss(err) {
		c.t.Errorf("member %d has the id %q at sequence 2 with the error %v, expected a loss", h.self, record.ID, err)
	}
}

// While it is cut off, the member can serve only a bulletin that was delivered, at a sequence that no other one gets.
func TestLeftOutMemberHasNoBranchAndRejoins(t *testing.T) {
	t.Parallel()
	c, retainedIDs := recoverWithoutLastMember(t)
	late := c.hosts[3]
	late.ignoresConflictReplies.Store(true) // It can compare no stored link with a peer's.
	c.startNode(late)
	c.waitForRecovery(late)
	for _, host := range c.hosts {
		c.requireRecords(host, retainedIDs)
		c.requireSecondSequenceLost(host)
	}
	c.waitUntil("a live member", func() bool { return late.GetHealth().Live })
}

// Only the left-out member supplies the links of epoch 1.
func TestEmptyNodeTakesNoLostLinkFromALeftOutMember(t *testing.T) {
	t.Parallel()
	for name, catchUpLimit := range map[string]uint64{"catch-up": 0, "skipped history": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, retainedIDs := recoverWithoutLastMember(t)
			emptied := c.hosts[2]
			emptied.stop()
			emptied.disk, emptied.settings.DataDirectory = vfs.NewMem(), t.TempDir()
			emptied.settings.CatchUpLimit, emptied.settings.FetchesHistory = catchUpLimit, true
			for _, host := range c.hosts[:2] {
				host.dropsBackfillSupplies.Store(true)
			}
			c.startNode(c.hosts[3])
			c.startNode(emptied)
			c.requireRecords(emptied, map[uint64]string{1: "open"})
			for _, host := range c.hosts[:2] {
				host.dropsBackfillSupplies.Store(false)
			}
			c.waitForRecovery(emptied)
			c.requireRecords(emptied, retainedIDs)
			c.requireSecondSequenceLost(emptied)
			if height := emptied.history.ListParts()[0].Store.GetSkippedHeight(1); (height > 0) != (catchUpLimit > 0) {
				t.Errorf("the skipped height is %d with the catch_up_limit %d", height, catchUpLimit)
			}
		})
	}
}
