package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/store/framing"
)

func TestHoleSetMatchesASetOfLinks(t *testing.T) {
	t.Parallel()
	const maxHeight = 24
	random, expected := rand.New(rand.NewPCG(1, 1)), map[Damage]bool{}
	var holes holeSet
	for range 2000 {
		hole, isAdded := Hole{Sender: random.IntN(3), FirstHeight: 1 + random.Uint64N(maxHeight-4)}, random.IntN(2) == 0
		if hole.LastHeight = hole.FirstHeight + random.Uint64N(4); isAdded {
			holes = holes.addHole(hole)
		} else {
			holes = holes.removeHole(hole)
		}
		for height := hole.FirstHeight; height <= hole.LastHeight; height++ {
			expected[Damage{hole.Sender, height}] = isAdded
		}
		for link, isListed := range expected {
			end := link.Height - 1
			for expected[Damage{link.Sender, end + 1}] {
				end++
			}
			if holes.hasLink(link.Sender, link.Height) != isListed || holes.skipHole(link.Sender, link.Height-1) != end {
				t.Fatalf("holes are %v, expected %+v listed: %t, and a hole up to %d", holes, link, isListed, end)
			}
		}
	}
}

// buildLoss returns that of links[first:end], which are one sender's from height 1 on.
func buildLoss(links []evidence.Delivery, first, end int) evidence.Loss {
	last := links[end-1].GetHead()
	return evidence.Loss{
		Epoch: 1, Sender: testGroup.Members[links[0].Ready.Sender].Name,
		After: links[first-1].GetHead().Position, LastHeight: last.Height, LastSequence: last.LastSequence,
	}
}

// requireRecordsOfLinks requires that a stream returns exactly the bulletins of links.
func requireRecordsOfLinks(t *testing.T, store *Store, links []evidence.Delivery) {
	t.Helper()
	records, err := readStream(store, StreamOptions{})
	requireNoError(t, err)
	requireNoError(t, compareRecords(records, model{deliveries: links}.listRecords(Filter{})))
}

// openStoreWithHole returns a store with links, apart from links[10:end].
func openStoreWithHole(t *testing.T, fs vfs.FS, links []evidence.Delivery, end int) *Store {
	t.Helper()
	requireNoError(t, disk.CreateDirectory(disktest.Adapt(fs), testRetention.Directory))
	store := openRetainingStore(t, fs, testRetention)
	requireNoError(t, store.Commit([]Write{{Locks: newOpeningLocks(1), Deliveries: links[:10]}}))
	requireNoError(t, store.CommitAcrossHoles(links[end:], false))
	return store
}

func TestReadsStopAtAHoleUntilItIsRepaired(t *testing.T) {
	t.Parallel()
	links, _ := buildConfirmedChain(30)
	fs := vfs.NewCrashableMem()
	openStoreWithHole(t, fs, links, 20)
	store := openRetainingStore(t, fs.CrashClone(vfs.CrashCloneCfg{}), testRetention)
	if state, err := store.Recover(); err != nil || len(state.Certified) != 1 {
		t.Fatalf("state is %+v with the error %v, expected the lock", state, err)
	}
	waitUntil(t, "the hole is listed", func() bool { return !store.GetStats().IsIndexDamaged && len(store.ListDamage()) > 0 })
	if missing := listDamagedLinks(store, 10); !slices.Equal(missing, []evidence.Loss{buildLoss(links, 10, 20)}) {
		t.Errorf("missing links are %+v, expected the heights 11 to 20", missing)
	}
	if _, err := readStream(store, StreamOptions{}); !errors.Is(err, ErrDamaged) {
		t.Errorf("the stream has the error %v, expected ErrDamaged", err)
	}
	if _, err := store.FindIDs(t.Context(), IDScope{MaxHeight: 30}, []string{"new"}, nil); err == nil {
		t.Error("the search for an id succeeds, expected an error")
	}
	for _, part := range [][]evidence.Delivery{links[15:20], links[10:15]} {
		waitUntil(t, "the repair", func() bool { return store.Repair(part) == nil })
	}
	waitUntil(t, "all links", store.HasAllLinks)
	requireRecordsOfLinks(t, store, links)
}

// The second case has no link of the sender at all.
func TestLostTailIsAHoleUntilItIsRepairedOrDeclared(t *testing.T) {
	t.Parallel()
	links, _ := buildConfirmedChain(30)
	end := links[29].GetHead().Position
	for _, storedCount := range []int{10, 0} {
		for _, isDeclared := range []bool{false, true} {
			fs := vfs.NewCrashableMem()
			store := openTestStore(t, fs)
			requireNoError(t, store.Commit([]Write{{Deliveries: links[:storedCount]}}))
			requireNoError(t, store.CommitLostTail(0, end))
			store = openTestStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
			waitUntil(t, "the hole is listed", func() bool { return !store.GetStats().IsIndexDamaged && len(store.ListDamage()) > 0 })
			expected := buildLoss(links, 10, 30)
			if storedCount == 0 {
				expected.After = evidence.Position{}
			}
			missing := listDamagedLinks(store, 10)
			if !slices.Equal(missing, []evidence.Loss{expected}) || store.GetHead(0).Position != end {
				t.Fatalf("missing links are %+v below the head %+v, expected %+v", missing, store.GetHead(0), expected)
			}
			if _, err := readStream(store, StreamOptions{}); !errors.Is(err, ErrDamaged) {
				t.Errorf("the stream has the error %v, expected ErrDamaged", err)
			}
			if _, err := store.FindIDs(t.Context(), IDScope{MaxHeight: 30}, []string{"new"}, nil); err == nil {
				t.Error("the search for an id succeeds, expected an error")
			}
			kept := links
			if isDeclared {
				kept = links[:storedCount]
				store.SetLosses([]evidence.Loss{expected})
			} else {
				waitUntil(t, "the repair", func() bool { return store.Repair(links) == nil })
			}
			waitUntil(t, "all links", store.HasAllLinks)
			requireRecordsOfLinks(t, store, kept)
		}
	}
}

