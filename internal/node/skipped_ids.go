package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/idlookup"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// findSkippedIDs visits this member's recent bulletins with ids that a start from a checkpoint has skipped.
// The peers answer until the node has fetched those links, or they are older than store.IDLifetime.
func (n *Node) findSkippedIDs(ctx context.Context, ids []string, visit func(*history.Part, idlookup.Match)) error {
	since := n.history.GetTimeFloor().Add(-store.IDLifetime)
	for _, part := range n.history.ListParts() {
		scope, exists := part.Store.GetSkippedScope(since)
		if !exists || len(ids) == 0 {
			continue
		}
		matches, err := findMatches(ctx, part, scope, ids)
		if err != nil {
			if matches, err = n.backfiller.ids.askPeers(ctx, part, scope, ids); err != nil {
				return err
			}
		}
		for _, match := range matches {
			visit(part, match)
		}
	}
	return nil
}

func findMatches(ctx context.Context, part *history.Part, scope store.IDScope, ids []string) (matches []idlookup.Match, err error) {
	err = part.Store.FindIDs(ctx, scope, ids, func(record *evidence.Record, height uint64) {
		matches = append(matches, idlookup.Match{
			ID: record.ID, Height: height, Sequence: record.Sequence, Interval: record.Interval, Digest: record.Digest,
		})
	})
	return matches, err
}

// FindSkippedRecord returns this member's bulletin with id, if a start from a checkpoint has
// skipped it and it is younger than store.IDLifetime. Otherwise it returns nil. It may ask the peers.
func (n *Node) FindSkippedRecord(ctx context.Context, id string) (*evidence.Record, error) {
	var part *history.Part
	var match idlookup.Match
	err := n.findSkippedIDs(ctx, []string{id}, func(foundIn *history.Part, found idlookup.Match) { part, match = foundIn, found })
	if err != nil || part == nil {
		return nil, err
	}
	roster := part.File.Roster
	self, _ := roster.FindMember(n.roster.Members[n.self].Name)
	if stored, err := part.Store.GetRecord(self, match.Sequence); err == nil {
		return &stored.Record, nil
	}
	heights := slices.Repeat([]uint64{wire.SkipSender}, roster.GetMemberCount())
	heights[self] = match.Height - 1
	links, err := n.backfiller.fetchLinks(ctx, part, &wire.Fetch{SizeShift: wire.MaxSizeShift, Heights: heights})
	if err != nil {
		return nil, fmt.Errorf("%w: the id belongs to sequence %d: %w", ErrCatchingUp, match.Sequence, err)
	}
	link := links[slices.IndexFunc(links, func(link evidence.Delivery) bool {
		return link.Ready.Sender == self && link.Ready.Height == match.Height
	})]
	var record *evidence.Record
	err = evidence.ScanPayload(link.GetBatch().Payload, func(index int, bulletin evidence.Bulletin) bool {
		if bulletin.ID == id {
			record = new(roster.BuildRecord(link.Link, index, &bulletin))
		}
		return record == nil
	})
	return record, err
}
