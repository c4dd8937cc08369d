package node

import (
	"bytes"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// observeSizeShift returns the SizeShift of the last Fetch with purpose that h has sent behind prefix, or -1.
func observeSizeShift(h *host, prefix []byte, purpose wire.Purpose) *atomic.Int64 {
	sizeShift := new(atomic.Int64)
	sizeShift.Store(-1)
	h.observeSent.Store(new(func(message []byte) {
		if content, hasPrefix := bytes.CutPrefix(message, prefix); hasPrefix && wire.Kind(content[0]) == wire.KindFetch {
			if decoded, err := wire.Decode(h.settings.Roster, 0, content); err == nil && decoded.(*wire.Fetch).Purpose == purpose {
				sizeShift.Store(int64(decoded.(*wire.Fetch).SizeShift))
			}
		}
	}))
	return sizeShift
}

func TestBackfillAsksForMoreOnlyWhileRepliesArrive(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.publishBulletins(c.hosts[1], "halt")
	c.requireStream(c.hosts[1], "halt")
	fetcher, part := c.hosts[0], c.hosts[0].history.GetLastPart()
	sizeShift := observeSizeShift(fetcher, encodeBackfillPrefix(part), wire.PurposeCatchUp)
	fetchUntil := func(expectedShift int64) {
		c.waitUntil("a fetch with the expected size shift", func() bool {
			_, _ = fetcher.backfiller.fetchChains(t.Context(), part, &wire.Fetch{Heights: make([]uint64, 4)})
			return sizeShift.Load() == expectedShift
		})
	}
	fetchUntil(0)
	fetcher.droppedKind.Store(uint32(KindBackfill))
	fetchUntil(wire.MaxSizeShift)
}

func TestUnansweredRepairAsksForTheSmallestReply(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.publishBulletins(c.hosts[1], "halt")
	c.requireStream(c.hosts[1], "halt")
	damaged := c.hosts[0]
	damaged.stop() // It writes the archive.
	c.requireNoError(damaged.disk.Remove(filepath.Join(damaged.settings.DataDirectory, "archive-000000")))
	sizeShift := observeSizeShift(damaged, encodeBackfillPrefix(damaged.history.GetLastPart()), wire.PurposeCatchUp)
	damaged.droppedKind.Store(uint32(KindBackfill))
	c.startNode(damaged)
	c.waitUntil("a repair with the largest size shift", func() bool { return sizeShift.Load() == wire.MaxSizeShift })
}

func TestSlowSupplierLimitsTheSizeOfABackfillReply(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	slow := c.hosts[0]
	c.startNode(slow)
	slow.stop()
	slow.disperser.links.Store(&broadcast.Links{ByteTime: time.Microsecond})
	fetch := &wire.Fetch{Purpose: wire.PurposeCatchUp, Heights: slices.Repeat([]uint64{1}, 4)}
	c.requireNoError(slow.backfiller.handleMessage(1, wire.Append(encodeBackfillPrefix(slow.history.GetLastPart()), fetch)))
	if size := wire.MaxSupplyBytes >> slow.backfiller.supplier.fetches[1].(storeFetch).SizeShift; size != 256<<10 {
		t.Errorf("the size limit at 1 MB/s is %d, expected %d", size, 256<<10)
	}
}
