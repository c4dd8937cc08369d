package node

import (
	"context"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/timekeeper"
	"github.com/hillcrest-clearing/quorate/internal/transport"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// ComputeServiceState returns the state of member self, from its own health and time status.
func ComputeServiceState(health Health, isFetchingHistory bool, status *timekeeper.Status, self int) transport.ServiceState {
	verdict := status.Sources[self].Verdict
	switch {
	case !health.HasStorage:
		return transport.StateStorageUnavailable
	case verdict.IsFaulty() || status.HasBadCounter || (status.SourceError != nil && verdict != clock.VerdictAgrees):
		return transport.StateSourceFailed
	case !health.CaughtUp:
		return transport.StateCatchingUp
	case !health.HasQuorum:
		return transport.StateNoQuorum
	case !health.HasTime:
		return transport.StateTimeUnavailable
	case isFetchingHistory:
		return transport.StateFetchingHistory
	default:
		return transport.StateServing
	}
}

func (n *Node) isFetchingHistory() bool {
	return n.settings.FetchesHistory && n.history.HasUnfetchedBulletins()
}

// reportServiceState keeps the peers informed of this member's state, for their fault margins.
func (n *Node) reportServiceState(ctx context.Context) {
	const minSamplePeriod, samplePeriodPerMember = 250 * time.Millisecond, time.Millisecond
	samplePeriod, hasStarted := max(minSamplePeriod, time.Duration(n.roster.GetMemberCount())*samplePeriodPerMember), false
	for wait.ForDuration(ctx, samplePeriod) {
		health, status := n.GetHealth(), n.timekeeper.GetStatus()
		// Each change costs a large group n² heartbeats, which would prolong a lapse of time during its start.
		hasStarted = hasStarted || health.CanPublish || !n.roster.IsLargeGroup()
		health.CaughtUp = health.CaughtUp && hasStarted
		n.network.SetServiceState(ComputeServiceState(health, n.isFetchingHistory(), &status, n.self))
	}
}
