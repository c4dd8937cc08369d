package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
	"github.com/hillcrest-clearing/quorate/internal/wait"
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

// requireEnclosure fails if p ends before the end of selected or, if the request has none, before its start. selected may be nil.
func (p *exportPeriod) requireEnclosure(selected *evidence.Interval, hasEnd bool) error {
	selected = cmp.Or(selected, &allTime)
	name, bound := "from_time", selected.Earliest
	if hasEnd {
		name, bound = "to_time", selected.Latest
	}
	if bound <= p.end.Earliest {
		return nil
	}
	return newInvalidRequest("parameter %s is %s, expected at most the present, %s: prove_complete applies only to past times",
		name, bound, p.end.Earliest)
}

func (p *exportPlan) getTime() (now evidence.Interval, hasTime bool) {
	if p.member == nil {
		return now, false
	}
	return p.member.GetTimekeeper().GetInterval()
}

// waitForCurrentSecond waits for the end of the time range if that is within a second: to_time without a fraction names a whole one.
func (p *exportPlan) waitForCurrentSecond(ctx context.Context) {
	now, hasTime := p.getTime()
	if end := cmp.Or(p.common.TimeRange, &allTime).Latest; hasTime && now.Latest < end && end <= now.Latest.Add(time.Second) {
		timeslice.GetTask(ctx).ReleaseSlice()
		wait.ForDuration(ctx, time.Duration(end-now.Earliest))
	}
}

func (p *exportPlan) findCheckpoint(ctx context.Context, search checkpoint.Search) epochCheckpoint {
	timeslice.GetTask(ctx).ReleaseSlice()
	found, part := p.source.FindCheckpoint(ctx, search)
	return epochCheckpoint{Checkpoint: found, part: part}
}

// isRefuted reports whether end omits a link that a quorum had confirmed before its Earliest. A quorum then signed it
// while more than f sources were ahead, or its keys have leaked. Unlike the comparison with trusted time, this check holds later too.
// A checkpoint with a lost head counts as refuted, since the export would have to hold that link.
func (p *exportPlan) isRefuted(ctx context.Context, end epochCheckpoint) (bool, error) {
	for _, loss := range p.parts[len(p.parts)-1].File.ListLosses(end.part.File.Roster.Epoch) {
		member, _ := end.part.File.Roster.FindMember(loss.Sender)
		if height := end.Lengths[member].Height; loss.After.Height < height && height <= loss.LastHeight {
			return true, nil
		}
	}
	for _, part := range p.parts[min(int(end.part.File.Roster.Epoch-1), len(p.parts)):] {
		roster := part.File.Roster
		lengths := make([]evidence.ChainLength, roster.GetMemberCount())
		if roster.Epoch == end.part.File.Roster.Epoch { // Heights start at 0 in each epoch.
			copy(lengths, end.Lengths)
		}
		for member := range lengths {
			sender := part.GetSender(member)
			lengths[member].LastSequence = max(end.getLastSequence(sender), part.GetStartSequence(sender))
		}
		isEarlier := func(delivery evidence.Delivery) bool {
			return checkpoint.IsConfirmedBefore(roster, delivery, end.Earliest)
		}
		if isFound, err := part.Store.HasUncoveredLink(ctx, lengths, end.Earliest, isEarlier); err != nil {
			return false, toStorageProblem(fmt.Errorf("prove_complete needs the bulletins after the end checkpoint, to check it: %w", err))
		} else if isFound {
			return true, nil
		}
	}
	return false, nil
}

// findEnd is findCheckpoint among those that the history does not refute.
func (p *exportPlan) findEnd(ctx context.Context, search checkpoint.Search) (epochCheckpoint, error) {
	for {
		end := p.findCheckpoint(ctx, search)
		if end.Checkpoint == nil {
			return end, nil
		}
		if isRefuted, err := p.isRefuted(ctx, end); err != nil || !isRefuted {
			return end, err
		}
		if search.Limit = end.Latest - 1; search.IsForward {
			search.Limit = end.Earliest + 1
		}
	}
}

// coversLaterBulletin reports whether start covers a bulletin that was stamped after its Latest. It is then of a history that a
// restore of the group has lost, whose sequences were reused. A stamp after the present is wrong itself, and refutes nothing.
// A bulletin that this node's start has skipped counts as later if it may be.
func (p *exportPlan) coversLaterBulletin(ctx context.Context, start epochCheckpoint) (bool, error) {
	now, hasTime := p.getTime()
	for member, length := range start.Lengths {
		stamp, err := start.part.Store.FindInterval(ctx, member, length.LastSequence)
		switch {
		case errors.Is(err, store.ErrNotFound): // The bulletin is of an earlier epoch.
		case errors.Is(err, store.ErrNotFetched), errors.Is(err, store.ErrNotStored):
			// The bound of the skipped intervals is MaxStampWidth after a time by which all were stamped.
			if start.Latest.Add(start.part.File.Roster.Limits.MaxStampWidth) < start.part.Store.GetSkippedLatest() {
				return true, nil
			}
		case err != nil:
			return false, toStorageProblem(fmt.Errorf("prove_complete needs the start checkpoint's last bulletins, to check it: %w", err))
		case stamp.Earliest > start.Latest && (!hasTime || stamp.Earliest <= now.Latest):
			return true, nil
		}
	}
	return false, nil
}

