// Package voter holds a member's chains and locks, and has every rule that changes them: the Voter
// votes, the Ledger applies certificates, and the Merger decides when a peer's locks are restored.
package voter

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/commit"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/linkorder"
)

// State is the chains and locks of all senders. Each change of a lock comes with its write.
type State struct {
	member *local.Member
	writes *commit.Queue
	// streams is indexed by sender.
	streams []*stream
	held    *linkorder.Queue
	// replacements are those since the last Voter.Run.
	replacements []replacement
	// handoverUntil is 0, or the end of the handover to relay.
	relay         int
	handoverUntil time.Duration
	// Equivocations holds the proofs against senders.
	Equivocations *Equivocations
}

// NewState returns the state of a member whose disk has the delivered heads and proofs, and no locks.
func NewState(member *local.Member, writes *commit.Queue, heads []evidence.Head, proofs []evidence.Equivocation) *State {
	state := &State{member: member, writes: writes, held: linkorder.NewQueue(len(heads))}
	for sender, head := range heads {
		state.streams = append(state.streams, &stream{sender: sender, delivered: head})
	}
	state.Equivocations = newEquivocations(state, proofs)
	return state
}

// GetHead returns the end of sender's locked chain. A certificate of a higher round can replace its undelivered links.
func (s *State) GetHead(sender int) evidence.Head {
	return s.streams[sender].getHead(len(s.streams[sender].locks))
}

// GetLockedHead is GetHead for the links that the member has held without a break since lockedBy. If a link was
// delivered anywhere before that time, the result includes it at f+1 honest members.
func (s *State) GetLockedHead(sender int, lockedBy evidence.Time) evidence.Head {
	stream := s.streams[sender]
	if index := slices.IndexFunc(stream.lockStates, func(lock lockState) bool { return lock.lockedBy > lockedBy }); index >= 0 {
		return stream.getHead(index)
	}
	return s.GetHead(sender)
}

// GetDeliveredHead returns the end of the delivered or held chain. It may be ahead of the disk.
func (s *State) GetDeliveredHead(sender int) evidence.Head { return s.streams[sender].delivered }

// GetDeliveredHeight returns the height up to which sender's chain is delivered or held. It may be ahead of the disk.
func (s *State) GetDeliveredHeight(sender int) uint64 { return s.streams[sender].delivered.Height }

// GetCertified returns sender's locks, which may have the stubs of package offload. The result is valid until the next change.
func (s *State) GetCertified(sender int) []evidence.Delivery { return s.streams[sender].locks }

// ListUnlockedEntries returns the headers of those links that are neither delivered nor locked.
func (s *State) ListUnlockedEntries(links []evidence.Delivery) (unlocked []*evidence.Ready) {
	for _, link := range links {
		if stream := s.streams[link.Ready.Sender]; link.Ready.Height > stream.delivered.Height && stream.findLock(link.Ready.Digest) < 0 {
			unlocked = append(unlocked, link.Ready)
		}
	}
	return unlocked
}

// SnapshotLocks returns all that a restart needs besides the deliveries.
func (s *State) SnapshotLocks() (locks durable.Locks) {
	for sender := range s.streams {
		locks.Certified = append(locks.Certified, StoredChains{s}.GetCertified(sender)...)
		if proof := s.Equivocations.GetProof(sender); proof != nil {
			locks.Equivocations = append(locks.Equivocations, *proof)
		}
	}
	return locks
}
