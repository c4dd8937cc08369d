package node

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// storeRivalCopy gives h a copy with a recovery of the first epoch whose floor is a day ahead, and returns that recovery.
func (c *cluster) storeRivalCopy(h *host) *evidence.RosterFile {
	c.t.Helper()
	first := testroster.Epoch{Group: c.Group, File: h.settings.RosterFile}
	future := evidence.Time(time.Now().Add(24 * time.Hour).UnixNano())
	rival := first.Recover(evidence.Recovery{SequenceFloor: evidence.ComputeSequenceLimit(future)}, first.GetStartHeads(), future).File
	text, err := rival.Encode()
	c.requireNoError(err)
	h.settings.NodeKeyFile = filepath.Join(c.t.TempDir(), "node.key")
	c.requireNoError(textfile.Store(h.settings.GetRosterCopyPath(), text))
	return rival
}

func (c *cluster) readCopiedDigest(h *host) evidence.Digest {
	c.t.Helper()
	copied, err := config.ReadSignedRoster(h.settings.GetRosterCopyPath())
	c.requireNoError(err)
	return copied.Roster.GetDigest()
}

// Until the node is live, its own epoch may be the one that a restore has undone.
func TestOnlyALiveNodeReplacesACopyWithAHigherFloor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	copying := c.hosts[3]
	c.changeEpoch()
	adopted := copying.service.getAdopted()
	for _, host := range c.hosts {
		host.stop()
	}
	rival := c.storeRivalCopy(copying)
	var err error
	copying.settings, err = copying.settings.AdoptRosters(adopted)
	c.requireNoError(err)
	c.startNode(copying)
	copying.stop() // It waits for the first update of the copy.
	if actual, expected := c.readCopiedDigest(copying), rival.Roster.GetDigest(); actual != expected {
		t.Fatalf("without a quorum the copy ends with the roster %s, expected %s", actual, expected)
	}
	for _, host := range c.hosts {
		host.settings, err = host.settings.AdoptRosters(adopted)
		c.requireNoError(err)
		c.startNode(host)
	}
	c.waitUntil("the adopted rosters in the copy", func() bool { return c.readCopiedDigest(copying) == adopted.Roster.GetDigest() })
}
