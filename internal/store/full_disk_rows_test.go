package store

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/store/framing"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// rowDamage is a damaged row. If isRebuilt, a rebuild has run before the disk became full.
type rowDamage struct {
	ordinal                    uint64
	isRecordDamaged, isRebuilt bool
}

// archiveWithDamagedRow stores 60 links that each exceed a segment, fills the disk, and runs the retention while oldCount are old.
// It returns the error of the last recovery. The damaged record then becomes readable, and all links must be intact without a peer.
func archiveWithDamagedRow(t *testing.T, damage rowDamage, oldCount int) (recoveryError error) {
	t.Helper()
	return archiveWithPeer(t, damage, oldCount, func([]evidence.Delivery) FetchFunc { return failFetch })
}

// archiveWithPeer is archiveWithDamagedRow whose retention asks the peer that newPeer returns for the stored links.
func archiveWithPeer(t *testing.T, damage rowDamage, oldCount int, newPeer func([]evidence.Delivery) FetchFunc) (recoveryError error) {
	t.Helper()
	heads := make([]evidence.Head, testGroup.GetMemberCount())
	links := testGroup.Deliver(heads, startTime, testGroup.SignOpening(0, 1, heads[0]))
	for len(links) < 60 {
		now := startTime.Add(time.Duration(len(links)) * time.Second)
		content := evidence.Content{Body: make([]byte, 3*smallTuning.segmentSize)}
		links = append(links, testGroup.Deliver(heads, now, testGroup.SignBatch(0, heads[0], now, content))...)
	}
	// The damaged link refers to a certificate among the first records.
	links[2].Certificate = certifyDeliveries(links[damage.ordinal].Stamp.Latest, links[2], links[damage.ordinal])
	links[damage.ordinal].Certificate = links[2].Certificate
	var isFull atomic.Bool
	memory := vfs.NewMem()
	fs := fillDisk(memory, &isFull)
	store := openTestStore(t, fs)
	// Each recovery needs space for the snapshot of the lock.
	lock := newOpeningLocks(1)
	requireNoError(t, store.Commit([]Write{{Locks: lock, Deliveries: links}}))
	damaged, err := store.archive.readRow(damage.ordinal)
	requireNoError(t, err)
	requireNoError(t, store.Close())
	flipRecordBit := func() {
		offset := damaged.offset + framing.HeaderSize
		name := formatFileName(archivePrefix, uint64(offset/smallTuning.segmentSize))
		if _, err := memory.Stat(store.directory.getPath(name)); damage.isRecordDamaged && err == nil { // A peer's copy can replace it.
			flipBit(t, memory, name, offset%smallTuning.segmentSize)
		}
	}
	rebuildIndex := func(store *Store) *Store {
		store.requestRebuild()
		waitUntil(t, "the index is rebuilt", func() bool { return !store.GetStats().IsIndexDamaged })
		return store
	}
	flipRecordBit()
	flipBit(t, fs, formatFileName(rowsPrefix, 0), int64(damage.ordinal)*rowSize+framing.HeaderSize)
	if damage.isRebuilt {
		requireNoError(t, rebuildIndex(openTestStore(t, fs)).Close())
	}
	requireNoError(t, disk.CreateDirectory(disktest.Adapt(fs), testRetention.Directory))
	isFull.Store(true)
	retention := testRetention
	retention.LocalDuration = time.Hour
	store = openRetainingStore(t, fs, retention)
	now := startTime.Add(time.Hour + time.Duration(oldCount)*time.Second)
	fetch := newPeer(links)
	for range 5 {
		_ = store.ArchivePeriods(t.Context(), now, fetch) // It reports the damage.
		_, recoveryError = store.Recover()
	}
	if !damage.isRecordDamaged && recoveryError == nil {
		requireNoError(t, rebuildIndex(store).ArchivePeriods(t.Context(), now, failFetch))
		if count := len(store.retention.splitSearch.kept.extents); count > 5 {
			t.Errorf("%d shared records are kept after the rebuild, expected only the shared ones and those of the first local link", count)
		}
	}
	requireNoError(t, store.Close())
	isFull.Store(false)
	flipRecordBit()
	requireIntact(t, rebuildIndex(openRetainingStore(t, fs, retention)), model{deliveries: links})
	return recoveryError
}

func TestRetentionFreesAFullDiskBeforeADamagedRow(t *testing.T) {
	t.Parallel()
	for _, damage := range []rowDamage{{51, false, false}, {51, true, false}, {51, true, true}, {52, true, true}, {4, true, false}} {
		for _, oldCount := range []int{40, 100} {
			t.Run(fmt.Sprintf("%+v, %d old links", damage, oldCount), func(t *testing.T) {
				t.Parallel()
				requireNoError(t, archiveWithDamagedRow(t, damage, oldCount))
			})
		}
	}
}

func TestRetentionFreesAFullDiskWithADamagedRowInItsOldestPeriod(t *testing.T) {
	t.Parallel()
	requireNoError(t, archiveWithDamagedRow(t, rowDamage{ordinal: 1}, 100))
}

