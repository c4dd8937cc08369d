package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// A node reports history_unavailable a minute after CanRepairLinks has become true.
func TestSuppliedLinkBetweenTwoLossesIsRestoredBeforeTheGapCountsAsLost(t *testing.T) {
	t.Parallel()
	load, fs, intact := openMovedHistory(t)
	linkCount := uint64(len(load.model.deliveries))
	ordinal := linkCount / 2
	for load.model.deliveries[ordinal].Certificate == nil || ordinal+1 == findPeriodFile(t, intact, ordinal).End {
		ordinal++
	}
	runPass := func(store *Store, fetch FetchFunc) bool {
		return errors.Is(store.ArchivePeriods(t.Context(), load.now, fetch), errNotSupplied) && store.CanRepairLinks()
	}
	requireNoError(t, intact.Close())
	for _, path := range listPeriodFiles(fs) {
		requireNoError(t, fs.Remove(path))
	}
	peerFS := vfs.NewMem()
	_, err := vfs.Clone(fs, peerFS, "/", "/")
	requireNoError(t, err)
	store, peer := openRetainingStore(t, fs, testRetention), openRetainingStore(t, peerFS, testRetention)
	fetchWithoutHints, _ := load.newLossyFetch(periodfile.Span{End: ordinal}, periodfile.Span{First: ordinal + 1, End: linkCount})
	waitUntil(t, "a random probe restores the supplied link", func() bool {
		return runPass(peer, fetchWithoutHints) && readMovedLink(peer, ordinal) == nil
	})

	last := load.model.deliveries[linkCount-1].Ready
	fetchFromPeer := func(_ context.Context, heights []uint64) ([]evidence.Delivery, error) {
		if links, err := peer.ReadDeliveries(heights, math.MaxInt); err == nil {
			return links, nil
		}
		// Faulty peers give the first three hints.
		hints := []GapHint{{}, {Height: math.MaxUint64}, {Sender: last.Sender, Height: last.Height}}
		if hint, err := peer.FindGapHint(heights); err == nil {
			hints = append(hints, hint)
		}
		return nil, &UnsuppliedError{Hints: hints}
	}
	waitUntil(t, "the gap counts as lost", func() bool { return runPass(store, fetchFromPeer) })
	requireNoError(t, readMovedLink(store, ordinal))
}

// openLostHistory returns a store that has lost its period files, with their spans. Its gap takes several calls, and counts as lost.
func openLostHistory(t *testing.T) (load *workload, store *Store, files []periodfile.Span) {
	t.Helper()
	load, fs := newWorkload(1), vfs.NewMem()
	store = openRetainingStore(t, fs, testRetention)
	for range 3 * maxAttemptCount {
		load.commitRandom(t, store, 1)
		load.archiveEverything(t, store)
		files = append(files, findPeriodFile(t, store, uint64(len(load.model.deliveries)-1)).Span)
	}
	requireNoError(t, store.Close())
	for _, path := range listPeriodFiles(fs) {
		requireNoError(t, fs.Remove(path))
	}
	store = openRetainingStore(t, fs, testRetention)
	waitUntil(t, "the gap counts as lost", func() bool { return load.countsAsLost(t, store, failFetch) })
	return load, store, files
}

// countsAsLost reports whether store lacks links only for want of a peer's copy, after one call of ArchivePeriods.
func (w *workload) countsAsLost(t *testing.T, store *Store, fetch FetchFunc) bool {
	t.Helper()
	return errors.Is(store.ArchivePeriods(t.Context(), w.now, fetch), errNotSupplied) && store.CanRepairLinks()
}

func TestGapStopsCountingAsLostWhenAMemberReturnsWithItsLastFile(t *testing.T) {
	t.Parallel()
	load, store, files := openLostHistory(t)
	last := files[len(files)-1]
	fetch, _ := load.newLossyFetch(periodfile.Span{End: last.First})
	if load.countsAsLost(t, store, fetch) {
		t.Error("the gap counts as lost, expected a new pass after the restore of a file")
	}
	requireNoError(t, readMovedLink(store, last.End-1))
}

