package node

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// The runbook of the fourth release gives up a file by an empty one of the same name, which then stays in the archive.
func TestRestoreAwaitsNoEmptyFileWhoseLinksAreDeclaredLost(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	links, _ := c.buildLongChain(30)
	archiving := c.hosts[3]
	c.archiveLinks(archiving, links)
	path := listOldFiles(archiving, 12)[0]
	span, _ := parseSpan(path)
	lost := evidence.SequenceRange{First: span.First, Last: span.End - 1}
	c.giveUpFile(archiving, path)
	c.startRestoredNodes()
	c.requireLosses(c.hosts, 29, lost)
	for _, host := range c.hosts {
		host.stop()
		recovered, err := host.settings.AdoptRosters(host.service.getAdopted())
		c.requireNoError(err)
		host.settings = recovered
	}
	emptied, err := archiving.disk.Create(path, vfs.WriteCategoryUnspecified)
	givenUpPath := archiving.disk.PathJoin(archiving.disk.PathDir(path), "lost"+path[strings.LastIndex(path, "_"):])
	c.requireNoError(errors.Join(err, emptied.Close(), archiving.disk.Remove(givenUpPath)))
	c.startRestoredNodes()
	c.waitForEpoch(3, c.hosts...)
	c.waitForRecords(c.hosts[0], 1, lost.First-1, lost.Last+1, 29)
}
