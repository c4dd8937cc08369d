package node

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func listExportFiles(fs vfs.FS, path string) (paths []string) {
	if strings.HasSuffix(path, ".export") {
		return []string{path}
	}
	names, _ := fs.List(path) // Another file has no entries.
	for _, name := range slices.Sorted(slices.Values(names)) {
		paths = append(paths, listExportFiles(fs, fs.PathJoin(path, name))...)
	}
	return paths
}

// readFirstSender returns the sender of the first link in the archive file of h at path.
func (c *cluster) readFirstSender(h *host, path string) int {
	c.t.Helper()
	file, err := h.disk.Open(path)
	c.requireNoError(err)
	defer file.Close()
	index, err := c.IndexArchive(file)
	c.requireNoError(err)
	links, _, err := index.ReadSegment(file, 0)
	c.requireNoError(err)
	return links[0].Ready.Sender
}

func TestPeerNamesALinkAfterItsLostArchiveFile(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	holder, asker := c.hosts[0], c.hosts[1]
	holder.settings.ArchiveDirectory, holder.settings.ArchivePeriod, holder.settings.LocalRetention = "/archive", time.Second, time.Second
	c.requireNoError(periodfile.MarkRoot(disktest.Adapt(holder.disk), "/archive"))
	for _, host := range c.hosts {
		c.startNode(host)
	}
	var paths []string
	publishCount := 0
	c.waitUntil("four archive files", func() bool {
		publishCount++
		c.publishBulletins(holder, fmt.Sprint(publishCount))
		paths = listExportFiles(holder.disk, "/archive")
		return len(paths) >= 4
	})
	for _, host := range c.hosts[2:] {
		host.droppedKind.Store(uint32(KindBackfill))
	}
	part, heights := asker.history.GetLastPart(), slices.Repeat([]uint64{wire.SkipSender}, len(c.hosts))
	// The first period can end between two opening entries, so its file need not have a link of holder.
	heights[c.readFirstSender(holder, paths[0])] = 0
	var expected store.GapHint
	c.waitUntil("the removal of the local links", func() bool {
		var err error
		expected, err = holder.store.FindGapHint(heights)
		return err == nil
	})
	holder.isDiskBroken.Store(true) // It cannot restore the file.
	defer holder.isDiskBroken.Store(false)
	c.requireNoError(holder.disk.Remove(paths[0]))
	c.waitUntil("a failed fetch with the hint", func() bool {
		_, err := asker.backfiller.fetchChains(t.Context(), part, &wire.Fetch{Heights: heights})
		var unsupplied *store.UnsuppliedError
		return errors.As(err, &unsupplied) && slices.Equal(unsupplied.Hints, []store.GapHint{expected})
	})
}
