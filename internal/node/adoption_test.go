package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

const testArchiveDirectory = "/archive"

// archiveLongChain gives each host 30 past links of member 0, and waits until archiving have copied them to their archive_dir.
func (c *cluster) archiveLongChain(archiving ...*host) {
	c.t.Helper()
	links, _ := c.buildLongChain(30)
	for _, host := range archiving {
		host.settings.ArchiveDirectory, host.settings.ArchivePeriod = testArchiveDirectory, 5*time.Second
		host.settings.LocalRetention, host.settings.FetchesHistory = time.Minute, true
		c.requireNoError(periodfile.MarkRoot(disktest.Adapt(host.disk), testArchiveDirectory))
	}
	for _, host := range c.hosts {
		c.storeLinks(host, links)
		c.startNode(host)
	}
	for _, host := range archiving {
		c.waitUntil("the file of the last link", func() bool { return len(listOldFiles(host, 29)) > 0 })
	}
}

func parseSpan(path string) (span periodfile.Span, err error) {
	_, err = fmt.Sscanf(path[len(path)-len("000000000000-000000000000.export"):], "%d-%d", &span.First, &span.End)
	return span, err
}

// listOldFiles returns the archive files of h that have an ordinal from first to 29.
func listOldFiles(h *host, first uint64) []string {
	return slices.DeleteFunc(listExportFiles(h.disk, testArchiveDirectory), func(path string) bool {
		span, err := parseSpan(path)
		return err != nil || !span.OverlapsSpan(periodfile.Span{First: first, End: 30})
	})
}

func TestNodeThatHasLostItsDataDirectoryAdoptsItsArchive(t *testing.T) {
	t.Parallel()
	for name, catchUpLimit := range map[string]uint64{"from the start": 0, "below a checkpoint": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			wiped := c.hosts[3]
			c.archiveLongChain(wiped)
			paths := listOldFiles(wiped, 0)
			for attempt := 0; attempt == 0 || catchUpLimit > 0 && wiped.store.GetSkippedHeight(0) == 0; attempt++ {
				c.publishBulletins(c.hosts[1], fmt.Sprint(attempt)) // It causes a checkpoint.
				wiped.stop()
				wiped.settings.DataDirectory, wiped.settings.CatchUpLimit = t.TempDir(), catchUpLimit
				c.startNode(wiped)
				c.waitUntilReady(wiped)
			}
			fileCount := len(listExportFiles(wiped.disk, testArchiveDirectory))
			c.waitForRecords(wiped, 1, 15, 29)
			c.waitUntil("the whole history", func() bool { return !wiped.GetStatus().Storage.LacksHistory })
			c.waitUntil("a later file of the new store", func() bool {
				count := len(listExportFiles(wiped.disk, testArchiveDirectory))
				c.publishBulletins(wiped, fmt.Sprint("later-", count))
				return count > fileCount
			})
			if remaining := listOldFiles(wiped, 0); !slices.Equal(remaining, paths) {
				t.Errorf("files are %q, expected only %q", remaining, paths)
			}
		})
	}
}

func TestGroupThatHasLostAllDataDirectoriesContinuesFromOneArchive(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.archiveLongChain(c.hosts[3])
	for _, host := range c.hosts {
		host.stop()
		host.settings.DataDirectory = t.TempDir()
	}
	c.startRestoredNodes()
	c.requireLosses(c.hosts, 29)
}
