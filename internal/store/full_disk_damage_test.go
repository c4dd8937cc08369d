package store

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/releasetime"
	"github.com/hillcrest-clearing/quorate/internal/store/framing"
)

func TestRetentionFreesAFullDiskWithADamagedYoungLink(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ isDamaged, isSupplied bool }{{false, false}, {true, true}, {true, false}} {
		var isFull atomic.Bool
		load, fs, tuned := newWorkload(27), fillDisk(vfs.NewMem(), &isFull), smallTuning
		tuned.minCutSize = 0
		store, err := openStore(newTestOptions(fs), tuned)
		requireNoError(t, err)
		load.commitRandom(t, store, 100)
		load.now = load.now.Add(2 * time.Hour)
		load.commitRandom(t, store, 4)
		young, err := store.archive.readRow(store.archive.getLinkCount() - 1)
		requireNoError(t, err)
		requireNoError(t, store.Close())
		if offset := young.offset + framing.HeaderSize; test.isDamaged {
			flipBit(t, fs, formatFileName(archivePrefix, uint64(offset/tuned.segmentSize)), offset%tuned.segmentSize)
		}
		requireNoError(t, disk.CreateDirectory(disktest.Adapt(fs), testRetention.Directory))
		isFull.Store(true)
		retention := testRetention
		retention.LocalDuration = time.Hour
		store = openRetainingStore(t, fs, retention)
		fetch, isUnrepairable := FetchFunc(failFetch), test.isDamaged && !test.isSupplied
		if test.isSupplied {
			fetch = load.fetchLinks
		}
		for range 5 {
			if err := store.ArchivePeriods(t.Context(), load.now.Add(time.Minute), fetch); !isUnrepairable {
				requireNoError(t, err)
			}
			_, err = store.Recover()
		}
		requireNoError(t, err)
		repairUntilIntact(t, store, load.model)
	}
}

// openFullDamagedStore stores links without a Retention, damages the record at the offset that locate returns, and fills the disk.
func openFullDamagedStore(t *testing.T, links []evidence.Delivery, retention Retention, locate func(*archive) int64) *Store {
	t.Helper()
	var isFull atomic.Bool
	fs, tuned := fillDisk(vfs.NewMem(), &isFull), smallTuning
	tuned.minCutSize = 0
	store, err := openStore(newTestOptions(fs), tuned)
	requireNoError(t, err)
	// Each recovery needs space for the snapshot of the lock.
	lock := newOpeningLocks(1)
	requireNoError(t, store.Commit([]Write{{Locks: lock, Deliveries: links}}))
	offset := locate(store.archive) + framing.HeaderSize
	requireNoError(t, store.Close())
	flipBit(t, fs, formatFileName(archivePrefix, uint64(offset/tuned.segmentSize)), offset%tuned.segmentSize)
	requireNoError(t, disk.CreateDirectory(disktest.Adapt(fs), retention.Directory))
	isFull.Store(true)
	return openRetainingStore(t, fs, retention)
}

func TestRetentionFreesAFullDiskWithADamagedYoungCertificateThatNoPeerHas(t *testing.T) {
	t.Parallel()
	_, links := buildConfirmedChain(200)
	retention := testRetention
	retention.LocalDuration = time.Hour
	store := openFullDamagedStore(t, links, retention, func(a *archive) int64 {
		young, err := a.readRow(190)
		requireNoError(t, err)
		record, err := a.readLinkRecord(a.records, young)
		requireNoError(t, err)
		return record.certificate.end - 1
	})
	var err error
	for range 5 {
		_ = store.ArchivePeriods(t.Context(), links[150].Stamp.Latest.Add(time.Hour), failFetch) // It reports the damage.
		_, err = store.Recover()
	}
	requireNoError(t, err)
	repairUntilIntact(t, store, model{deliveries: links})
}

// buildYoungLinkWithOldReferences returns links whose last one is ten minutes younger. Its opening digest, its certificate and
// that of its predecessor, at predecessorOrdinal, are stored for links long before it.
func buildYoungLinkWithOldReferences() (links []evidence.Delivery, predecessorOrdinal uint64) {
	const chainLength = 60
	heads, now := make([]evidence.Head, testGroup.GetMemberCount()), startTime.Add(10*time.Minute)
	for sender := range 3 {
		links = append(links, testGroup.Deliver(heads, startTime, testGroup.SignOpening(sender, 1, heads[sender]))...)
	}
	for sender := range 3 {
		for range chainLength - 1 {
			batch := testGroup.SignBatch(sender, heads[sender], startTime, evidence.Content{})
			links = append(links, testGroup.Deliver(heads, startTime, batch)...)
		}
	}
	young, old := testGroup.Deliver(heads, now, testGroup.SignBatch(0, heads[0], now, evidence.Content{}))[0], &links[2*chainLength]
	young.Certificate = certifyDeliveries(now, young, *old)
	old.Certificate = young.Certificate
	return append(links, young), chainLength + 1
}

