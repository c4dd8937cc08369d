package node

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// RestoreWaits is what keeps a restore from ending, apart from absent members. Each wait prevents a loss or a fork.
type RestoreWaits struct {
	// SkippedNames is restore_without, which may name removed members.
	SkippedNames []string
	// FormerHolders are the names of the removed members that may have links that all members lack.
	FormerHolders []string
	// Blockers are the members that withhold their part of a recovery, or links that they may have.
	Blockers []int
	// LaterRecoveryPeers are the members that have adopted a later recovery without this node's epoch, if they are too few.
	LaterRecoveryPeers []int
	// MayAwaitOtherRelease is true if the recovery gives up state on which earlier releases insist.
	MayAwaitOtherRelease bool
	// EarliestRecovery is 0, or the time before which a recovery could issue a sequence twice.
	EarliestRecovery evidence.Time
}

func (n *Node) getRestoreWaits() (waits RestoreWaits) {
	if recovery := n.closer.recoveryWaits.Load(); recovery != nil {
		waits = *recovery
	}
	waits.Blockers = slices.Concat(waits.Blockers, n.repairs.ListBlockers(), n.closer.lossBounds.listFailedHolders())
	waits.Blockers, waits.SkippedNames = slices.Compact(slices.Sorted(slices.Values(waits.Blockers))), n.settings.RestoreWithout
	for peer := range n.successors.hasLaterRecovery {
		if n.successors.hasLaterRecovery[peer].Load() && !n.network.IsReachable(peer) {
			waits.LaterRecoveryPeers = append(waits.LaterRecoveryPeers, peer)
		}
	}
	return waits
}
