package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/timekeeper"
	"github.com/hillcrest-clearing/quorate/internal/transport"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// StorageState is what keeps a member with a writable disk from counting for the fault margin.
type StorageState struct {
	// StalledFor is 0, or the duration of a write that is too slow for any vote to count.
	StalledFor time.Duration
	// LacksHistory is true unless the node is known to hold every delivered link. The next two fields imply it.
	LacksHistory bool
	// IsFetchingHistory is true while it fetches the bulletins that a start from a checkpoint skipped.
	IsFetchingHistory bool
	// IsHistoryUnavailable is true while it asks its peers for what it lacks, and none supplies any of it.
	IsHistoryUnavailable bool
}

// ComputeServiceState returns the state of member self, from its own health, storage state and time status.
func ComputeServiceState(health Health, storage StorageState, status *timekeeper.Status, self int) transport.ServiceState {
	verdict := status.Sources[self].Verdict
	switch {
	case !health.HasStorage || storage.StalledFor > 0:
		return transport.StateStorageUnavailable
	case verdict.IsFaulty() || status.HasBadCounter || (status.SourceError != nil && !verdict.IsCounted()):
		return transport.StateSourceFailed
	case !health.CaughtUp:
		return transport.StateCatchingUp
	case !health.HasQuorum:
		return transport.StateNoQuorum
	case !health.HasTime:
		return transport.StateTimeUnavailable
	case storage.IsHistoryUnavailable:
		return transport.StateHistoryUnavailable
	case storage.IsFetchingHistory:
		return transport.StateFetchingHistory
	case storage.LacksHistory:
		return transport.StateHistoryIncomplete
	default:
		return transport.StateServing
	}
}

func (n *Node) getStorageState() (state StorageState) {
	// The stores of a stalled disk may block.
	if delay := n.writeWatch.getDelay(n.counter.Read()); delay > n.roster.ComputeVotingTime() {
		return StorageState{StalledFor: delay}
	}
	lacksLinks := func(part *history.Part) bool { return !part.Store.HasAllLinks() }
	if !n.history.HasClosedEpochs() || slices.ContainsFunc(n.history.ListParts(), lacksLinks) {
		hasSkipped := n.history.HasUnfetchedBulletins()
		state.LacksHistory, state.IsFetchingHistory = true, hasSkipped && n.settings.FetchesHistory
		state.IsHistoryUnavailable = (!hasSkipped || n.settings.FetchesHistory) && n.historyWatch.hasStalled()
	}
	return state
}

// canRepairLinks is false while a disk of this node delays a repair, which then says nothing about what its peers have.
func (n *Node) canRepairLinks() bool {
	return !slices.ContainsFunc(n.history.ListParts(), func(part *history.Part) bool { return !part.Store.CanRepairLinks() })
}

func (n *Node) listDamage() (damage []store.Damage) {
	for _, part := range n.history.ListParts() {
		damage = append(damage, part.Store.GetDamage()...)
	}
	return damage
}

// healthFilter omits changes that all members of a large group would report together. Their n² heartbeats would cause a lapse of time.
type healthFilter struct {
	// hasStarted is true in a small group, and otherwise once the node could publish.
	hasStarted bool
	// startDelay is how long a busy host must have been able to publish before that. It is random, so the reports are spread out.
	startDelay, couldNotPublishAt time.Duration
	// maxLapse is how long after hadTimeAt a busy host still reports trusted time.
	maxLapse, hadTimeAt time.Duration
}

func (f *healthFilter) filterHealth(health Health, isHostBusy bool, now time.Duration) Health {
	if health.HasTime {
		f.hadTimeAt = now
	}
	if !health.CanPublish {
		f.couldNotPublishAt = now
	} else if !isHostBusy || now >= f.couldNotPublishAt+f.startDelay {
		f.hasStarted = true
	}
	health.CaughtUp = health.CaughtUp && f.hasStarted
	health.HasTime = health.HasTime || isHostBusy && now < f.hadTimeAt+f.maxLapse
	return health
}

// reportServiceState keeps the peers informed of this member's state, for their fault margins.
func (n *Node) reportServiceState(ctx context.Context) {
	const minSamplePeriod, samplePeriodPerMember = 250 * time.Millisecond, time.Millisecond
	// The reports of 1,000 nodes take 32 cores about 2 s, so they are spread over this many times maxRoundAge.
	const startReportRoundCount = 6
	samplePeriod := max(minSamplePeriod, time.Duration(n.roster.GetMemberCount())*samplePeriodPerMember)
	maxRoundAge := n.settings.MaxRoundAge
	filter := healthFilter{
		hasStarted: !n.roster.IsLargeGroup(), startDelay: rand.N(startReportRoundCount * maxRoundAge), maxLapse: maxRoundAge,
	}
	n.historyWatch.recordSample(nil, false, n.counter.Read())
	for dueAt := n.counter.Read() + samplePeriod; wait.ForPeriod(ctx, samplePeriod); {
		// The engine's load omits long pauses, which delay this loop instead.
		now := n.counter.Read()
		n.latency.RecordHostDelays(max(time.Duration(n.driver.processorDelay.Load()), now-dueAt), n.writeWatch.getDelay(now))
		dueAt = now + samplePeriod
		health, storage, status := n.GetHealth(), n.getStorageState(), n.timekeeper.GetStatus()
		isWaiting := storage.LacksHistory && health.HasQuorum && n.canRepairLinks()
		n.historyWatch.recordSample(n.listDamage(), isWaiting, n.counter.Read())
		health = filter.filterHealth(health, n.isHostBusy(), n.counter.Read())
		n.network.SetServiceState(ComputeServiceState(health, storage, &status, n.self))
	}
}
