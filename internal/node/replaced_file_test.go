package node

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The last member starts only after the replacement. Without ROSTERS, only the newest file shows epoch 2.
func TestRestoredGroupUsesTheReplacementOfADamagedNewestFile(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"current epoch", "later epoch", "current epoch, empty", "later epoch, empty"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			archiving, lastSequence := c.hosts[3], uint64(29)
			if strings.HasPrefix(name, "later epoch") {
				c.archiveSecondEpoch(archiving)
				lastSequence = 4
			} else {
				links, _ := c.buildLongChain(30)
				c.archiveLinks(archiving, links)
			}
			path := slices.Max(listExportFiles(archiving.disk, testArchiveDirectory))
			c.requireNoError(vfs.Copy(archiving.disk, path, "/intact"))
			isEmptied := strings.HasSuffix(name, "empty")
			if c.damageFileStart(archiving, path); isEmptied {
				emptied, err := archiving.disk.Create(path, vfs.WriteCategoryUnspecified)
				c.requireNoError(errors.Join(err, emptied.Close()))
			}
			epochPath := path[:strings.LastIndex(archiving.disk.PathDir(path), "/")]
			c.requireNoError(archiving.disk.RemoveAll(epochPath + "/ROSTERS"))
			for _, host := range c.hosts {
				host.settings.FetchesHistory = true
				c.markRestored(host, host.disk)
			}
			for _, host := range c.hosts[1:] {
				c.startNode(host)
			}
			c.waitUntil("the wait for an empty file, or else for member 0", func() bool {
				if isEmptied {
					return strings.Contains(fmt.Sprint(archiving.history.GetStats().RetentionError), path+" is incomplete")
				}
				return len(archiving.service.GetNode().GetStatus().AwaitedPeers) > 0
			})
			c.requireNoError(archiving.disk.Rename("/intact", path))
			c.waitUntil("the links of the intact file", func() bool { return archiving.history.ListLastSequences()[0] == lastSequence })
			c.startNode(c.hosts[0])
			c.requireLosses(c.hosts, lastSequence)
		})
	}
}