// findStart returns the last checkpoint with which a period starts by limit, among those that the history does not refute.
// None starts before the previous closing's expiry.
func (p *exportPlan) findStart(ctx context.Context, limit evidence.Time) (epochCheckpoint, error) {
	for search := (checkpoint.Search{Limit: limit}); ; {
		start := p.findCheckpoint(ctx, search)
		if start.Checkpoint == nil {
			return start, nil
		} else if closing := start.part.File.PreviousClosing; closing == nil || closing.Certificate.Expiry <= limit {
			if isRefuted, err := p.coversLaterBulletin(ctx, start); err != nil || !isRefuted {
				return start, err
			}
		}
		search.Limit = start.Latest - 1
	}
}

// collectEnd returns a checkpoint of the present.
func (p *exportPlan) collectEnd(ctx context.Context) (epochCheckpoint, error) {
	timeslice.GetTask(ctx).ReleaseSlice()
	waitContext, cancel := context.WithTimeout(ctx, defaultWaitTimeout)
	defer cancel()
	signed, err := p.source.CollectCheckpoint(waitContext)
	end := epochCheckpoint{Checkpoint: signed, part: p.parts[len(p.parts)-1]}
	if err == nil && p.source.GetRoster().Epoch != end.part.File.Roster.Epoch {
		err = nodeerror.ErrCatchingUp
	} else if err == nil {
		err = end.part.File.CheckCheckpointBounds(end.part.File.Roster, signed)
	}
	if err != nil {
		return epochCheckpoint{}, newCheckpointProblem(err)
	}
	if isRefuted, err := p.isRefuted(ctx, end); err != nil {
		return epochCheckpoint{}, err
	} else if isRefuted {
		return epochCheckpoint{}, newCheckpointProblem(fmt.Errorf("the one at %s omits an earlier link", signed.Earliest))
	}
	return end, nil
}

// waitForMargin waits until margin after the time range, if the request demands the proof and now lies between those two times.
// It reports whether it has waited. An earlier end would not prove that the export has every bulletin that met a cutoff.
func (p *exportPlan) waitForMargin(ctx context.Context, now evidence.Time, margin time.Duration) bool {
	end := cmp.Or(p.common.TimeRange, &allTime).Latest
	if !p.mustProve || now < end || now.Add(-margin) >= end {
		return false
	}
	timeslice.GetTask(ctx).ReleaseSlice()
	return wait.ForDuration(ctx, time.Duration(end.Add(margin)-now))
}

// findPeriod returns the checkpoints that enclose the time range, if any, or reach the present. If the group
// cannot sign one now, it returns the problem, with a period that ends at the last stored checkpoint, or nil.
func (p *exportPlan) findPeriod(ctx context.Context, allowsStale bool) (period *exportPeriod, err error) {
	period = &exportPeriod{}
	// A prompt release follows the interval by at most a block lifetime, and a checkpoint proves releases up to one before it.
	timeRange, margin := p.common.TimeRange, 2*p.source.GetRoster().Limits.BlockLifetime
	if timeRange != nil && timeRange.Latest < evidence.Time(math.MaxInt64).Add(-margin) {
		if period.end, err = p.findEnd(ctx, checkpoint.Search{Limit: timeRange.Latest.Add(margin), IsForward: true}); err != nil {
			return nil, err
		}
	}
	if period.end.Checkpoint == nil && !allowsStale {
		if period.end, err = p.collectEnd(ctx); err == nil && p.waitForMargin(ctx, period.end.Earliest, margin) {
			period.end, err = p.collectEnd(ctx)
		}
	}
	if period.end.Checkpoint == nil {
		last, searchErr := p.findEnd(ctx, checkpoint.Search{Limit: math.MaxInt64})
		if searchErr != nil || last.Checkpoint == nil {
			return nil, cmp.Or(err, searchErr)
		}
		period.end = last
	}
	if timeRange != nil {
		var searchErr error
		if period.start, searchErr = p.findStart(ctx, min(timeRange.Earliest, period.end.Earliest)); searchErr != nil {
			return nil, searchErr
		}
	}
	return period, err
}

func newCheckpointProblem(cause error) error {
	code := client.CodeCatchingUp
	if errors.Is(cause, nodeerror.ErrNoQuorum) {
		code = client.CodeNoQuorum
	}
	return newProblem(code, "prove_complete needs a checkpoint, and no quorum has signed one (%v): retry later, or ask another node", cause)
}

// attachPeriod widens the ranges of the selected senders to period, and makes the export carry it. It changes nothing
// if the history lacks a part of the period, or if isRequired is false and the export would grow too much.
// It changes nothing either, and returns an error, if period has an undeclared gap or checkParts fails for the widened ranges.
func (p *exportPlan) attachPeriod(
	ctx context.Context, period *exportPeriod, senders []bool, lastSequences []uint64, isRequired bool,
) error {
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
	widenedPlan := *p
	widenedPlan.ranges, widenedPlan.period = widened, period
	for _, gap := range p.listGapsIn(widened) {
		if gap.IsUndeclared {
			return gap
		}
	}
	count, addsGap := p.countBulletins(), len(p.listGapsIn(widened)) > len(p.listGapsIn(p.ranges))
	if !isRequired && (addsGap || widenedPlan.countBulletins()-count > count/maxWideningDivisor) {
		return nil
	}
	if err := widenedPlan.checkParts(ctx); err != nil {
		return err
	}
	*p = widenedPlan
	return nil
}
