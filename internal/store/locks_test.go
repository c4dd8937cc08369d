package store

import (
	"archive/zip"
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/store/wal"
)

// A voter sends its ready vote from onSync.
func TestLockOfEachSentVoteSurvivesAPowerLoss(t *testing.T) {
	t.Parallel()
	memory := vfs.NewCrashableMem()
	store, opening := openTestStore(t, memory), newOpeningLocks(0).Certified[0]
	extend := func(predecessor evidence.Delivery, now evidence.Time) evidence.Delivery {
		return newLock(predecessor.GetHead(), testGroup.SignBatch(0, predecessor.GetHead(), now, evidence.Content{}), now)
	}
	first, rival := extend(opening, startTime+1), extend(opening, startTime+4)
	second, relocked := extend(first, startTime+2), certifyLock(first.Link, startTime+3)
	confirm := func(lock evidence.Delivery) []evidence.Delivery {
		return []evidence.Delivery{{Link: lock.Link, Certificate: testGroup.Confirm(startTime+5, lock.Ready)}}
	}
	type links = []evidence.Delivery
	for index, step := range []struct {
		isSnapshot                  bool
		locked, delivered, expected links
	}{
		{locked: links{{Link: opening.Link}, first, second}, expected: links{{Link: opening.Link}, first, second}},
		{locked: links{relocked}, delivered: confirm(opening), expected: links{relocked, second}},
		{isSnapshot: true, locked: links{relocked, second}, expected: links{relocked, second}},
		{locked: links{{Link: first.Link}}, expected: links{relocked, second}},
		{locked: links{rival}, expected: links{rival}},
		{locked: links{certifyLock(first.Link, startTime+5), second}, expected: links{certifyLock(first.Link, startTime+5), second}},
		{delivered: confirm(rival)},
	} {
		var image *vfs.MemFS
		write := Write{IsSnapshot: step.isSnapshot, Locks: Locks{Certified: step.locked}, Deliveries: step.delivered}
		requireNoError(t, store.CommitAndNotify([]Write{write}, func() { image = memory.CrashClone(vfs.CrashCloneCfg{}) }))
		state, err := openTestStore(t, image).Recover()
		requireNoError(t, err)
		if err := compareDeliveries(state.Certified, step.expected); err != nil {
			t.Errorf("locks after step %d: %v", index, err)
		}
	}
}

func TestEchoCertificateIsNoEvidenceOfADelivery(t *testing.T) {
	t.Parallel()
	if !testGroup.IsTwoPhase() {
		t.Skip("a three-phase epoch has no echo certificate of a link")
	}
	const refusal = "does not prove the delivery"
	memory, load, lock := vfs.NewMem(), newWorkload(1), newOpeningLocks(0).Certified[0]
	store, locked := openTestStore(t, memory), []evidence.Delivery{lock}
	load.commitWrites(t, store, []Write{{Locks: Locks{Certified: locked}}})
	requireErrorText(t, store.Commit([]Write{{Deliveries: locked}}), refusal)
	requireIntact(t, store, recoverModel(t, store, load.model))

	delivered := []evidence.Delivery{{Link: lock.Link, Certificate: testGroup.Confirm(startTime, lock.Ready)}}
	load.commitWrites(t, store, []Write{{Deliveries: delivered}})
	requireNoError(t, store.Close())
	store = openTestStore(t, memory)
	stored, err := store.archive.readRow(0)
	requireNoError(t, err)
	flipBit(t, memory, formatFileName(archivePrefix, 0), stored.offset)
	requireErrorText(t, store.Repair(locked), refusal)
	requireNoError(t, store.Repair(delivered))
	requireNoError(t, checkReads(t, store, load.model))
}

// loadFirstReleaseDirectory returns a directory that release f8b9345 wrote. Each sender has a delivered opening entry, and an echo lock and
// a ready lock of one batch. The ready locks of senders 0 and 1 are in one offload file, that of 2 in the snapshot,
// and that of 3 in the log.
func loadFirstReleaseDirectory(t *testing.T) *vfs.MemFS {
	t.Helper()
	archive, err := zip.OpenReader("testdata/ready-locks-f8b9345.zip")
	requireNoError(t, err)
	defer archive.Close()
	memory := vfs.NewCrashableMem()
	requireNoError(t, disk.CreateDirectory(disktest.Adapt(memory), testDirectory))
	for _, file := range archive.File {
		content, err := fs.ReadFile(archive, file.Name)
		requireNoError(t, err)
		writeTestFile(t, memory, file.Name, content)
	}
	return memory
}

func TestReadyLocksOfTheFirstReleaseAreRecoveredInFullAndSurviveSnapshots(t *testing.T) {
	t.Parallel()
	requireThreePhases(t)
	offloadName := formatFileName(offloadPrefix, 0)
	for name, test := range map[string]struct {
		damage    func(*testing.T, vfs.FS)
		lostCount int
	}{
		"intact":    {damage: func(*testing.T, vfs.FS) {}},
		"corrected": {damage: func(t *testing.T, fs vfs.FS) { t.Helper(); flipBit(t, fs, offloadName, wal.FrameHeaderSize+100) }},
		"damaged":   {damage: func(t *testing.T, fs vfs.FS) { t.Helper(); exceedParity(t, fs, offloadName) }, lostCount: 2},
		"missing": {lostCount: 2, damage: func(t *testing.T, fs vfs.FS) {
			t.Helper()
			requireNoError(t, fs.Remove(fs.PathJoin(testDirectory, offloadName)))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			memory := loadFirstReleaseDirectory(t)
			test.damage(t, memory)
			for start := range 4 {
				store := openTestStore(t, memory)
				state, err := store.Recover()
				requireNoError(t, err)
				count := store.GetStats().DamageCount
				if start == 0 && count != uint64(test.lostCount) || len(state.Links) != 4-test.lostCount {
					t.Fatalf("start %d: DamageCount is %d with %d locks, expected %d lost of 4",
						start, count, len(state.Links), test.lostCount)
				}
				for index, link := range state.Links {
					sender := index + test.lostCount
					if !link.Extends(state.Heads[sender]) || link.Echo == nil || lacksPayload(link) {
						t.Errorf("start %d: lock %+v is not the complete successor of the head of sender %d", start, link, sender)
					}
				}
				if names := listTestFiles(t, memory, offloadPrefix); len(names) > 0 {
					t.Errorf("offload files are %q, expected none", names)
				}
				for range start { // The first snapshot can be only in the log, and the second follows a checkpoint.
					waitUntil(t, "the last checkpoint ends", store.writer.Load().log.IsSpareReady)
					requireNoError(t, store.Commit([]Write{{IsSnapshot: true}}))
				}
				memory = memory.CrashClone(vfs.CrashCloneCfg{})
			}
		})
	}
}

func TestUnreadableOffloadFileOfTheFirstReleaseDoesNotPreventAStart(t *testing.T) {
	t.Parallel()
	requireThreePhases(t)
	store := openTestStore(t, failReads(loadFirstReleaseDirectory(t), offloadPrefix, 0))
	state, err := store.Recover()
	requireNoError(t, err)
	if count := store.GetStats().DamageCount; count == 0 || len(state.Links) != 2 {
		t.Errorf("DamageCount is %d with %d locks, expected a report of the sector and 2 locks", count, len(state.Links))
	}
}
