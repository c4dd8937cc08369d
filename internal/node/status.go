package node

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/conflict"
	"github.com/hillcrest-clearing/quorate/internal/health"
	"github.com/hillcrest-clearing/quorate/internal/latency"
	"github.com/hillcrest-clearing/quorate/internal/staging"
)

// Health is the state that decides how the node answers requests.
type Health = health.State

// SenderStatus is the progress of one member's stream at this node.
type SenderStatus struct {
	DeliveredSequence uint64
	Incarnation       uint64
	// PendingCount and PendingBytes measure the entries that are held and not delivered.
	PendingCount int
	PendingBytes int64
	// Equivocation is nil unless the member is proven to have signed conflicting entries.
	Equivocation *evidence.Equivocation
	// EquivocationRoster is that of the epoch in which it did. nil stands for the node's roster.
	EquivocationRoster *evidence.Roster
}

// Status is a snapshot of the broadcast state.
type Status struct {
	Health
	// Relay is the index of the member that relays for the group.
	Relay int
	// Senders is indexed by member.
	Senders []SenderStatus
	// FormerSequences has, by name, the last delivered sequence of each sender that is not a member.
	FormerSequences map[string]uint64
	// DuplicateKey is true if another process recently used this member's key.
	DuplicateKey bool
	Storage      StorageState
	// WriteFailures describes each file beside the stores that the node cannot write.
	WriteFailures []string
	// Conflicts are the senders of which peers report other delivered links, by sender index of the history. The list is immutable.
	Conflicts []conflict.Conflict
	// AwaitedPeers are the members for whose backups the node waits, because more than f have lost state.
	AwaitedPeers []int
	// UnprovenHolders are the members that alone have links that retired keys can sign, while a recovery waits for the operator.
	UnprovenHolders []int
	RestoreWaits
	// IsIdle is true if the node's key or protocol is not that of AdoptedEpoch, and IsSealed if it is closing that epoch.
	IsIdle, IsSealed bool
	AdoptedEpoch     uint64
	// IsUpgrading is true if that epoch has three phases, so that the node can only close it.
	IsUpgrading bool
	// Protocol is that of AdoptedEpoch.
	Protocol uint64
	Staged   staging.State
	Latency  latency.Report
}

// GetHealth returns the current health. It takes no lock.
func (n *Node) GetHealth() Health {
	state := n.driver.state.Load()
	_, hasTime := n.timekeeper.GetInterval()
	isComparing := n.conflicts.first.isPending.Load() // First, since a conflict is confirmed before the comparison ends.
	isCurrent := !n.conflicts.mayBeForked.Load() && n.counter.Read() < time.Duration(n.driver.currentUntil.Load())
	hasConflict := n.conflicts.hasConfirmedConflict()
	isCaughtUp, isSealed := state.isRejoined && n.history.HasClosedEpochs() && !hasConflict, n.driver.isSealed.Load()
	return Health{
		CaughtUp:   isCaughtUp,
		Live:       isCaughtUp && !isSealed && state.hasQuorum && hasTime && isCurrent,
		HasQuorum:  state.hasQuorum,
		HasTime:    hasTime,
		HasStorage: !n.driver.hasStorageFailed.Load(),
		CanPublish: state.hasOpened && !isSealed && n.history.HasOwnClosedChains() && state.hasQuorum && hasTime,

		HasConflict: hasConflict, IsComparing: isComparing,
	}
}

// GetStatus returns the current status.
func (n *Node) GetStatus() Status {
	status := Status{
		Health:       n.GetHealth(),
		Relay:        n.driver.state.Load().relay,
		DuplicateKey: n.network.HasDuplicateKey() || n.driver.state.Load().isFenced,
		IsIdle:       n.settings.IsIdle, IsSealed: n.driver.isSealed.Load(), AdoptedEpoch: n.getAdoptedEpoch(),

		Storage: n.getStorageState(), Conflicts: *n.conflicts.conflicts.Load(), IsUpgrading: !n.roster.IsTwoPhase(),
	}
	status.Protocol, status.Staged = n.settings.GetGroupProtocol(), n.service.staged.GetState()
	status.UnprovenHolders, status.RestoreWaits = n.closer.lossBounds.listUnprovenHolders(), n.getRestoreWaits()
	status.WriteFailures, status.Latency = n.service.writeFailures.ListFailures(), n.latency.BuildReport()
	status.Senders, status.FormerSequences = make([]SenderStatus, n.roster.GetMemberCount()), map[string]uint64{}
	for sender, sequence := range n.history.ListLastSequences() {
		name := n.history.ListSenderNames()[sender]
		if index, isMember := n.roster.FindMember(name); isMember {
			status.Senders[index].DeliveredSequence = sequence
		} else {
			status.FormerSequences[name] = sequence
		}
	}
	if !n.settings.IsIdle {
		for index, head := range n.store.GetHeads() {
			status.Senders[index].Incarnation = head.Incarnation
		}
	}
	n.driver.inspectEngine(func(engine *broadcast.Engine) {
		status.AwaitedPeers = engine.ListAwaitedPeers()
		for index := range status.Senders {
			sender, stream := &status.Senders[index], engine.GetStreamStatus(index)
			sender.PendingCount = stream.PendingCount
			sender.PendingBytes = stream.PendingBytes
			sender.Equivocation = stream.Equivocation
		}
	})
	for index := range status.Senders {
		if proof := n.equivocations.getProof(index); proof != nil {
			status.Senders[index].Equivocation, status.Senders[index].EquivocationRoster = &proof.Equivocation, proof.part.File.Roster
		}
	}
	return status
}

func (n *Node) logStateChange(previous, state *engineState) {
	if state.hasQuorum != previous.hasQuorum {
		n.backfiller.prover.SetQuorum(state.hasQuorum)
	}
	if state.hasQuorum && !previous.hasQuorum {
		n.logger.Info("reached a quorum")
	} else if previous.hasQuorum && !state.hasQuorum {
		n.backfiller.quorumLossCount.Add(1)
		n.logger.Warn("lost the quorum", "quorum_size", n.roster.GetQuorumSize())
	}
	if state.isRejoined && !previous.isRejoined {
		n.logger.Info("caught up and voting")
	}
	if state.hasOpened && !previous.hasOpened {
		n.logger.Info("ready to publish")
	}
	if state.relay != previous.relay && state.isRejoined {
		n.logger.Info("relay changed", "relay", n.roster.Members[state.relay].Name)
	}
}
