// Package maintenance has the background work on a history that members and followers share. None of it needs a live node.
package maintenance

import (
	"context"
	"log/slog"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/checkpointstore"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// Interval is the time between two passes over the parts.
const Interval = time.Second

// Runner repeats steps on the parts of a history.
type Runner struct {
	Logger *slog.Logger
	// ListParts returns the parts up to that of the node's epoch.
	ListParts func() []*history.Part
}

// RunSteps calls step with each part, once in each Interval. It logs an error with message if it differs from that part's previous one.
func (r Runner) RunSteps(ctx context.Context, message string, step func(*history.Part) error) {
	for lastErrors := map[uint64]string{}; wait.ForPeriod(ctx, Interval); {
		for _, part := range r.ListParts() {
			if epoch, err := part.File.Roster.Epoch, step(part); err == nil {
				delete(lastErrors, epoch)
			} else if ctx.Err() == nil && err.Error() != lastErrors[epoch] {
				lastErrors[epoch] = err.Error()
				r.Logger.Warn(message, "error", err)
			}
		}
	}
}

// Retention is what RunRetention needs of a node.
type Retention struct {
	Settings *config.Node
	// GetEarliestTime returns a lower bound of the true time, or 0. No period ends at time 0, and files are then only restored.
	GetEarliestTime    func() evidence.Time
	GetCheckpointStore func() *checkpointstore.Store
	// PrepareFetch precedes each step for a part, and returns the function that fetches its links from other nodes.
	PrepareFetch func(*history.Part) store.FetchFunc
}

// RunRetention moves closed periods and their checkpoints to archive_dir. It also runs while a store has failed, to free a full disk.
func (r Runner) RunRetention(ctx context.Context, retention Retention) {
	const timeout = 5 * time.Second
	checkpoints := &checkpointstore.Archiver{
		FS: disk.NewTimeoutFS(disk.OS, timeout, timeout), Directory: retention.Settings.ArchiveDirectory,
	}
	checkpoints.Find = func(search checkpoint.Search) (*evidence.Checkpoint, *history.Part) {
		return retention.GetCheckpointStore().FindCheckpoint(search, checkpoints.Rosters.Roster.Epoch)
	}
	if retention.Settings.OpenArchiveFS != nil {
		archiveFS := retention.Settings.OpenArchiveFS()
		archiveFS.SetSyncContext(ctx)
		checkpoints.FS = archiveFS
	}
	r.RunSteps(ctx, "archive_dir is not up to date: the node tries again each second", func(part *history.Part) error {
		now := retention.GetEarliestTime()
		err := part.Store.ArchivePeriods(ctx, now, retention.PrepareFetch(part))
		// A follower adds a part before the log of its checkpoints.
		epoch, hasLog := part.File.Roster.Epoch, retention.GetCheckpointStore().PinLogs[part.File.Roster.Epoch] != nil
		if err != nil || now == 0 || checkpoints.Directory == "" || epoch != uint64(len(r.ListParts())) || !hasLog {
			return err
		}
		checkpoints.Rosters = part.File
		err = checkpoints.CopyNextHours(now)
		part.Store.ReportArchiveResult(store.TaskCheckpoints, err)
		return err
	})
}
