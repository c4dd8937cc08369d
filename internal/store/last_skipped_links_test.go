package store

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// The skipped links of sender 0 end without a certificate. Those of sender 1 are omitted, or declared lost.
func TestLastSkippedLinksAreDurableWhileAnotherSenderHasAGap(t *testing.T) {
	for name, omitsOlderLinks := range map[string]bool{"omitted": true, "lost": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h, fs := newSkippedHistory(2), vfs.NewCrashableMem()
			options := newTestOptions(fs)
			options.Self, options.OmitsOlderLinks, options.Retention = 0, omitsOlderLinks, testRetention
			store, err := openStore(options, smallTuning)
			requireNoError(t, err)
			h.startStore(t, store)
			if !omitsOlderLinks {
				store.SetLosses(store.ListUnfetchedLinks()[1:2])
			}
			for range h.older {
				_, err := store.FetchOlderLinks(t.Context(), func(ctx context.Context, heights []uint64) ([]evidence.Delivery, error) {
					heights[1] = SkipSender
					return h.fetchLinks(ctx, heights)
				})
				requireNoError(t, err)
			}
			requireRecords := func() {
				t.Helper()
				expected := h.model.listRecords(Filter{Sender: new(0)})
				records, err := queryAllPages(store, Filter{Sender: new(0)}, 7)
				requireNoError(t, errors.Join(err, compareRecords(records, expected)))
				for _, record := range expected {
					_, err := store.GetProofChain(0, record.Sequence)
					requireNoError(t, err)
				}
				if !store.HasProvenOlderChain(0) {
					t.Error("HasProvenOlderChain is false, expected true")
				}
			}
			requireRecords()
			crashed := fs.CrashClone(vfs.CrashCloneCfg{})
			requireNoError(t, store.Close())

			options.FS = newTestOptions(crashed).FS
			store, err = openStore(options, smallTuning)
			requireNoError(t, err)
			requireRecords()
			h.archiveEverything(t, store)
			requireRecords()
			requireNoError(t, store.Close())

			options.OmitsOlderLinks = false
			store, err = openStore(options, smallTuning)
			requireNoError(t, err)
			defer store.Close()
			h.fetchEverything(t, store)
			for sender, head := range store.GetHeads() {
				records, err := queryAllPages(store, Filter{Sender: &sender}, 7)
				_, idError := h.compareFoundIDs(t, store, IDScope{Sender: sender, MaxHeight: head.Height})
				requireNoError(t, errors.Join(err, idError, compareRecords(records, h.model.listRecords(Filter{Sender: &sender}))))
			}
		})
	}
}

// Each run has its only certificate above the base, and the runs together exceed a segment.
func TestArchiveFilesOfRunsAcrossTheBaseHaveAllReleaseTimes(t *testing.T) {
	t.Parallel()
	const skippedCount = 2 * 4
	links, _ := buildSplitRuns()
	fs := vfs.NewMem()
	store := openStoreWithDefaultTuning(t, fs)
	_, err := store.StartAt(links[skippedCount:], startTime)
	requireNoError(t, err)
	_, err = store.FetchOlderLinks(t.Context(), func(context.Context, []uint64) ([]evidence.Delivery, error) { return links, nil })
	requireNoError(t, err)
	newWorkload(0).archiveEverything(t, store)
	requireNoError(t, checkReleases(t, readPeriodFiles(t, fs)...))
}

// A file has its parent's links without their payloads, so only their number can exceed a segment.
func TestArchiveFilesOfLongRunsAcrossTheBaseHaveAllReleaseTimes(t *testing.T) {
	t.Parallel()
	const batchCount = 1100
	var skipped, anchors []evidence.Delivery
	runs := buildRuns(make([]evidence.Head, testGroup.GetMemberCount()), []int{0, 1, 2, 3}, batchCount, 0)
	for _, run := range runs {
		skipped, anchors = append(skipped, run[:2]...), append(anchors, run[2:]...)
	}
	fs := vfs.NewMem()
	store := openStoreWithDefaultTuning(t, fs)
	_, err := store.StartAt(anchors, startTime)
	requireNoError(t, err)
	_, err = store.FetchOlderLinks(t.Context(), func(context.Context, []uint64) ([]evidence.Delivery, error) { return skipped, nil })
	requireNoError(t, err)
	newWorkload(0).archiveEverything(t, store)
	if count := countReleases(t, readPeriodFiles(t, fs)); count != len(runs)*batchCount {
		t.Errorf("%d bulletins have a release time, expected %d", count, len(runs)*batchCount)
	}
}

func TestCloseDoesNotBlockTheOlderStoresReadOfAParentLink(t *testing.T) {
	t.Parallel()
	const skippedHeight = 3
	links, _ := buildConfirmedChain(skippedHeight + 1)
	store := openTestStore(t, vfs.NewMem())
	_, err := store.StartAt(links[skippedHeight:], links[skippedHeight].Stamp.Latest)
	requireNoError(t, err)
	older, closeResult, readResult := store.older.Load(), make(chan error, 1), make(chan error, 1)
	func() {
		older.commitMutex.Lock() // As useCheckpoint does on a full disk.
		defer older.commitMutex.Unlock()
		go func() { closeResult <- store.Close() }()
		waitUntil(t, "Close has reached the older store", func() bool { return store.older.Load() == nil })
		go func() {
			_, err := older.readParentLink(0, skippedHeight+1)
			readResult <- err
		}()
		waitUntil(t, "readParentLink has returned", func() bool { return len(readResult) > 0 })
	}()
	if err := <-readResult; !errors.Is(err, ErrClosed) {
		t.Errorf("readParentLink returns %v, expected ErrClosed", err)
	}
	requireNoError(t, <-closeResult)
}

func TestReviewComparesTheLastSkippedLinkWithTheCertificateAboveTheBase(t *testing.T) {
	t.Parallel()
	const skippedHeight = 3
	links, _ := buildConfirmedChain(skippedHeight + 1)
	store := openTestStore(t, vfs.NewMem())
	_, err := store.StartAt(links[skippedHeight:], links[skippedHeight].Stamp.Latest)
	requireNoError(t, err)
	reviewAllReleases(t, store, store)
	_, err = store.FetchOlderLinks(t.Context(), func(context.Context, []uint64) ([]evidence.Delivery, error) { return links, nil })
	requireNoError(t, err)

	delayed := slices.Clone(links[:skippedHeight])
	last := &delayed[skippedHeight-1]
	last.Certificate = testGroup.Confirm(last.Stamp.Latest.Add(2*testGroup.Limits.BlockLifetime), last.Ready)
	reviewAllReleases(t, store, openStoreWithLinks(t, vfs.NewMem(), delayed))
	chain, err := store.GetProofChain(0, last.GetHead().LastSequence)
	if err != nil || len(chain) != 2 {
		t.Errorf("the proof has %d links and the error %v, expected the 2 up to the prompt confirmation", len(chain), err)
	}
}
