package node

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/internal/conflict"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// olderSearches decides, for one epoch, whether the contradicted older heads are on another branch than the links above them.
// A peer's contradiction only starts a search, so a faulty peer cannot cause a conflict.
type olderSearches struct {
	// contradicted has the senders whose older head a peer contradicts, and disproven those for which a search has proven that.
	// Both are immutable, and never nil.
	contradicted, disproven atomic.Pointer[[]int]
	// searches is by sender. It belongs to conflictFinder.runAncestorSearches.
	searches map[int]*conflict.AncestorSearch
}

// runAncestorSearches works half of the time, also while the node is not live or fetches no history. It stores no link.
func (f *conflictFinder) runAncestorSearches(ctx context.Context) {
	const failure = "a peer contradicts the fetched history, and the links that decide it are not fetched: the node tries again each second"
	f.node.runMaintenance(ctx, failure, func(part *history.Part) (err error) {
		for hasChanged := true; hasChanged && ctx.Err() == nil; {
			startedAt := f.node.counter.Read()
			if hasChanged, err = f.advanceSearches(ctx, f.epochs[part.File.Roster.Epoch-1]); hasChanged {
				wait.ForDuration(ctx, min(f.node.counter.Read()-startedAt, maintenanceInterval))
			}
		}
		return err
	})
}

// advanceSearches does at most one fetch for each sender, and reports whether another call would fetch other links.
func (f *conflictFinder) advanceSearches(ctx context.Context, epoch *epochConflicts) (hasChanged bool, lastError error) {
	older, part := &epoch.older, epoch.part
	senders := slices.Concat(*older.contradicted.Load(), *older.disproven.Load())
	slices.Sort(senders)
	for _, sender := range slices.Compact(senders) {
		fetchHeight := older.compareOlderHead(ctx, part, sender)
		if fetchHeight == 0 {
			continue
		}
		heights := slices.Repeat([]uint64{wire.SkipSender}, part.File.Roster.GetMemberCount())
		heights[sender] = fetchHeight
		links, err := f.node.backfiller.fetchChains(ctx, part, &wire.Fetch{Heights: heights})
		if older.searches[sender].AddLinks(fetchHeight, links) && err == nil {
			hasChanged = true
		} else if err != nil {
			lastError = err
		}
	}
	return hasChanged, lastError
}

// compareOlderHead is that of the search for sender, which it creates or removes as needed. It updates disproven.
func (o *olderSearches) compareOlderHead(ctx context.Context, part *history.Part, sender int) (fetchHeight uint64) {
	chains := getChains(ctx, part)
	if olderHeight := chains.ReadUnprovenHeight(sender); olderHeight == 0 {
		delete(o.searches, sender)
	} else if successor, err := part.Store.NewLinkReader().ReadLink(ctx, sender, chains.SkippedHeights[sender]+1); err == nil {
		o.searches[sender] = conflict.NewAncestorSearch(o.searches[sender], successor.Ready)
		fetchHeight = o.searches[sender].CompareOlderHead(olderHeight, chains)
	}
	senders := slices.Sorted(maps.Keys(o.searches))
	o.disproven.Store(new(slices.DeleteFunc(senders, func(each int) bool { return !o.searches[each].IsOtherBranch() })))
	return fetchHeight
}
