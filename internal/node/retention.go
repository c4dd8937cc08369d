package node

import (
	"context"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/maintenance"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const maintenanceInterval = maintenance.Interval

func (n *Node) newFetchFunc(part *history.Part) store.FetchFunc {
	return func(ctx context.Context, heights []uint64) ([]evidence.Delivery, error) {
		links, err := n.backfiller.fetchLinks(ctx, part, &wire.Fetch{Heights: heights})
		if err != nil || n.historyWatch.recordReply(part, heights, links) {
			n.historyWatch.recordFetch(err, n.counter.Read())
		}
		return links, err
	}
}

func (n *Node) newMaintenanceRunner() maintenance.Runner {
	return maintenance.Runner{Logger: n.logger, ListParts: func() []*history.Part { return n.history.ListParts()[:n.roster.Epoch] }}
}

func (n *Node) runRetention(ctx context.Context) {
	n.newMaintenanceRunner().RunRetention(ctx, maintenance.Retention{
		Settings: n.settings, GetCheckpointStore: n.getCheckpointStore,
		GetEarliestTime: func() evidence.Time {
			if now, hasTime := n.timekeeper.GetInterval(); hasTime {
				return now.Earliest
			}
			return 0
		},
		PrepareFetch: func(part *history.Part) store.FetchFunc {
			n.backfiller.proveUncheckedLink(ctx, part)
			return n.newFetchFunc(part)
		},
	})
}

// isRemoved reports whether the firm has left the group. A member whose key is merely outdated has not.
func (n *Node) isRemoved() bool {
	adopted := n.history.GetLastPart().File.Roster
	_, isMember := adopted.FindMember(n.roster.Members[n.self].Name)
	return n.roster.Epoch < adopted.Epoch && !isMember
}

// runFinalCopies completes the archive of a removed firm. A restored group can take its bulletins only from those files.
func (n *Node) runFinalCopies(ctx context.Context) {
	n.newMaintenanceRunner().RunSteps(ctx, "archive_dir lacks bulletins: the node tries again each second", func(part *history.Part) error {
		return part.Store.CopyAllLinks(ctx)
	})
}

// runFileChecks finds missing and truncated files. The store then fails until it is recovered, which starts their repair.
// It also frees the buffers of finished stores.
func (n *Node) runFileChecks(ctx context.Context) {
	const message = "the store of a closed epoch has failed: the node tries again each second"
	n.newMaintenanceRunner().RunSteps(ctx, message, func(part *history.Part) error {
		if part.Store.IsFinished() {
			part.Store.ReleaseBuffers()
		}
		// The engine's next commit or probe recovers the store of the current epoch.
		if err := part.Store.CheckFiles(); err == nil || part.Store == n.store {
			return nil
		}
		return n.service.closed.recoverFailedStore(part)
	})
}

// runScrubs looks for damage that no read has met, in one epoch after another, for a hundredth of the time.
func (n *Node) runScrubs(ctx context.Context) {
	const stepTime = maintenanceInterval / 100
	parts := n.history.ListParts()[:n.roster.Epoch]
	for index := 0; wait.ForPeriod(ctx, maintenanceInterval) && n.getBackgroundPacer().waitForTurn(ctx, 10*stepTime); index++ {
		parts[index%len(parts)].Store.ScrubLinks(stepTime)
	}
}
