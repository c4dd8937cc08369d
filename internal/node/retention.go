package node

import (
	"context"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/checkpointstore"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const maintenanceInterval = time.Second

func (n *Node) newFetchFunc(part *history.Part) store.FetchFunc {
	return func(ctx context.Context, heights []uint64) ([]evidence.Delivery, error) {
		links, err := n.backfiller.fetchLinks(ctx, part, &wire.Fetch{Heights: heights})
		if err != nil || n.historyWatch.recordReply(part, heights, links) {
			n.historyWatch.recordFetch(err, n.counter.Read())
		}
		return links, err
	}
}

// runMaintenance calls maintain with each part, once a second. It logs an error when it differs from the previous one.
func (n *Node) runMaintenance(ctx context.Context, failure string, maintain func(*history.Part) error) {
	parts := n.history.ListParts()[:n.roster.Epoch]
	for lastMessages := make([]string, len(parts)); wait.ForPeriod(ctx, maintenanceInterval); {
		for index, part := range parts {
			if err := maintain(part); err == nil {
				lastMessages[index] = ""
			} else if ctx.Err() == nil && err.Error() != lastMessages[index] {
				lastMessages[index] = err.Error()
				n.logger.Warn(failure, "error", err)
			}
		}
	}
}

// runRetention moves closed periods to archive_dir. Without trusted time no period ends, and it only restores files.
func (n *Node) runRetention(ctx context.Context) {
	const timeout = 5 * time.Second
	checkpoints := &checkpointstore.Archiver{
		FS: disk.NewTimeoutFS(disk.OS, timeout, timeout), Directory: n.settings.ArchiveDirectory,
		Rosters: n.history.ListParts()[n.roster.Epoch-1].File,
		Find: func(search checkpoint.Search) (*evidence.Checkpoint, *history.Part) {
			return n.getCheckpointStore().FindCheckpoint(search, n.roster.Epoch)
		},
	}
	if n.settings.OpenArchiveFS != nil {
		archiveFS := n.settings.OpenArchiveFS()
		archiveFS.SetSyncContext(ctx)
		checkpoints.FS = archiveFS
	}
	n.runMaintenance(ctx, "archive_dir is not up to date: the node tries again each second", func(part *history.Part) error {
		now, hasTime := n.timekeeper.GetInterval()
		if !hasTime {
			now.Earliest = 0
		}
		n.backfiller.proveUncheckedLink(ctx, part)
		err := part.Store.ArchivePeriods(ctx, now.Earliest, n.newFetchFunc(part))
		if err != nil || !hasTime || checkpoints.Directory == "" || part.Store != n.store {
			return err
		}
		err = checkpoints.CopyNextHours(now.Earliest)
		n.store.ReportArchiveResult(store.TaskCheckpoints, err)
		return err
	})
}

// runFileChecks finds missing and truncated files. The store then fails until it is recovered, which starts their repair.
// It also frees the buffers of finished stores.
func (n *Node) runFileChecks(ctx context.Context) {
	n.runMaintenance(ctx, "the store of a closed epoch has failed: the node tries again each second", func(part *history.Part) error {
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