func TestFullDiskKeepsTheSharedRecordsOfALinkThatIsReadableAgain(t *testing.T) {
	t.Parallel()
	links, predecessorOrdinal := buildYoungLinkWithOldReferences()
	retention, youngOrdinal := testRetention, uint64(len(links)-1)
	retention.LocalDuration = time.Hour
	var young *row
	var predecessor *linkRecord
	store := openFullDamagedStore(t, links, retention, func(a *archive) int64 {
		found, err := a.readRow(predecessorOrdinal)
		requireNoError(t, err)
		predecessor, err = a.readLinkRecord(a.records, found)
		requireNoError(t, err)
		young, err = a.readRow(youngOrdinal)
		requireNoError(t, err)
		return young.offset
	})
	var err error
	for range 5 {
		_ = store.ArchivePeriods(t.Context(), startTime.Add(time.Hour+time.Minute), failFetch) // It reports the damage.
		_, err = store.Recover()
	}
	requireNoError(t, err)
	a := store.archive
	if count := a.localStart.Load(); count != youngOrdinal {
		t.Fatalf("%d links are removed, expected %d", count, youngOrdinal)
	}
	requireNoError(t, a.records.overwriteBytes([]byte{byte(recordLink)}, young.offset+framing.HeaderSize))
	link, err := a.readDelivery(young, a.newReadCache())
	requireNoError(t, err)
	requireNoError(t, compareDeliveries([]evidence.Delivery{link}, links[youngOrdinal:]))
	if !testGroup.IsTwoPhase() {
		_, err = a.readShared(predecessor.certificate, a.newReadCache()) // A record of format 3 refers to it.
		requireNoError(t, err)
	}
}

func TestFetchOnAFullDiskReplacesNoIntactLinkAndIsReviewed(t *testing.T) {
	t.Parallel()
	const damagedOrdinal = 11
	confirmed, unconfirmed := buildConfirmedChain(100)
	store := openFullDamagedStore(t, confirmed, testRetention, func(a *archive) int64 {
		damaged, err := a.readRow(damagedOrdinal)
		requireNoError(t, err)
		return damaged.offset
	})
	supplier := &workload{model: model{deliveries: unconfirmed}}
	var err error
	for range 5 {
		requireNoError(t, store.ArchivePeriods(t.Context(), startTime.Add(time.Hour), supplier.fetchLinks))
		_, err = store.Recover()
	}
	requireNoError(t, err)
	requireRelease := func(ordinal uint64) {
		t.Helper()
		link, _, err := store.archive.readRemovedLink(ordinal, nil)
		requireNoError(t, err)
		if link.Certificate != nil && !releasetime.HasPromptRelease(testGroup.Roster, link) {
			t.Errorf("the copy of ordinal %d has the certificate of the supplier, expected a prompt confirmation", ordinal)
		}
	}
	requireRelease(damagedOrdinal + 2)
	reviewAllReleases(t, store, openStoreWithLinks(t, vfs.NewMem(), confirmed))
	requireRelease(damagedOrdinal)
}

// The disk has space for each recovery, and none for the repair that follows it.
func TestRetentionFreesAFullDiskOnWhichEachRecoverySucceeds(t *testing.T) {
	t.Parallel()
	const damagedOrdinal = 11
	var isFull atomic.Bool
	_, links := buildConfirmedChain(100)
	memory := vfs.NewMem()
	fs := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		name := memory.PathBase(operation.Path)
		return injectFullDisk(operation.Kind, name, strings.HasPrefix(name, archivePrefix), &isFull)
	}))
	requireNoError(t, disk.CreateDirectory(disktest.Adapt(fs), testRetention.Directory))
	store := openStoreWithLinks(t, fs, links)
	damaged, err := store.archive.readRow(damagedOrdinal)
	requireNoError(t, errors.Join(err, store.Close()))
	offset := damaged.offset + framing.HeaderSize
	flipBit(t, fs, formatFileName(archivePrefix, uint64(offset/smallTuning.segmentSize)), offset%smallTuning.segmentSize)
	store = openStoreWithLinks(t, fs, nil)
	isFull.Store(true)
	peer := &workload{model: model{deliveries: links}}
	keepLinks := func(_ context.Context, links []evidence.Delivery) ([]evidence.Delivery, bool) { return links, true }
	for attemptCount := 0; isFull.Load(); attemptCount++ {
		if attemptCount == 10 {
			t.Fatalf("the disk is full after %d recoveries, expected the removal of a segment", attemptCount)
		} else if err := store.Repair(links); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("error is %v, expected ENOSPC", err)
		}
		_, err := store.ReviewReleases(t.Context(), keepLinks) // The first step ends at the damaged link.
		requireNoError(t, errors.Join(err, store.ArchivePeriods(t.Context(), startTime.Add(time.Hour), peer.fetchLinks)))
		_, err = store.Recover()
		requireNoError(t, err)
	}
	repairUntilIntact(t, store, peer.model)
}

func TestRetentionFreesAFullDiskWithADamagedOldLinkThatNoPeerHas(t *testing.T) {
	t.Parallel()
	_, links := buildConfirmedChain(200)
	for index, link := range links { // The damaged link could refer to each certificate that expires after its stamp.
		links[index].Certificate = certifyDeliveries(link.Stamp.Earliest.Add(time.Millisecond), link)
	}
	for _, damagedOrdinal := range []uint64{45, 145} { // Less and more than a quarter of the links precede it.
		store := openFullDamagedStore(t, links, testRetention, func(a *archive) int64 {
			damaged, err := a.readRow(damagedOrdinal)
			requireNoError(t, err)
			return damaged.offset
		})
		var err error
		for range 5 {
			_ = store.ArchivePeriods(t.Context(), startTime.Add(time.Hour), failFetch) // It reports the damage.
			_, err = store.Recover()
		}
		if count := store.archive.localStart.Load(); err != nil || count == 0 || count > damagedOrdinal {
			t.Fatalf("error is %v and %d links are removed, expected nil and 1 to %d", err, count, damagedOrdinal)
		}
		repairUntilIntact(t, store, model{deliveries: links})
	}
}
