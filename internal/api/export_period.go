package api

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/node"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
)

// Unless a request demands the proof, an export grows by at most 1/maxWideningDivisor to reach its checkpoints.
const maxWideningDivisor = 100

// epochCheckpoint is a checkpoint of part's epoch, or none.
type epochCheckpoint struct {
	*evidence.Checkpoint
	part *history.Part
}

// getLastSequence returns the last sequence of sender that c covers.
func (c epochCheckpoint) getLastSequence(sender int) uint64 {
	if c.Checkpoint == nil {
		return 0
	} else if member := c.part.FindMember(sender); member >= 0 {
		return c.Lengths[member].LastSequence
	}
	return c.part.GetStartSequence(sender)
}

// exportPeriod is an evidence.CheckpointPeriod whose start may be of an earlier epoch.
type exportPeriod struct {
	start, end epochCheckpoint
}

// selectCheckpoints returns those of p, which may be nil, that the manifest of part carries.
func (p *exportPeriod) selectCheckpoints(part *history.Part) *evidence.CheckpointPeriod {
	switch {
	case p == nil || part != p.start.part && part != p.end.part:
		return nil
	case part != p.end.part:
		return &evidence.CheckpointPeriod{End: p.start.Checkpoint}
	case part != p.start.part:
		return &evidence.CheckpointPeriod{End: p.end.Checkpoint}
	}
	return &evidence.CheckpointPeriod{Start: p.start.Checkpoint, End: p.end.Checkpoint}
}

func (p *exportPlan) findCheckpoint(ctx context.Context, search checkpoint.Search) epochCheckpoint {
	timeslice.GetTask(ctx).ReleaseSlice()
	found, part := p.backend.FindCheckpoint(ctx, search)
	return epochCheckpoint{Checkpoint: found, part: part}
}

// findPeriod returns the checkpoints that enclose the time range, if any, or reach the present. If the group
// cannot sign one now, it returns the error, with a period that ends at the last stored checkpoint, or nil.
func (p *exportPlan) findPeriod(ctx context.Context, allowsStale bool) (period *exportPeriod, err error) {
	period = &exportPeriod{}
	// A prompt release follows the interval by at most a block lifetime, and a checkpoint proves releases up to one before it.
	timeRange, margin := p.common.TimeRange, 2*p.backend.GetRoster().Limits.BlockLifetime
	if timeRange != nil && timeRange.Latest < evidence.Time(math.MaxInt64).Add(-margin) {
		period.end = p.findCheckpoint(ctx, checkpoint.Search{Limit: timeRange.Latest.Add(margin), IsForward: true})
	}
	if period.end.Checkpoint == nil && !allowsStale {
		timeslice.GetTask(ctx).ReleaseSlice()
		ctx, cancel := context.WithTimeout(ctx, defaultWaitTimeout)
		defer cancel()
		period.end.part = p.parts[len(p.parts)-1]
		period.end.Checkpoint, err = p.backend.CollectCheckpoint(ctx)
		if end := period.end; end.Checkpoint != nil {
			if err = end.part.File.CheckCheckpointBounds(end.part.File.Roster, end.Checkpoint); err != nil {
				period.end.Checkpoint = nil
			}
		}
	}
	if period.end.Checkpoint == nil {
		if period.end = p.findCheckpoint(ctx, checkpoint.Search{Limit: math.MaxInt64}); period.end.Checkpoint == nil {
			return nil, err
		}
	}
	if timeRange != nil {
		period.start = p.findCheckpoint(ctx, checkpoint.Search{Limit: min(timeRange.Earliest, period.end.Earliest)})
	}
	return period, err
}

func newCheckpointProblem(cause error) error {
	code := client.CodeCatchingUp
	if errors.Is(cause, node.ErrNoQuorum) {
		code = client.CodeNoQuorum
	}
	return newProblem(code, "prove_complete needs a checkpoint, and no quorum has signed one (%v): retry later, or ask another node", cause)
}

// attachPeriod widens the ranges of the selected senders to period, and makes the export carry it. It changes nothing
// if the history lacks a part of the period, or if isRequired is false and the export would grow too much.
// It returns an error if a bulletin of period is lost.
func (p *exportPlan) attachPeriod(period *exportPeriod, senders []bool, lastSequences []uint64, isRequired bool) error {
	widened := slices.Clone(p.ranges)
	for sender := range widened {
		if first, last := period.start.getLastSequence(sender)+1, period.end.getLastSequence(sender); senders[sender] && first <= last {
			if last > lastSequences[sender] {
				return nil
			}
			widened[sender].Include(first)
			widened[sender].Include(last)
		}
	}
	if err := p.checkLoss(widened); err != nil {
		return err
	}
	if count := countBulletins(p.ranges); isRequired || countBulletins(widened)-count <= count/maxWideningDivisor {
		p.ranges, p.period = widened, period
	}
	return nil
}
