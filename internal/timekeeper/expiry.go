package timekeeper

import (
	"context"
	"sort"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// ConfirmTimeWithExpiry is ConfirmTime for a caller that carries the interval forward. The expiry is a true time before
// which the node needs no further round and expects no leap second. It is 0 if ConfirmTime refuses.
func (k *Keeper) ConfirmTimeWithExpiry(ctx context.Context) (interval evidence.Interval, expiry evidence.Time) {
	// The view precedes the interval: a later one could be from after a leap second that the interval precedes.
	view, now := k.snapshot.Load().View, k.config.Counter.Read()
	sort.Search(int(k.config.MaxRoundAge.Milliseconds()), func(milliseconds int) bool {
		answer, err := view.ComputeAnswer(now + time.Duration(milliseconds)*time.Millisecond)
		expiry = max(expiry, answer.Interval.Earliest)
		return err != nil
	})
	answer, err := k.ConfirmTime(ctx)
	if err != nil {
		return evidence.Interval{}, 0
	}
	return answer.Interval, expiry
}
