package harness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// rosterChanges is the state of the action change_roster.
type rosterChanges struct {
	// tasks has the wait for the last change. Later events do not wait for it, so their faults can hit the closing.
	tasks errgroup.Group
	// adopted is nil in epoch 1. It belongs to tasks while they run.
	adopted *evidence.RosterFile
	// minQuorumSize is the smallest quorum of any roster that can be in force.
	minQuorumSize int
}

// refreshRoster reads the roster of a group that has recovered, since a restore of the group changes the epoch too.
// The members with new keys return to the shared roster_file, which is the current one.
func (r *runner) refreshRoster(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.plan.Timeout.Duration)
	defer cancel()
	for _, m := range r.listServingMembers() {
		if !wait.ForCondition(ctx, pollInterval, func() bool {
			r.rosters.adopted = m.observer.ReadRoster(ctx)
			return r.rosters.adopted != nil
		}) {
			return fmt.Errorf("%s served no roster within timeout %s", localcluster.FormatMemberName(m.index), r.plan.Timeout)
		}
		r.rosters.minQuorumSize = computeQuorumSize(r.rosters.adopted.Roster)
		if index := slices.Index(m.keyArguments, "--roster-file"); index >= 0 {
			m.keyArguments = m.keyArguments[:index]
		}
	}
	return nil
}

// changeRoster returns once a member has sealed the epoch in favor of a successor that changes targets.
func (r *runner) changeRoster(ctx context.Context, event *scenario.Event, targets []int) error {
	if err := r.rosters.tasks.Wait(); err != nil {
		return err
	}
	// A target's process keeps its old key unless it is honest and runs.
	retired := map[*member]any{}
	for _, target := range targets {
		m, isFaulty := r.members[target], r.state.GetFaults(target).Has(scenario.Kill, scenario.Byzantine)
		if running := m.process.Load(); event.Change == scenario.RemoveMember && !isFaulty {
			return fmt.Errorf("%s is honest and runs, expected a member that is Byzantine or down", localcluster.FormatMemberName(target))
		} else if running != nil && m.isByzantine.Load() {
			retired[m] = running
		}
	}
	successors, err := r.signSuccessors(cmp.Or(r.rosters.adopted, r.rosterFile), event, targets)
	if err != nil {
		return err
	}
	change := history.RosterChange{
		Span: timeline.Span{Start: r.clock.GetNow().Start}, Epoch: successors[0].Roster.Epoch, MemberCount: len(successors[0].Addresses),
	}
	r.rosters.minQuorumSize = min(r.rosters.minQuorumSize, computeQuorumSize(successors[0].Roster))
	var requests errgroup.Group
	for index, successor := range successors {
		requests.Go(func() error { return r.applySuccessor(ctx, successor, index) })
	}
	if err := requests.Wait(); err != nil {
		return err
	}
	r.rosters.tasks.Go(func() error {
		ctx, cancel := context.WithTimeout(ctx, r.plan.Timeout.Duration)
		defer cancel()
		if err := r.waitForAdoption(ctx, change.Epoch); err != nil {
			return err
		}
		for m, running := range retired {
			if m.process.Load() == running {
				m.setCondition(history.KeyRetired, true)
			}
		}
		r.waitForEpoch(ctx, change)
		return nil
	})
	return nil
}

// listServingMembers returns the members that are not impaired.
func (r *runner) listServingMembers() []*member {
	return slices.DeleteFunc(slices.Clone(r.members), func(m *member) bool { return r.checkImpaired(m.index) })
}

// applySuccessor repeats its request, to the serving member at position, until the closing has started.
func (r *runner) applySuccessor(ctx context.Context, successor *evidence.RosterFile, position int) (err error) {
	ctx, cancel := context.WithTimeout(ctx, r.plan.Timeout.Duration)
	defer cancel()
	var exchange history.Exchange
	isSealed := wait.ForCondition(ctx, pollInterval, func() bool {
		if serving := r.listServingMembers(); len(serving) > 0 {
			exchange, err = serving[position%len(serving)].observer.ApplyRoster(ctx, successor)
		}
		return err != nil || slices.Contains([]int{http.StatusOK, http.StatusConflict, http.StatusGatewayTimeout}, exchange.StatusCode)
	})
	if !isSealed {
		return fmt.Errorf("no member took the successor within timeout %s: the last answer was %d %s",
			r.plan.Timeout, exchange.StatusCode, exchange.ProblemCode)
	}
	return err
}

// waitForAdoption waits until a serving member is in epoch, and then updates the members' roster_file as their operators would.
func (r *runner) waitForAdoption(ctx context.Context, epoch uint64) error {
	var adopted *evidence.RosterFile
	if !wait.ForCondition(ctx, pollInterval, func() bool {
		if serving := r.listServingMembers(); len(serving) > 0 {
			if current, _ := serving[0].observer.ReadEpoch(ctx); current == epoch {
				adopted = serving[0].observer.ReadRoster(ctx)
			}
		}
		return adopted != nil
	}) {
		return fmt.Errorf("the group did not adopt epoch %d within timeout %s", epoch, r.plan.Timeout)
	}
	r.rosters.adopted = adopted
	text, err := adopted.Encode()
	return errors.Join(err, textfile.Replace(localcluster.GetRosterPath(r.Directory), text))
}

// waitForEpoch records change once every member that is not impaired is ready in its epoch.
func (r *runner) waitForEpoch(ctx context.Context, change history.RosterChange) {
	r.forEachMember(func(m *member) {
		if !wait.ForCondition(ctx, r.getPollInterval(), func() bool {
			return r.checkImpaired(m.index) || m.observer.IsReady(ctx) && m.hasAdoptedRoster(ctx) && m.observer.IsReady(ctx)
		}) {
			r.session.RecordAnomaly(m.index, "was not ready with the roster of epoch %d within timeout %s", change.Epoch, r.plan.Timeout)
		}
	})
	change.Span.End = r.clock.GetNow().End
	r.Logger.Info("the members are ready", "epoch", change.Epoch, "after", change.Span.GetLength().Round(time.Millisecond))
	r.recorder.Record(func(h *history.History) { h.RosterChanges = append(h.RosterChanges, change) })
}

func (m *member) hasAdoptedRoster(ctx context.Context) bool {
	_, digest := m.observer.ReadEpoch(ctx)
	return digest == m.runner.rosters.adopted.Roster.GetDigest()
}

// checkAdoptedRosters requires that every honest member ends with the same roster.
func (r *runner) checkAdoptedRosters(ctx context.Context) {
	if r.rosters.adopted != nil && !r.restores.isPending {
		r.runFinalStep(ctx, "adopt the group's roster", func(ctx context.Context, m *member) bool { return m.hasAdoptedRoster(ctx) })
	}
}

// computeQuorumSize does not call the product's function, whose defects the checker must find.
func computeQuorumSize(roster *evidence.Roster) int {
	return history.Setup{MemberCount: len(roster.Members)}.GetQuorumSize()
}
