package repair

import (
	"context"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/store"
)

// A member's list of missing links is final only if no peer offers one of them. The lists of two members can otherwise
// share links that both have intact, while one has the start of their run and the other its certificate.

// findUnsuppliedDamage returns the result of ListDamage if no archive file has one of its links and each peer has denied
// them all, or else nil.
func (l *Loop) findUnsuppliedDamage(ctx context.Context, e *epoch) *[]store.Hole {
	wasRebuilding, damage := e.Store.IsRebuilding(), e.Store.ListDamage()
	unsupplied := e.Store.ListUnsuppliedLinks()
	if wasRebuilding || e.Store.IsRebuilding() || e.mayHaveFileCopies(ctx) {
		return nil
	}
	for index := 0; len(unsupplied) > 0; index++ {
		heights := e.newEmptyFetch()
		for sender, holes := range unsupplied {
			heights[sender] = holes[index].FirstHeight - 1
		}
		offers := l.surveyPeers(ctx, e, heights, l.Peers)
		for sender, holes := range unsupplied {
			lastHeight := holes[index].LastHeight
			if e.IsClosed() {
				lastHeight = min(lastHeight, e.GetRetainedHeads()[sender].Height)
			}
			if holders := offers.listPossibleHolders(sender, lastHeight); heights[sender] < lastHeight && holders != nil {
				l.recordPossibleHolders(e, offers, heights, map[int]uint64{sender: lastHeight})
				return nil
			} else if index+1 == len(holes) {
				delete(unsupplied, sender)
			}
		}
	}
	return &damage
}

// mayHaveFileCopies reports whether archive_dir may have a link that was listed as damaged before the call.
func (e *epoch) mayHaveFileCopies(ctx context.Context) bool {
	hasSearched, err := e.Store.RepairFromFiles(ctx) // The status has the error.
	return hasSearched || err != nil
}

// mayFindLinks reports whether archive_dir or a peer may have a link that the store lacks. Any read can find new damage.
func (e *epoch) mayFindLinks() bool {
	unsupplied := e.unsuppliedDamage.Load()
	return unsupplied == nil || !slices.Equal(*unsupplied, e.Store.ListDamage())
}
