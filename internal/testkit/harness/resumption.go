package harness

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// errNotResumed ends the events of a run, since further faults could exceed the fault bound.
var errNotResumed = errors.New("a member did not resume its service")

// waitForRecovery returns once every member without a fault serves all requests, and no longer counts against the fault bound.
func (r *runner) waitForRecovery(ctx context.Context) error {
	if err := r.rosters.tasks.Wait(); err != nil {
		return err
	}
	serviceCtx, cancel := context.WithTimeout(ctx, r.plan.Timeout.Duration)
	defer cancel()
	if err := r.resolveUnprovenBackups(serviceCtx); err != nil {
		return err
	}
	var hasFailed atomic.Bool
	r.forEachMember(func(m *member) {
		if !m.isFaultFree() {
			return
		}
		if step := m.waitForService(serviceCtx); step != "" {
			hasFailed.Store(true)
			stall := history.Anomaly{
				Member: m.index, At: r.clock.GetNow().End,
				Description: "did not " + step + " within timeout " + r.plan.Timeout.String() + ": " + m.observer.DescribeProblems(ctx),
			}
			r.recorder.Record(func(h *history.History) { h.Stalls = append(h.Stalls, stall) })
		}
	})
	if hasFailed.Load() {
		return errNotResumed
	}
	r.restores.isPending, r.restores.arguments = false, nil
	return r.refreshRoster(ctx)
}

func (m *member) isFaultFree() bool {
	return len(m.runner.state.GetFaults(m.index)) == 0 && !m.runner.state.IsByzantine(m.index)
}

// waitForService returns the description of the step that did not succeed before ctx ended, or "".
func (m *member) waitForService(ctx context.Context) (failedStep string) {
	r := m.runner
	for _, step := range []struct {
		description string
		isDone      func(context.Context) bool
	}{
		{"become ready and catch up", func(context.Context) bool { return !r.checkImpaired(m.index) }},
		{"fetch its history", m.observer.HasHistory},
		{"serve fresh time", func(ctx context.Context) bool { return m.observer.ProbeTime(ctx, true).IsSuccess() }},
		{"give time in time_file", m.newTimeFileCondition()},
		{"publish", m.observer.PublishProbe},
		{"serve a 404, a search and an export", m.observer.HasCompleteAnswers},
		{"count its own time source again", m.observer.HasCorrectSource},
	} {
		if !wait.ForCondition(ctx, r.getPollInterval(), func() bool { return step.isDone(ctx) }) {
			return step.description
		}
	}
	m.setCondition(history.DiskDamaged, false) // The export has read every record.
	// A repaired clock counts as faulty for max_round_age and two polls.
	_ = timeline.SleepUntil(ctx, r.clock, m.clockRepairedAt+r.setup.MaxRoundAge*3/2) // the next event reports the end of ctx
	return ""
}

// isOver reports whether the load has ended by instant, in scenario time, and no fault awaits its repair.
func (r *runner) isOver(instant time.Duration) bool {
	return instant >= r.plan.Duration.Duration &&
		!slices.ContainsFunc(r.members, func(m *member) bool { return len(r.state.GetFaults(m.index)) > 0 })
}