func TestGapStopsCountingAsLostWhenAMemberReturnsWithOneFile(t *testing.T) {
	t.Parallel()
	const fileCount = 3 * maxAttemptCount
	for name, index := range map[string]int{"first": 0, "second": 1, "last but one": fileCount - 2, "last": fileCount - 1} {
		for callCount := range 3 {
			t.Run(fmt.Sprintf("%s file after %d calls", name, callCount), func(t *testing.T) {
				t.Parallel()
				load, store, files := openLostHistory(t)
				for range callCount {
					load.countsAsLost(t, store, failFetch)
				}
				kept, isInner := files[index], 0 < index && index < fileCount-1
				before, after := periodfile.Span{End: kept.First}, periodfile.Span{First: kept.End, End: math.MaxUint64}
				fetch, supplied := load.newLossyFetch(before, after)
				fetchWithHint := func(ctx context.Context, heights []uint64) ([]evidence.Delivery, error) {
					links, err := fetch(ctx, heights)
					if hinted := load.model.deliveries[slices.Min(supplied)].Ready; err != nil && isInner {
						err = &UnsuppliedError{Hints: []GapHint{{Sender: hinted.Sender, Height: hinted.Height}}}
					}
					return links, err
				}
				load.countsAsLost(t, store, fetchWithHint)
				for _, ordinal := range supplied {
					requireNoError(t, readMovedLink(store, ordinal))
				}
				waitUntil(t, "the rest counts as lost again", func() bool { return load.countsAsLost(t, store, fetchWithHint) })
			})
		}
	}
}

func TestPeerThatAnswersOnlyProbesDoesNotKeepAGapFromCountingAsLost(t *testing.T) {
	t.Parallel()
	load, store, files := openLostHistory(t)
	// No pass starts or resumes within a file, so the first fetch of this link in a call is a probe.
	ordinal := files[slices.IndexFunc(files, func(file periodfile.Span) bool { return file.End-file.First > 1 })].End - 1
	fetch, _ := load.newLossyFetch(periodfile.Span{End: ordinal}, periodfile.Span{First: ordinal + 1, End: math.MaxUint64})
	hinted := load.model.deliveries[ordinal].Ready
	replyCount := 0
	for callIndex := range 8 {
		hasReplied := false
		replyOnce := func(ctx context.Context, heights []uint64) ([]evidence.Delivery, error) {
			links, err := fetch(ctx, heights)
			if err != nil || hasReplied {
				return nil, &UnsuppliedError{Hints: []GapHint{{Sender: hinted.Sender, Height: hinted.Height}}}
			}
			hasReplied, replyCount = true, replyCount+1
			return links, nil
		}
		if !load.countsAsLost(t, store, replyOnce) {
			t.Fatalf("the gap does not count as lost after call %d, expected that it does", callIndex)
		}
	}
	if replyCount == 0 {
		t.Error("replyCount is 0, expected a probe of the hinted link")
	}
}

func TestLinksOfOtherSendersWithinALostRunAreRestoredInOnePass(t *testing.T) {
	t.Parallel()
	load, fs, store := openMovedHistory(t)
	for lost := range uint64(len(load.model.deliveries)) {
		fetch, supplied := load.newLossyFetch(periodfile.Span{First: lost, End: lost + 1})
		if len(supplied)+1 == len(load.model.deliveries) {
			continue
		}
		for _, path := range listPeriodFiles(fs) {
			requireNoError(t, fs.Remove(path))
		}
		requireNoError(t, store.Close())
		store = openRetainingStore(t, fs, testRetention)
		waitUntil(t, "the gap counts as lost", func() bool { return load.countsAsLost(t, store, fetch) })
		for _, ordinal := range supplied {
			requireNoError(t, readMovedLink(store, ordinal))
		}
	}
}
