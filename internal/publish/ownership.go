package publish

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/sender"
	"github.com/hillcrest-clearing/quorate/internal/history"
)

// streamOwnership tells from the stored history whether another process has owned the member's stream since a request arrived.
type streamOwnership struct {
	// owned is the last incarnation that this process has had open.
	// It is the zero value from the start or a fence until the next opening, since another process may own any stored one.
	owned atomic.Pointer[history.Incarnation]
	// processIDs has the GetProcessID of each engine of this process as a key.
	processIDs sync.Map

	mutex sync.Mutex
	// hasTakeover is the last result for the incarnations in (checkedAfter, checkedThrough]. Most waiting requests share it.
	checkedAfter, checkedThrough history.Incarnation
	hasTakeover                  bool
}

type ownedAtArrivalKey struct{}

// recordArrival adds the owned incarnation to ctx, unless it has one.
func (o *streamOwnership) recordArrival(ctx context.Context) context.Context {
	if ctx.Value(ownedAtArrivalKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, ownedAtArrivalKey{}, o.owned.Load())
}

// getOwnedAtArrival requires that ctx derives from a result of recordArrival.
func getOwnedAtArrival(ctx context.Context) history.Incarnation {
	return *ctx.Value(ownedAtArrivalKey{}).(*history.Incarnation)
}

// hasTakeoverAfter reports whether stored has, or may have, an opening entry of another process later than after.
func (o *streamOwnership) hasTakeoverAfter(stored History, after history.Incarnation) bool {
	through := stored.GetOwnIncarnation()
	if through == after {
		return false
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.checkedAfter != after || o.checkedThrough != through {
		o.checkedAfter, o.checkedThrough, o.hasTakeover = after, through, !stored.MatchOwnOpenings(after, o.isOwnOpening)
	}
	return o.hasTakeover
}

func (o *streamOwnership) isOwnOpening(opening *evidence.Opening) bool {
	_, isOwn := o.processIDs.Load(sender.ParseProcessID(opening))
	return isOwn
}
