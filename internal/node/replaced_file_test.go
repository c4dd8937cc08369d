package node

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The last member starts only after the replacement. Without ROSTERS, only the newest file shows epoch 2.
func TestRestoredGroupUsesTheReplacementOfADamagedNewestFile(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"current epoch", "later epoch"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			archiving, lastSequence := c.hosts[3], uint64(29)
			if name == "later epoch" {
				c.archiveSecondEpoch(archiving)
				lastSequence = 4
			} else {
				links, _ := c.buildLongChain(30)
				c.archiveLinks(archiving, links)
			}
			path := slices.Max(listExportFiles(archiving.disk, testArchiveDirectory))
			c.requireNoError(vfs.Copy(archiving.disk, path, "/intact"))
			c.damageFileStart(archiving, path)
			epochPath := path[:strings.LastIndex(archiving.disk.PathDir(path), "/")]
			c.requireNoError(archiving.disk.RemoveAll(epochPath + "/ROSTERS"))
			for _, host := range c.hosts {
				host.settings.FetchesHistory = true
				c.markRestored(host, host.disk)
			}
			for _, host := range c.hosts[1:] {
				c.startNode(host)
			}
			c.waitUntil("the wait for member 0", func() bool { return len(archiving.service.GetNode().GetStatus().AwaitedPeers) > 0 })
			c.requireNoError(archiving.disk.Rename("/intact", path))
			c.waitUntil("the links of the intact file", func() bool { return archiving.history.ListLastSequences()[0] == lastSequence })
			c.startNode(c.hosts[0])
			c.requireLosses(c.hosts, lastSequence)
		})
	}
}
