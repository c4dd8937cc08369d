package follower

import (
	"context"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
)

// FetchRecords returns the upstream's copies of bulletins that this follower has stored and cannot read.
// sequences and the result are keyed by the history's sender index. The result omits those that the upstream does not supply.
func (f *Follower) FetchRecords(ctx context.Context, sequences map[int]uint64) map[int]evidence.Record {
	current := f.session.Load()
	if current == nil {
		return nil
	}
	return f.history.FetchUnreadableRecords(sequences, func(part *history.Part, heights []uint64) ([]evidence.Delivery, error) {
		return current.FetchLinks(ctx, part.File.Roster, heights)
	})
}
