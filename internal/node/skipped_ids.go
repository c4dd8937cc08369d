package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/idlookup"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// findSkippedIDs visits this member's bulletins with ids that a start from a checkpoint has skipped, and that the group retains.
func (n *Node) findSkippedIDs(ctx context.Context, ids []string, visit func(*history.Part, idlookup.Match)) error {
	for _, part := range n.history.ListParts() {
		scope, exists, err := part.GetSkippedScope()
		if err != nil {
			return fmt.Errorf("%w: look up the ids: %w", nodeerror.ErrStorageUnavailable, err)
		} else if !exists || len(ids) == 0 {
			continue
		}
		matches, err := n.findSkippedMatches(ctx, part, scope, ids)
		if err != nil {
			return err
		}
		matches = slices.DeleteFunc(matches, func(match idlookup.Match) bool { return part.IsInGap(scope.Sender, match.Sequence) })
		for _, match := range matches {
			visit(part, match)
		}
		ids = removeMatchedIDs(ids, matches)
	}
	return nil
}

// findSkippedMatches asks the peers about the links of scope, unless the node can read all that are retained, and has proven them
// to be ancestors of its head.
func (n *Node) findSkippedMatches(ctx context.Context, part *history.Part, scope store.IDScope, ids []string) ([]idlookup.Match, error) {
	if part.Store.HasProvenOlderChain(scope.Sender) {
		if matches, searchedHeight, err := findMatches(ctx, part, scope, ids); err == nil &&
			(searchedHeight == scope.MaxHeight || len(matches) == len(ids)) {
			return matches, nil
		}
	}
	return n.backfiller.ids.askPeers(ctx, idSubject{part: part, scope: scope}, ids)
}

// removeMatchedIDs does not modify ids.
func removeMatchedIDs(ids []string, matches []idlookup.Match) []string {
	isMatched := make(map[string]bool, len(matches))
	for _, match := range matches {
		isMatched[match.ID] = true
	}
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
// skipped it. Otherwise it returns nil. It may ask the peers.
func (n *Node) FindSkippedRecord(ctx context.Context, id string) (*evidence.Record, error) {
	var part *history.Part
	var match idlookup.Match
	err := n.findSkippedIDs(ctx, []string{id}, func(foundIn *history.Part, found idlookup.Match) { part, match = foundIn, found })
	if err != nil || part == nil {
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
		record = history.FindRecord(roster, link.Link, match.Sequence)
		return record != nil && record.Digest == match.Digest
	})
	if err != nil {
		return nil, fmt.Errorf("%w: the id belongs to sequence %d: %w", nodeerror.ErrCatchingUp, match.Sequence, err)
	}
	return record, nil
}
