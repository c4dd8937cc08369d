package node

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// pastCheckpointsName is that of a file with a date. The node has stored the checkpoints around each earlier UTC midnight.
const pastCheckpointsName = "checkpoints-fetched"

const dayDuration = 24 * time.Hour

func computeNextMidnight(instant evidence.Time) evidence.Time {
	return (instant/evidence.Time(dayDuration) + 1) * evidence.Time(dayDuration)
}

// computeSearchSpread returns the time over which the members start their searches. In a new group no log has a checkpoint
// before the last midnight, so each member asks all others. Those 2n² messages are 1,000 a second for any n.
func computeSearchSpread(memberCount int) time.Duration {
	const spreadPerPair = 2 * time.Millisecond
	return time.Duration(memberCount*memberCount) * spreadPerPair
}

// runCheckpointFetches stores the checkpoints that enclose each past day, so that they outlast the disks of their signers.
func (n *Node) runCheckpointFetches(ctx context.Context, pacer backgroundPacer) {
	const stepInterval = 20 * time.Millisecond
	// A search that times out is repeated, so a group of busy hosts starts only one walk in each groupInterval.
	const groupInterval = 500 * time.Millisecond
	path := filepath.Join(n.settings.DataDirectory, pastCheckpointsName)
	var midnight evidence.Time
	text, _ := os.ReadFile(path) // Without a valid date, the search starts again.
	if date, err := time.Parse(time.DateOnly, string(text)); err == nil {
		midnight = evidence.Time(date.UnixNano())
	}
	// settled is the stored date. If it is before midnight, a member has not answered there, and the walk returns to it at retryAt.
	settled, retryAt := midnight, evidence.Time(0)
	idleInterval := maintenanceInterval + rand.N(computeSearchSpread(n.roster.GetMemberCount()))
	for delay := idleInterval; wait.ForDuration(ctx, delay); {
		if delay == idleInterval && !pacer.waitForTurn(ctx, groupInterval) {
			return
		}
		delay = idleInterval
		now, hasTime := n.timekeeper.GetInterval()
		if hasTime && midnight > computeNextMidnight(now.Latest) {
			midnight, settled = 0, 0 // It was stored under a time in the future.
		} else if hasTime && now.Earliest > retryAt {
			midnight = settled
		}
		if !hasTime || now.Earliest < midnight.Add(2*checkpoint.Period) || !n.GetHealth().Live {
			continue
		}
		next, mayImprove := n.fetchDayBoundary(ctx, midnight, now.Earliest)
		if next == midnight {
			continue
		}
		if settled == midnight && mayImprove {
			retryAt = now.Earliest.Add(dayDuration)
		} else if settled == midnight {
			settled = next
			_ = textfile.Store(path, []byte(settled.ToTime().Format(time.DateOnly))) // A restart then repeats some searches.
		}
		midnight, delay = next, stepInterval
	}
}

// fetchDayBoundary stores the checkpoints on both sides of midnight, or if that is 0 the first one. It returns the next
// midnight that follows a checkpoint, or the same if too few peers have answered. mayImprove is as in searchResult.
func (n *Node) fetchDayBoundary(ctx context.Context, midnight, now evidence.Time) (next evidence.Time, mayImprove bool) {
	lastMidnight := computeNextMidnight(now).Add(-dayDuration)
	backward := checkpoint.Search{Limit: midnight}
	if midnight == 0 {
		backward.Limit = lastMidnight
	}
	before := n.searchCheckpoints(ctx, backward)
	if !before.isFinal {
		return midnight, true
	} else if before.found == nil {
		return computeNextMidnight(backward.Limit), before.mayImprove
	}
	// An export of the previous day ends two block lifetimes after it.
	after := n.searchCheckpoints(ctx, checkpoint.Search{Limit: midnight.Add(2 * n.roster.Limits.BlockLifetime), IsForward: true})
	switch mayImprove = before.mayImprove || after.mayImprove; {
	case !after.isFinal:
		return midnight, true
	case after.found == nil:
		return computeNextMidnight(now), mayImprove
	}
	return computeNextMidnight(after.found.Earliest), mayImprove
}
