package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// checkRosterAfterRestore restores the group, and returns an error unless it has kept changed.
func (c *cluster) checkRosterAfterRestore(changed *evidence.Roster) error {
	c.t.Helper()
	c.startRestoredNodes()
	c.waitForRecovery(c.hosts...)
	if actual := c.hosts[0].GetRosterFile().FindEpoch(changed.Epoch).Roster; actual.GetDigest() != changed.GetDigest() {
		return fmt.Errorf("epoch %d has the roster %s, expected the signed %s", changed.Epoch, actual.GetDigest(), changed.GetDigest())
	}
	return nil
}

// No host has a copy of the rosters either, as after the reinstallation of all.
func TestRestoreKeepsARosterChangeThatNoMemberHas(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.changeEpoch()
	changed := c.hosts[0].service.GetNode().roster
	for _, host := range c.hosts {
		host.stop()
		(&closedCluster{cluster: c}).restoreDisk(host, 0)
	}
	knownbug.ExpectFailure(t, "K319", c.checkRosterAfterRestore(changed))
}

// No period of the new epoch has ended, so the archive has no file with its links.
func TestRestoreKeepsARosterChangeThatOneArchiveHasRecorded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	archiving := c.hosts[3]
	c.archiveLinks(archiving, nil)
	archiving.settings.ArchivePeriod = 1_000_000 * time.Hour
	for _, host := range c.hosts {
		c.startNode(host)
	}
	c.changeEpoch()
	changed := archiving.service.GetNode().roster
	c.waitUntil("the rosters in the archive", func() bool {
		names, _ := archiving.disk.List(testArchiveDirectory)
		return slices.ContainsFunc(names, func(name string) bool {
			_, err := archiving.disk.Stat(archiving.disk.PathJoin(testArchiveDirectory, name, "ROSTERS"))
			return err == nil
		})
	})
	if archiving.history.ListParts()[0].Store.HasLaterArchiveFiles() {
		t.Error("HasLaterArchiveFiles is true, expected that rosters without links show no rollback of an empty store of epoch 2")
	}
	for _, host := range c.hosts {
		host.stop()
		host.settings.DataDirectory = t.TempDir()
	}
	c.requireNoError(c.checkRosterAfterRestore(changed))
}
