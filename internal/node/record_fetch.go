package node

import (
	"context"
	"errors"
	"maps"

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
	searchesByPart := map[*history.Part]map[int]*skippedSearch{}
	for sender, sequence := range sequences {
		part, member, err := n.history.FindBulletin(sender, sequence)
		if err != nil {
			continue
		}
		if _, err := part.Store.FindHeight(member, sequence); !errors.Is(err, store.ErrNotFetched) && !errors.Is(err, store.ErrNotStored) {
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
	maps.Copy(records, n.history.FetchUnreadableRecords(sequences, func(part *history.Part, heights []uint64) ([]evidence.Delivery, error) {
		return n.backfiller.fetchExpectedChains(ctx, part, &wire.Fetch{Heights: heights}, part.Store.MatchesIndex)
	}))
	return records
}
