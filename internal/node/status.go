package node

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
)

// Health is the state that decides how the node answers requests.
type Health struct {
	// CaughtUp is true once the node has rejoined after its start, or after a failed write.
	CaughtUp bool
	// Live is true while the node is caught up, reaches a quorum, has trusted time, and
	// is known to lag behind its peers by less than broadcast.ComputeMaxLag.
	Live       bool
	HasQuorum  bool
	HasTime    bool
	HasStorage bool
	// CanPublish implies all other fields but Live, and that the node's opening entry is delivered.
	CanPublish bool
}

// SenderStatus is the progress of one member's stream at this node.
type SenderStatus struct {
	DeliveredSequence uint64
	Incarnation       uint64
	// PendingCount and PendingBytes measure the entries that are held and not delivered.
	PendingCount int
	PendingBytes int64
	// Equivocation is nil unless the member is proven to have signed conflicting entries.
	Equivocation *evidence.Equivocation
}

// Status is a snapshot of the broadcast state.
type Status struct {
	Health
	// Relay is the index of the member that relays for the group.
	Relay int
	// Senders is indexed by member.
	Senders []SenderStatus
	// DuplicateKey is true if another process recently used this member's key.
	DuplicateKey bool
}

// GetHealth returns the current health. It takes no lock.
func (n *Node) GetHealth() Health {
	state := n.driver.state.Load()
	_, hasTime := n.timekeeper.GetInterval()
	isCurrent := n.counter.Read() < time.Duration(n.driver.currentUntil.Load())
	return Health{
		CaughtUp:   state.isRejoined,
		Live:       state.isRejoined && state.hasQuorum && hasTime && isCurrent,
		HasQuorum:  state.hasQuorum,
		HasTime:    hasTime,
		HasStorage: !n.driver.hasStorageFailed.Load(),
		CanPublish: state.hasOpened && state.hasQuorum && hasTime,
	}
}

// GetStatus returns the current status.
func (n *Node) GetStatus() Status {
	status := Status{
		Health:       n.GetHealth(),
		Relay:        n.driver.state.Load().relay,
		DuplicateKey: n.network.HasDuplicateKey() || n.driver.state.Load().isFenced,
	}
	for _, head := range n.store.GetHeads() {
		sender := SenderStatus{DeliveredSequence: head.LastSequence, Incarnation: head.Incarnation}
		status.Senders = append(status.Senders, sender)
	}
	n.driver.inspectEngine(func(engine *broadcast.Engine) {
		for index := range status.Senders {
			sender, stream := &status.Senders[index], engine.GetStreamStatus(index)
			sender.PendingCount = stream.PendingCount
			sender.PendingBytes = stream.PendingBytes
			sender.Equivocation = stream.Equivocation
		}
	})
	return status
}

func (n *Node) logStateChange(previous, state *engineState) {
	if state.hasQuorum && !previous.hasQuorum {
		n.logger.Info("reached a quorum")
	} else if previous.hasQuorum && !state.hasQuorum {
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
