package repair

import (
	"context"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// A recovery declares only the damage that a read has found, and members that start from a checkpoint read none of the older links.

// maxCheckTime bounds the time for which a member reads its own links, and with that the delay of a recovery.
const maxCheckTime = time.Minute

// checkStoredLinks reads the links of all epochs once, the latest epoch first. A member with lost votes starts
// before any recovery, since it usually waits for other members then.
func (l *Loop) checkStoredLinks(ctx context.Context) {
	isDue := func() bool { return l.isAdoptionRequested.Load() || l.HasEngine() && l.HasLostVotes() }
	for wait.ForCondition(ctx, shortInterval, isDue) {
		deadline := time.Now().Add(maxCheckTime)
		isComplete := true
		for _, each := range slices.Backward(l.epochs) {
			isComplete = isComplete && each.Store.CheckLinks(ctx, func() bool { return isDue() && time.Now().Before(deadline) })
		}
		if isComplete || time.Now().After(deadline) {
			if !isComplete {
				l.Logger.Warn("the node has not read all of its links: a recovery declares only the damage that it has found",
					"timeout", maxCheckTime)
			}
			l.hasCheckedLinks.Store(true)
			return
		} else if !wait.ForDuration(ctx, longInterval) {
			return
		}
	}
}

// HasCheckedLinks reports whether the member has read its stored links, or has tried for maxCheckTime.
func (l *Loop) HasCheckedLinks() bool { return l.hasCheckedLinks.Load() }
