package follower

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/chainproof"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/linkorder"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

const maintenanceInterval, backgroundFetchTimeout = time.Second, 30 * time.Second

// runMaintenance logs an error when it differs from the previous one.
func (f *Follower) runMaintenance(ctx context.Context) {
	for step, lastMessage := 0, ""; wait.ForDuration(ctx, maintenanceInterval); step++ {
		var err error
		parts := f.history.ListParts()
		for _, part := range parts {
			err = errors.Join(err, f.maintainStore(ctx, part))
		}
		parts[step%len(parts)].Store.ScrubLinks(maintenanceInterval / 100)
		if err == nil {
			lastMessage = ""
		} else if ctx.Err() == nil && err.Error() != lastMessage {
			lastMessage = err.Error()
			f.logger.Warn("cannot repair or archive the history: the follower tries again each second", "error", err)
		}
	}
}

// runCheckpointCopies asks for the next checkpoint twice in each period.
func (f *Follower) runCheckpointCopies(ctx context.Context) {
	copier := checkpointCopier{follower: f}
	for wait.ForCondition(ctx, maintenanceInterval, f.freshness.isLive) {
		copier.copyCheckpoints(ctx)
		wait.ForDuration(ctx, checkpoint.Period/2)
	}
}

// maintainStore repairs damage, fetches the links that a start has skipped, and moves closed periods to archive_dir.
func (f *Follower) maintainStore(ctx context.Context, part *history.Part) error {
	fetch := func(_ context.Context, heights []uint64) ([]evidence.Delivery, error) {
		return f.fetchEarlierLinks(part, heights)
	}
	if err := part.Store.CheckFiles(); err != nil {
		if current := f.session.Load(); current != nil {
			current.end(wrapStorageError(err)) // The next session recovers the store.
		}
		return err
	}
	if part.Store.IsFinished() {
		part.Store.ReleaseBuffers()
	}
	now, notLive := f.GetCompleteThrough(ctx) // No period ends at time 0.
	err := errors.Join(repairLinks(ctx, part, fetch), part.Store.ArchivePeriods(ctx, now, fetch))
	if err == nil && notLive == nil && !part.IsClosed() {
		err = part.Store.EndCatchUp()
	}
	for isComplete := notLive != nil; !isComplete && err == nil; {
		isComplete, err = part.Store.FetchOlderLinks(ctx, fetch)
		err = errors.Join(err, ctx.Err())
	}
	return err
}

// fetchEarlierLinks ends the session unless its upstream supplies the link above one of heights.
func (f *Follower) fetchEarlierLinks(part *history.Part, heights []uint64) ([]evidence.Delivery, error) {
	current := f.session.Load()
	if current == nil {
		return nil, nodeerror.ErrCatchingUp
	}
	timeout, cancel := context.WithTimeout(current.ctx, backgroundFetchTimeout)
	defer cancel()
	links, err := current.FetchLinks(timeout, part.File.Roster, heights)
	isNext := func(link evidence.Delivery) bool { return link.Ready.Height-1 == heights[link.Ready.Sender] }
	if err == nil && !slices.ContainsFunc(links, isNext) {
		links, err = nil, errors.New("the upstream has supplied other links than the requested ones")
	}
	if err != nil && !errors.Is(err, chainproof.ErrTraceUnfinished) {
		current.end(err) // Another upstream may have them.
	}
	return links, err
}

func repairLinks(ctx context.Context, part *history.Part, fetch store.FetchFunc) error {
	for damage := part.Store.GetDamage(); len(damage) > 0; damage = part.Store.GetDamage() {
		heights := slices.Repeat([]uint64{linkorder.SkipSender}, part.File.Roster.GetMemberCount())
		for _, link := range damage {
			heights[link.Sender] = link.Height - 1
		}
		links, err := fetch(ctx, heights)
		if err == nil {
			err = part.Store.Repair(links)
		}
		if err != nil || slices.Equal(damage, part.Store.GetDamage()) {
			return err
		}
	}
	return nil
}