func TestRetentionFreesAFullDiskWithADamagedRowAndRecordThatAPeerHas(t *testing.T) {
	t.Parallel()
	for _, ordinal := range []uint64{0, 1, 4, 40, 51, 59} {
		for _, oldCount := range []int{40, 100} {
			t.Run(fmt.Sprintf("ordinal %d, %d old links", ordinal, oldCount), func(t *testing.T) {
				t.Parallel()
				damage := rowDamage{ordinal: ordinal, isRecordDamaged: true}
				requireNoError(t, archiveWithPeer(t, damage, oldCount, func(links []evidence.Delivery) FetchFunc {
					callCount := 0
					return func(ctx context.Context, heights []uint64) ([]evidence.Delivery, error) {
						if callCount++; callCount == 1 { // No peer is connected at the start.
							return failFetch(ctx, heights)
						}
						return links[heights[0]:], nil
					}
				}))
			})
		}
	}
}

func TestRetentionTakesNoRowFromAPeersRivalLink(t *testing.T) {
	t.Parallel()
	err := archiveWithPeer(t, rowDamage{ordinal: 1, isRecordDamaged: true}, 100, func(links []evidence.Delivery) FetchFunc {
		heads := make([]evidence.Head, testGroup.GetMemberCount())
		heads[0] = links[0].GetHead()
		rival := testGroup.Deliver(heads, startTime, testGroup.SignBatch(0, heads[0], startTime, evidence.Content{Body: []byte("rival")}))
		return func(context.Context, []uint64) ([]evidence.Delivery, error) { return rival, nil }
	})
	if !isDiskFull(err) {
		t.Errorf("the recovery has error %v, expected a full disk, since the only copy of the link must stay", err)
	}
}

// No peer has the link.
func TestRetentionFreesAFullDiskWithADamagedRowAndRecordInItsOldestPeriod(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "F274", archiveWithDamagedRow(t, rowDamage{ordinal: 1, isRecordDamaged: true}, 100))
}

// openFullStoreWithDamagedRow returns a store on a full disk, whose retention waits for the review of unreviewed.
func openFullStoreWithDamagedRow(t *testing.T, reviewed, unreviewed []evidence.Delivery, damagedOrdinal int64) *Store {
	t.Helper()
	var isFull atomic.Bool
	fs := fillDisk(vfs.NewMem(), &isFull)
	requireNoError(t, disk.CreateDirectory(disktest.Adapt(fs), testRetention.Directory))
	store := openStoreWithLinks(t, fs, reviewed)
	reviewAllReleases(t, store, store)
	// Each recovery needs space for the snapshot of the lock.
	lock := newOpeningLocks(1)
	requireNoError(t, store.Commit([]Write{{Locks: lock, Deliveries: unreviewed}}))
	requireNoError(t, store.Close())
	flipBit(t, fs, formatFileName(rowsPrefix, 0), damagedOrdinal*rowSize+framing.HeaderSize)
	isFull.Store(true)
	retention := testRetention
	retention.WaitsForReview = true
	return openRetainingStore(t, fs, retention)
}

func requireRemovedCount(t *testing.T, store *Store, expected uint64) {
	t.Helper()
	if count := store.archive.getProgress().removed.linkCount; count != expected {
		t.Fatalf("%d links are removed, expected %d", count, expected)
	}
}

func TestRetentionRemovesThePeriodsBeforeADamagedUnreviewedRow(t *testing.T) {
	t.Parallel()
	const damagedOrdinal = 56
	confirmed, unconfirmed := buildConfirmedChain(damagedOrdinal + 2)
	store := openFullStoreWithDamagedRow(t, confirmed[:damagedOrdinal], unconfirmed[damagedOrdinal:], damagedOrdinal)
	for range 5 {
		_ = store.ArchivePeriods(t.Context(), startTime.Add(time.Hour), failFetch) // It reports the damage.
		// fillDisk ignores holes, and each segment keeps a certificate.
		_, _ = store.Recover()
	}
	requireRemovedCount(t, store, 40)
}

func TestRetentionRemovesTheUnreviewedPeriodsAroundADamagedRow(t *testing.T) {
	t.Parallel()
	// The link at 56 has no certificate, so its review needs the row at 57.
	for _, damagedOrdinal := range []int64{56, 57} {
		t.Run(fmt.Sprint("ordinal ", damagedOrdinal), func(t *testing.T) {
			t.Parallel()
			confirmed, unconfirmed := buildConfirmedChain(60)
			unconfirmed[56].Certificate = nil
			peer := openStoreWithLinks(t, vfs.NewMem(), confirmed)
			store := openFullStoreWithDamagedRow(t, confirmed[:2], unconfirmed[2:], damagedOrdinal)
			for range 5 {
				_, _ = store.ReviewReleases(t.Context(), newImproveFunc(t, peer)) // It reports the damage.
				_ = store.ArchivePeriods(t.Context(), startTime.Add(time.Hour), failFetch)
				_, _ = store.Recover()
			}
			requireRemovedCount(t, store, 60)
			for ordinal := range uint64(60) {
				if ordinal == 40 { // The file that needed the derived row gets a review of its own.
					waitUntil(t, "the rebuild", func() bool { return !store.GetStats().IsIndexDamaged })
					requireNoError(t, store.ArchivePeriods(t.Context(), startTime.Add(time.Hour), failFetch))
					reviewAllReleases(t, store, peer)
				}
				moved, _, err := store.archive.readRemovedLink(ordinal, nil)
				requireNoError(t, err)
				if err := compareDeliveries([]evidence.Delivery{moved}, confirmed[ordinal:][:1]); err != nil {
					t.Errorf("ordinal %d: %v", ordinal, err)
				}
			}
		})
	}
}
