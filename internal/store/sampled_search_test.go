package store

import (
	"context"
	"errors"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/knownbug"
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

func TestGapStopsCountingAsLostWhenAMemberReturnsWithItsLastFile(t *testing.T) {
	t.Parallel()
	load, fs := newWorkload(1), vfs.NewMem()
	store := openRetainingStore(t, fs, testRetention)
	for range 3 * maxAttemptCount {
		load.commitRandom(t, store, 1)
		load.archiveEverything(t, store)
	}
	last := findPeriodFile(t, store, uint64(len(load.model.deliveries)-1))
	requireNoError(t, store.Close())
	for _, path := range listPeriodFiles(fs) {
		requireNoError(t, fs.Remove(path))
	}
	store = openRetainingStore(t, fs, testRetention)
	countsAsLost := func(lost periodfile.Span) bool {
		fetch, _ := load.newLossyFetch(lost)
		return errors.Is(store.ArchivePeriods(t.Context(), load.now, fetch), errNotSupplied) && store.CanRepairLinks()
	}
	waitUntil(t, "the gap counts as lost", func() bool { return countsAsLost(periodfile.Span{End: last.End}) })
	var violation error
	if countsAsLost(periodfile.Span{End: last.First}) && readMovedLink(store, last.End-1) != nil {
		violation = errors.New("the gap counts as lost, although the next pass has not reached the file that a peer now supplies")
	}
	knownbug.ExpectFailure(t, "F168", violation)
}
