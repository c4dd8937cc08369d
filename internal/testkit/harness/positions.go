package harness

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/byzantine"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// noRelay stands for the relay where no node has named one.
const noRelay = -1

var errNoRelay = errors.New("no member's status names the current relay")

// assignPositions orders the members for the selection of targets. Two roles persist, so an adversary can predict them: the relay
// comes first, and then the leader of the time rounds. The order of the others is drawn from the seed.
// Across machines, the reference picks one pair for all. It keeps positions that were set before the nodes started.
func (r *runner) assignPositions(ctx context.Context) (err error) {
	if r.positions != nil {
		return nil
	}
	relay := r.findRelay(ctx)
	leader := r.findLeader(relay)
	if r.remoteClock != nil {
		if relay, leader, err = agreeOnRoles(ctx, r.referenceAddress, relay, leader); err != nil {
			return err
		}
	}
	if relay == noRelay {
		return errNoRelay
	}
	r.Logger.Info("assigned the positions", "relay", relay, "leader", leader)
	r.setPositions(slices.Compact([]int{relay, leader}))
	return nil
}

// setPositions puts the members of known first, and the others in an order drawn from the seed.
func (r *runner) setPositions(known []int) {
	others := rand.New(rand.NewPCG(r.plan.Seed, ^uint64(1))).Perm(r.plan.Nodes)
	r.positions = slices.Concat(known, slices.DeleteFunc(others, func(member int) bool { return slices.Contains(known, member) }))
	r.state = scenario.NewState(r.positions)
	if r.remoteClock != nil {
		r.planSenders()
		r.assignDecoding()
	}
}

// findLeader returns the leader of the time rounds, or fallback if no node names it. Only a node with a control channel does.
func (r *runner) findLeader(fallback int) int {
	for _, m := range r.members {
		if m == nil {
			continue
		}
		if leader, found := byzantine.ReadLeader(m.getPath(leaderFileName)); found && leader >= 0 && leader < r.plan.Nodes {
			return leader
		}
	}
	return fallback
}

// findRelay returns the relay that the first member without a fault follows, or noRelay.
func (r *runner) findRelay(ctx context.Context) (relay int) {
	isCandidate := func(m *member) bool { return m != nil && !r.checkImpaired(m.index) }
	ctx, cancel := context.WithTimeout(ctx, r.plan.Timeout.Duration)
	defer cancel()
	found := false
	wait.ForCondition(ctx, pollInterval, func() bool {
		return !slices.ContainsFunc(r.members, isCandidate) || slices.ContainsFunc(r.members, func(m *member) bool {
			if isCandidate(m) {
				relay, found = m.observer.ProbeStatus(ctx)
			}
			return found
		})
	})
	if !found {
		return noRelay
	}
	return relay
}

// selectRelay returns the relay for an event with Relay. Across machines that event is at the start of the load and
// takes the agreed relay. The run is no result if that relay's machine finds that the group has left it since.
func (r *runner) selectRelay(ctx context.Context) (int, error) {
	if r.remoteClock != nil && r.members[r.positions[0]] == nil {
		return r.positions[0], nil
	}
	relay := r.findRelay(ctx)
	switch {
	case r.remoteClock == nil && relay == noRelay:
		return 0, errNoRelay
	case r.remoteClock == nil:
		return relay, nil
	case relay != noRelay && relay != r.positions[0]:
		gap := history.Anomaly{
			Member: relay, At: r.clock.GetNow().End,
			Description: fmt.Sprintf("is the first relay of the load, but its fault went to member %d", r.positions[0]),
		}
		r.recorder.Record(func(h *history.History) { h.CoverageGaps = append(h.CoverageGaps, gap) })
	}
	return r.positions[0], nil
}