func TestReadsAndRetentionPassAHoleThatIsDeclaredLost(t *testing.T) {
	t.Parallel()
	links, _ := buildConfirmedChain(smallTuning.maxMemtableCount + 30) // The hole is written in parts.
	fs, end := vfs.NewMem(), len(links)-10
	store, kept := openStoreWithHole(t, fs, links, end), slices.Concat(links[:10], links[end:])
	for range 2 {
		store.SetLosses([]evidence.Loss{buildLoss(links, 10, end)})
		waitUntil(t, "all links", func() bool {
			return store.ArchivePeriods(t.Context(), startTime.Add(time.Hour), failFetch) == nil && store.HasAllLinks()
		})
		requireRecordsOfLinks(t, store, kept)
		requirePeriodFiles(t, fs, model{deliveries: kept})
		requireRemovedCount(t, store, uint64(len(links)))
		if _, err := store.GetRecord(0, links[15].GetHead().LastSequence); !errors.Is(err, ErrNotStored) {
			t.Errorf("a lost record has the error %v, expected ErrNotStored", err)
		}
		requireNoError(t, store.Close())
		store = openRetainingStore(t, fs, testRetention)
		store.requestRebuild()
	}
}

func TestSuppliedLinkIsAboveDamagedOnes(t *testing.T) {
	t.Parallel()
	const damagedCount = 300
	links, _ := buildConfirmedChain(damagedCount + 10)
	fs := vfs.NewMem()
	store := openStoreWithLinks(t, fs, links)
	rows, err := store.archive.readRows(5, 5+damagedCount)
	requireNoError(t, errors.Join(err, store.Close()))
	for _, damaged := range rows {
		offset := damaged.offset + framing.HeaderSize
		flipBit(t, fs, formatFileName(archivePrefix, uint64(offset/smallTuning.segmentSize)), offset%smallTuning.segmentSize)
	}
	requireNoError(t, disk.CreateDirectory(disktest.Adapt(fs), testRetention.Directory))
	store = openRetainingStore(t, fs, testRetention)
	var next *evidence.Link
	waitUntil(t, "the end of the search", func() bool {
		next, err = store.FindSuppliedLink(0, 5, time.Now().Add(time.Millisecond))
		return err == nil
	})
	missing := listDamagedLinks(store, 10)
	// The link at height 5 has lost its certificate.
	if next.Ready.Height != damagedCount+6 || !slices.Equal(missing, []evidence.Loss{buildLoss(links, 4, 5+damagedCount)}) {
		t.Fatalf("the next height is %d after the missing links %+v, expected %d", next.Ready.Height, missing, damagedCount+6)
	}
	store.SetLosses(missing)
	requireNoError(t, store.ArchivePeriods(t.Context(), startTime.Add(time.Hour), failFetch))
	kept := slices.Concat(links[:4], links[5+damagedCount:])
	requireRecordsOfLinks(t, store, kept)
	requirePeriodFiles(t, fs, model{deliveries: kept})
}

// A missing file may be on its way from a backup.
func TestDamagedPeriodFileIsAHoleAndAMissingOneIsNot(t *testing.T) {
	t.Parallel()
	for _, isMissing := range []bool{false, true} {
		t.Run(fmt.Sprint("missing: ", isMissing), func(t *testing.T) {
			t.Parallel()
			_, fs, store := openMovedHistory(t)
			requireNoError(t, store.Close())
			path := listPeriodFiles(fs)[0]
			if writeSystemFile(t, fs, path, "damaged"); isMissing {
				requireNoError(t, fs.Remove(path))
			}
			store = openRetainingStore(t, fs, testRetention)
			first, err := store.archive.readRow(0)
			requireNoError(t, err)
			for sender := range store.GetHeads() {
				next, err := store.FindSuppliedLink(sender, 0, time.Now().Add(time.Minute))
				if sender == first.sender && ((err != nil) != isMissing || next != nil && next.Ready.Height == 1) {
					t.Fatalf("the next link is %+v with the error %v, expected a later one or an error for a missing file", next, err)
				}
			}
			missing := listDamagedLinks(store, 10)
			if isMissing != (len(missing) == 0) {
				t.Fatalf("missing links are %+v", missing)
			} else if store.SetLosses(missing); !isMissing {
				waitUntil(t, "all links", func() bool {
					return store.ArchivePeriods(t.Context(), startTime.Add(time.Hour), failFetch) == nil && store.HasAllLinks()
				})
				_, err := readStream(store, StreamOptions{})
				requireNoError(t, err)
			}
		})
	}
}
