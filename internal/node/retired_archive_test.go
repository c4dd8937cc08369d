package node

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
)

// Two replaced keys and f members are a quorum of epoch 1, so its certificates prove nothing.
func TestRestoredGroupKeepsTheArchiveOfAnEpochWithRetiredKeys(t *testing.T) {
	t.Parallel()
	for _, storedCount := range []int{0, 12} {
		t.Run(fmt.Sprint(storedCount, " links in data_dir"), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			links, _ := c.buildLongChain(30)
			c.archiveLinks(c.hosts[3], links)
			if storedCount > 0 {
				c.storeLinks(c.hosts[3], links[:storedCount])
			}
			c.closeFirstEpoch(links[29], "node-1", "node-2")
			c.startRestoredNodes()
			c.requireLosses(c.hosts, 29)
		})
	}
}

func TestRestoredGroupTakesNoArchiveThatRetiredKeysHaveSigned(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	forged, links := c.buildBranch("forged"), c.buildBranch("kept")
	c.archiveLinks(c.hosts[3], forged)
	c.closeFirstEpoch(links[29], "node-1", "node-2")
	c.startRestoredNodes()
	c.giveUpUnprovenFiles(c.hosts[3])
	c.requireLosses(c.hosts, 29, evidence.SequenceRange{First: 1, Last: 29})
}

// giveUpFile replaces the archive file of h at path by an empty one.
func (c *cluster) giveUpFile(h *host, path string) {
	c.t.Helper()
	empty, err := disktest.Adapt(h.disk).Create(h.disk.PathJoin(h.disk.PathDir(path), "lost"+path[strings.LastIndex(path, "_"):]))
	c.requireNoError(err)
	c.requireNoError(errors.Join(empty.Close(), h.disk.RemoveAll(path)))
}

// giveUpUnprovenFiles requires that the group waits for files of h, and gives up those that h names.
func (c *cluster) giveUpUnprovenFiles(h *host) {
	c.t.Helper()
	var message string
	c.waitUntil("the report of the unproven files", func() bool {
		message = fmt.Sprint(h.history.GetStats().RetentionError)
		return strings.Contains(message, "retired keys")
	})
	if h.service.GetNode().roster.IsRecovery() {
		c.t.Fatal("the group has recovered, expected that it waits")
	}
	isNamed := false
	for _, path := range slices.Sorted(slices.Values(listExportFiles(h.disk, testArchiveDirectory))) {
		if isNamed = isNamed || strings.Contains(message, "from archive file "+path); isNamed {
			if c.giveUpFile(h, path); strings.Contains(message, "to archive file "+path) {
				return
			}
		}
	}
	c.t.Fatalf("the report is %q, expected the first and the last file", message)
}

// The files of each member end at another link, and none has the closing's head.
func TestRestoredGroupKeepsFilesOfRetiredKeysThatEnoughMembersHave(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	links, _ := c.buildLongChain(30)
	c.archiveLinks(c.hosts[0], links[:13])
	for _, host := range c.hosts[1:] {
		c.archiveLinks(host, links[:25])
	}
	c.closeFirstEpoch(links[29], "node-1", "node-2")
	c.startRestoredNodes()
	c.requireLosses(c.hosts, 29, evidence.SequenceRange{First: 25, Last: 29})
}

func TestRecoveryKeepsSkippedLinksOfAnEpochWithRetiredKeys(t *testing.T) {
	t.Parallel()
	c, links := newClusterWithGap(t)
	c.archiveLinks(c.hosts[3], links[:28])
	c.closeFirstEpoch(links[29], "node-1", "node-2")
	c.startRestoredNodes()
	c.requireLosses(c.hosts, 29)
}
