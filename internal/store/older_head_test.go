package store

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// TestLastOlderLinkIsRestoredFromACopyWithoutACertificate has peers that certify sender 1's last skipped link only by its successor.
func TestLastOlderLinkIsRestoredFromACopyWithoutACertificate(t *testing.T) {
	for name, isRemoved := range map[string]bool{"local": false, "removed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h, fs := newSkippedHistory(3), vfs.NewMem()
			store := openRetainingStore(t, fs, testRetention)
			h.startStore(t, store)
			h.fetchEverything(t, store)
			if isRemoved {
				h.archiveEverything(t, store)
			}
			olderPath := store.older.Load().directory.path
			requireNoError(t, store.Close())
			for _, path := range slices.Concat(listPaths(fs, olderPath, ""), listPeriodFiles(fs)) {
				hasLinks := strings.Contains(path, archivePrefix) || strings.HasSuffix(path, ".export")
				if hasLinks && strings.Contains(path, olderDirectoryPrefix) {
					requireNoError(t, fs.Remove(path))
				}
			}
			height := model{deliveries: h.older}.computeHeads()[1].Height
			index := slices.IndexFunc(h.older, func(link evidence.Delivery) bool {
				return link.Ready.Sender == 1 && link.Ready.Height == height
			})
			h.older[index].Certificate, h.model.deliveries[index].Certificate = nil, nil

			store = openRetainingStore(t, fs, testRetention)
			waitUntil(t, "all links are readable", func() bool {
				_ = store.Repair(h.model.deliveries) // Both fail during a rebuild.
				if isRemoved {
					_ = store.ArchivePeriods(t.Context(), h.now, h.fetchLinks)
				}
				links, _ := store.ReadDeliveries(make([]uint64, testGroup.GetMemberCount()), math.MaxInt)
				return len(links) == len(h.model.deliveries) && !store.GetStats().IsIndexDamaged
			})
			h.requireAllReads(t, store)
		})
	}
}
