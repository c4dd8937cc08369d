package node

import (
	"context"
	"errors"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// FetchRecords returns the peers' copies of bulletins that this node has delivered and cannot read, or has skipped.
// sequences and the result are keyed by the history's sender index.
// The result omits those that no peer has supplied when ctx ends.
func (n *Node) FetchRecords(ctx context.Context, sequences map[int]uint64) map[int]evidence.Record {
	// heightsByPart has, by member, the height below the link of its bulletin.
	heightsByPart := map[*history.Part][]uint64{}
	searchesByPart := map[*history.Part]map[int]*skippedSearch{}
	for sender, sequence := range sequences {
		part, member, err := n.history.FindBulletin(sender, sequence)
		if err != nil {
			continue
		}
		if height, err := part.Store.FindHeight(member, sequence); err == nil {
			if heightsByPart[part] == nil {
				heightsByPart[part] = slices.Repeat([]uint64{wire.SkipSender}, part.File.Roster.GetMemberCount())
			}
			heightsByPart[part][member] = height - 1
		} else if !errors.Is(err, store.ErrNotFetched) && !errors.Is(err, store.ErrNotStored) {
			continue
		} else if search, err := n.backfiller.skipped.getSearch(ctx, part, member, sequence); err == nil {
			if searchesByPart[part] == nil {
				searchesByPart[part] = map[int]*skippedSearch{}
			}
			searchesByPart[part][member] = search
		}
	}
	records := map[int]evidence.Record{}
	timeslice.GetTask(ctx).ReleaseSlice()
	for part, searches := range searchesByPart {
		n.backfiller.skipped.fetchRecords(ctx, part, searches, records)
	}
	for part, heights := range heightsByPart {
		n.fetchUnreadableRecords(ctx, part, heights, sequences, records)
	}
	return records
}

// fetchUnreadableRecords adds to records those of sequences that are in the links above heights, until a fetch fails.
func (n *Node) fetchUnreadableRecords(
	ctx context.Context, part *history.Part, heights []uint64, sequences map[int]uint64, records map[int]evidence.Record,
) {
	for slices.Min(heights) != wire.SkipSender {
		links, err := n.backfiller.fetchExpectedChains(ctx, part, &wire.Fetch{Heights: heights}, part.Store.MatchesIndex)
		if err != nil {
			return
		}
		for _, link := range links {
			if member := link.Ready.Sender; link.Ready.Height-1 == heights[member] && part.Store.MatchesIndex(link) {
				sender := part.GetSender(member)
				if record := findRecord(part.File.Roster, link.Link, sequences[sender]); record != nil {
					records[sender] = *record
				}
				heights[member] = wire.SkipSender
			}
		}
	}
}

// findRecord returns nil unless the verified link has the bulletin with sequence.
func findRecord(roster *evidence.Roster, link *evidence.Link, sequence uint64) (record *evidence.Record) {
	if batch := link.GetBatch(); batch != nil {
		_ = evidence.ScanPayload(batch.Payload, func(index int, bulletin evidence.Bulletin) bool { // A verified payload is valid.
			if batch.FirstSequence+uint64(index) == sequence {
				record = new(roster.BuildRecord(link, index, &bulletin))
			}
			return record == nil
		})
	}
	return record
}
