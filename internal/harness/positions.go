package harness

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/harness/scenario"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// assignPositions orders the members for the selection of targets: the relay, its known successors, and the others.
// Across machines, the reference picks one answer for all.
func (r *runner) assignPositions(ctx context.Context) error {
	relays, err := r.findRelays(ctx)
	if r.remoteClock != nil {
		relays, err = agreeOnRelays(ctx, r.referenceAddress, relays)
	}
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(broadcast.RankRelays(r.rosterFile.Roster), func(member int) bool { return slices.Contains(relays, member) })
	r.initialRelays, r.positions = relays, slices.Concat(relays, others)
	r.state = scenario.NewState(r.positions)
	if r.remoteClock != nil {
		r.planSenders()
		r.assignDecoding()
	}
	return nil
}

// findRelays returns the relay that the first member without a fault follows, and its known successors.
func (r *runner) findRelays(ctx context.Context) (relays []int, err error) {
	isCandidate := func(m *member) bool { return m != nil && !r.checkImpaired(m.index) }
	ctx, cancel := context.WithTimeout(ctx, r.plan.Timeout.Duration)
	defer cancel()
	wait.ForCondition(ctx, pollInterval, func() bool {
		return !slices.ContainsFunc(r.members, isCandidate) || slices.ContainsFunc(r.members, func(m *member) bool {
			if isCandidate(m) {
				relays = m.observer.ProbeStatus(ctx)
			}
			return len(relays) > 0
		})
	})
	if len(relays) == 0 {
		return nil, errors.New("no member's status names the current relay")
	}
	return relays, nil
}

// selectRelays returns the relays for an event with Relay. Across machines that event is at the start of the load and
// takes the agreed relays, so the run is no result if the group has left them since.
func (r *runner) selectRelays(ctx context.Context) ([]int, error) {
	relays, err := r.findRelays(ctx)
	if r.remoteClock == nil {
		return relays, err
	}
	if err == nil && !slices.Contains(r.initialRelays, relays[0]) {
		gap := history.Anomaly{
			Member: relays[0], At: r.clock.GetNow().End,
			Description: fmt.Sprintf("is the first relay of the load, but the faults went to the members %v", r.initialRelays),
		}
		r.recorder.Record(func(h *history.History) { h.CoverageGaps = append(h.CoverageGaps, gap) })
	}
	return r.initialRelays, nil
}
