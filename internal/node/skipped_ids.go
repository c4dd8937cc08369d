package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/idlookup"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// LostGapError means that an id is in no stored bulletin, and that every member lacks some skipped links of this member.
type LostGapError struct {
	// Latest is an upper bound of the intervals of those links.
	Latest evidence.Time
}

func (e *LostGapError) Error() string {
	return fmt.Sprintf("every member lacks some of this member's bulletins, whose intervals end by %s", e.Latest)
}

// Unwrap returns store.ErrNotStored.
func (*LostGapError) Unwrap() error { return store.ErrNotStored }

// findSkippedIDs visits this member's bulletins with ids that a start from a checkpoint has skipped.
// gap is nil unless the peers have declared a loss of such links.
func (n *Node) findSkippedIDs(ctx context.Context, ids []string, visit func(*history.Part, idlookup.Match)) (gap *LostGapError, _ error) {
	for _, part := range n.history.ListParts() {
		scope, exists, err := part.Store.GetSkippedScope()
		if err != nil {
			return nil, fmt.Errorf("%w: look up the ids: %w", ErrStorageUnavailable, err)
		} else if !exists || len(ids) == 0 {
			continue
		}
		matches, isLost, err := n.findSkippedMatches(ctx, part, scope, ids)
		if err != nil {
			return nil, err
		}
		if latest := part.Store.GetSkippedLatest(); isLost && (gap == nil || gap.Latest < latest) {
			gap = &LostGapError{Latest: latest}
		}
		for _, match := range matches {
			visit(part, match)
		}
		ids = removeMatchedIDs(ids, matches)
	}
	return gap, nil
}

// findSkippedMatches asks the peers about the links of scope that the node has not fetched, cannot read, or has not proven
// to be ancestors of its head. Unproven links count only after a declared loss, since no member can prove them then.
func (n *Node) findSkippedMatches(
	ctx context.Context, part *history.Part, scope store.IDScope, ids []string,
) (_ []idlookup.Match, isLost bool, _ error) {
	isProven := part.Store.HasProvenOlderChain(scope.Sender) // Before the search, so that it holds for each searched link.
	matches, searchedHeight, err := findMatches(ctx, part, scope, ids)
	unsearched := idSubject{part: part, scope: scope, lacksFirstLink: err == nil}
	if err == nil {
		unsearched.scope.MinHeight = searchedHeight
	}
	if isProven {
		ids = removeMatchedIDs(ids, matches)
	}
	answered, isLost, err := n.backfiller.ids.askPeers(ctx, unsearched, ids)
	// These matches are the answer as of the declaration, which is final. Only an absence needs current replies of all peers.
	if errors.Is(err, errIDsUnchecked) && len(removeMatchedIDs(ids, matches)) == 0 &&
		n.backfiller.ids.hasDeclaredLoss(unsearched) && !part.Store.HasSeenOtherBranch() {
		return matches, true, nil
	}
	if err == nil && !isProven && !isLost {
		unproven := unsearched
		unproven.scope.MinHeight, unproven.scope.MaxHeight = scope.MinHeight, unsearched.scope.MinHeight
		var confirmed []idlookup.Match
		if confirmed, isLost, err = n.backfiller.ids.askPeers(ctx, unproven, ids); !isLost {
			matches = nil
		}
		answered = mergeMatches(confirmed, answered)
	}
	return mergeMatches(matches, answered), isLost, err
}

// mergeMatches returns earlier, and the matches of later that have other ids.
func mergeMatches(earlier, later []idlookup.Match) []idlookup.Match {
	isMatched := indexMatchedIDs(earlier)
	return append(earlier, slices.DeleteFunc(later, func(match idlookup.Match) bool { return isMatched[match.ID] })...)
}

func indexMatchedIDs(matches []idlookup.Match) map[string]bool {
	isMatched := make(map[string]bool, len(matches))
	for _, match := range matches {
		isMatched[match.ID] = true
	}
	return isMatched
}

// removeMatchedIDs does not modify ids.
func removeMatchedIDs(ids []string, matches []idlookup.Match) []string {
	isMatched := indexMatchedIDs(matches)
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return isMatched[id] })
}

func findMatches(
	ctx context.Context, part *history.Part, scope store.IDScope, ids []string,
) (matches []idlookup.Match, searchedHeight uint64, err error) {
	defer timeslice.GetTask(ctx).ReleaseSlice() // The caller may wait for peers next.
	searchedHeight, err = part.Store.FindIDs(ctx, scope, ids, func(record *evidence.Record, height uint64) {
		matches = append(matches, idlookup.Match{
			ID: record.ID, Height: height, Sequence: record.Sequence, Interval: record.Interval, Digest: record.Digest,
		})
	})
	return matches, searchedHeight, err
}

// FindSkippedRecord returns this member's bulletin with id, if a start from a checkpoint has
// skipped it. Otherwise it returns nil, with a *LostGapError if a lost bulletin may have id. It may ask the peers.
func (n *Node) FindSkippedRecord(ctx context.Context, id string) (*evidence.Record, error) {
	var part *history.Part
	var match idlookup.Match
	gap, err := n.findSkippedIDs(ctx, []string{id}, func(foundIn *history.Part, found idlookup.Match) { part, match = foundIn, found })
	if part == nil && gap != nil {
		return nil, gap
	} else if err != nil || part == nil {
		return nil, err
	}
	roster := part.File.Roster
	self, _ := roster.FindMember(n.roster.Members[n.self].Name)
	if stored, err := part.Store.GetRecord(self, match.Sequence); err == nil && stored.Digest == match.Digest {
		return &stored.Record, nil
	}
	heights := slices.Repeat([]uint64{wire.SkipSender}, roster.GetMemberCount())
	heights[self] = match.Height - 1
	var record *evidence.Record
	fetch := &wire.Fetch{SizeShift: wire.MaxSizeShift, Heights: heights}
	_, err = n.backfiller.fetchExpectedChains(ctx, part, fetch, func(link evidence.Delivery) bool {
		record = findRecord(roster, link.Link, match.Sequence)
		return record != nil && record.Digest == match.Digest
	})
	if err != nil {
		return nil, fmt.Errorf("%w: the id belongs to sequence %d: %w", ErrCatchingUp, match.Sequence, err)
	}
	return record, nil
}
