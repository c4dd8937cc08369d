package follower

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/chainproof"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/linkorder"
	"github.com/hillcrest-clearing/quorate/internal/maintenance"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

const backgroundFetchTimeout = 30 * time.Second

// runMaintenance returns once ctx has ended. Retention has its own goroutine, since the other steps can wait for the space that it frees.
func (f *Follower) runMaintenance(ctx context.Context) {
	runner := maintenance.Runner{Logger: f.logger, ListParts: f.history.ListParts}
	var tasks sync.WaitGroup
	tasks.Go(func() {
		runner.RunRetention(ctx, maintenance.Retention{
			Settings: f.settings, GetEarliestTime: f.getAttestedTime, GetCheckpointStore: f.checkpoints.Load, PrepareFetch: f.newFetchFunc,
		})
	})
	tasks.Go(func() { f.runCheckpointCopies(ctx) })
	tasks.Go(func() { f.runScrubs(ctx) })
	runner.RunSteps(ctx, "cannot repair the history: the follower tries again each second", func(part *history.Part) error {
		return f.maintainStore(ctx, part)
	})
	tasks.Wait()
}

func (f *Follower) runScrubs(ctx context.Context) {
	for step := 0; wait.ForDuration(ctx, maintenance.Interval); step++ {
		parts := f.history.ListParts()
		parts[step%len(parts)].Store.ScrubLinks(maintenance.Interval / 100)
	}
}

// getAttestedTime returns the Earliest of the last attestation of any epoch, or 0. It stays a lower bound of the true time.
func (f *Follower) getAttestedTime() evidence.Time { return evidence.Time(f.attestedTime.Load()) }

func (f *Follower) newFetchFunc(part *history.Part) store.FetchFunc {
	return func(_ context.Context, heights []uint64) ([]evidence.Delivery, error) {
		return f.fetchEarlierLinks(part, heights)
	}
}

// runCheckpointCopies asks for the next checkpoint twice in each period.
func (f *Follower) runCheckpointCopies(ctx context.Context) {
	copier := checkpointCopier{follower: f}
	for wait.ForCondition(ctx, maintenance.Interval, f.freshness.isLive) {
		copier.copyCheckpoints(ctx)
		if !wait.ForDuration(ctx, checkpoint.Period/2) {
			return
		}
	}
}

// maintainStore repairs damage, and fetches the links that a start has skipped.
func (f *Follower) maintainStore(ctx context.Context, part *history.Part) error {
	if err := part.Store.CheckFiles(); err != nil {
		if current := f.session.Load(); current != nil && !f.hasStorageFailed.Load() {
			current.end(wrapStorageError(err)) // The next session recovers the store.
		}
		return err
	}
	if part.Store.IsFinished() {
		part.Store.ReleaseBuffers()
	}
	fetch := f.newFetchFunc(part)
	_, notLive := f.GetCompleteThrough(ctx)
	err := repairLinks(ctx, part, fetch)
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
