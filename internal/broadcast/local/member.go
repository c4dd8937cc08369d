// Package local holds what all roles of one member share: its identity, the time of the
// current input, the peers that it reaches, and the messages that it is about to send.
package local

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/offload"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// AllPeers as Outgoing.To addresses every other member.
const AllPeers = -1

// NoMember is the member index of a role that nobody has.
const NoMember = -1

// defaultMaxResidentBytes exceeds the blocks that a relay has in flight.
const defaultMaxResidentBytes = 16 << 20

// Outgoing is a message and its destination, which is never this member.
type Outgoing struct {
	To      int
	Message wire.Message
}

// Now is the time of an input. The caller reads it after the input has arrived, and
// lets no other input pass between the read and the call.
type Now struct {
	// Counter is the local monotonic counter.
	Counter time.Duration
	// SuspendCount is the number of times that Counter has jumped over a suspend of the host.
	SuspendCount uint64
	// Time is the trusted time if HasTime.
	Time    evidence.Interval
	HasTime bool
	// IsSourceResponsive is true while the caller can get a sample of the time source for each block.
	IsSourceResponsive bool
	// IsRoundOverdue is true while the time round that should renew Time is late. It affects only pacing.
	IsRoundOverdue bool
	// IsHostBusy is true in a large group while this member is short of processors. It affects only pacing.
	IsHostBusy bool
	// RoundTrip estimates the network round trip to a quorum. It affects only timeouts.
	RoundTrip time.Duration
}

// Member is one start of a member.
type Member struct {
	Roster *evidence.Roster
	Self   int
	Signer evidence.Signer
	Random *rand.Rand
	// SequenceFloor is that of the last recovery, in Roster's epoch or an earlier one.
	SequenceFloor uint64
	// OffloadPool, unless it is nil, takes the payloads and certificates of the locks beyond MaxResidentBytes.
	OffloadPool      *offload.Pool
	MaxResidentBytes int64
	// ProcessID is random. It tells peers which messages come from the same start.
	ProcessID uint64
	// VoterState is wire.VoterRejoined once the member may vote. Until then it describes the data directory.
	VoterState wire.VoterState
	Timing     Timing
	Now        Now
	// Distance is the round trip to a quorum without queueing: a slowly rising minimum of Now.RoundTrip.
	Distance time.Duration
	// CycleTime is the recent time from a block of the group's relay to its certificate, and
	// RelayTimeout the time after which a silent relay is replaced. No relay can raise them at will.
	CycleTime, RelayTimeout time.Duration
	// StallTolerance is the time by which a cycle may exceed CycleTime while the relay sends heartbeats. It is 0 in a healthy small group.
	StallTolerance time.Duration
	// PeakCycleTime is the length of the running cycle, or of a long one that has just ended. A relay can raise it.
	PeakCycleTime time.Duration
	// Load is this member's own.
	Load Load
	// SpreadTime is the time that wire.ProbePaddingSize bytes take to reach all members, or 0 unless the links are slow.
	SpreadTime time.Duration
	// ProbingUntil is 0 unless the links are suspect and their measurement is awaited. Senders pause until then.
	ProbingUntil time.Duration
	// BackoffCount is how often RelayTimeout has doubled because changes of relay did not help.
	BackoffCount int
	// FruitlessCount counts the terms that ended without a certificate, less those that fast cycles have made up for.
	FruitlessCount int

	// reachable is indexed by member. reachable[Self] is true.
	reachable      []bool
	reachableCount int
	outbox         []Outgoing
	verifications  []Verification
	// hadTime is true once the member has had trusted time. recoveringUntil follows its last lapse in a large group.
	hadTime         bool
	recoveringUntil time.Duration
}

// NewMember returns a member that reaches no peer. seed must be unpredictable, because nonces derive from it.
func NewMember(roster *evidence.Roster, self int, signer evidence.Signer, seed [32]byte, now Now) *Member {
	member := &Member{
		Roster: roster, Self: self, Signer: signer, Random: rand.New(rand.NewChaCha8(seed)),
		Timing: ComputeTiming(roster), Now: now, reachable: make([]bool, roster.GetMemberCount()),
		MaxResidentBytes: defaultMaxResidentBytes,
	}
	member.ProcessID = member.Random.Uint64() & wire.MaxProcessID
	member.SetReachable(self, true)
	return member
}

// ComputeSpreadBytes returns the size that reaches all members within duration. It requires SpreadTime > 0.
func (m *Member) ComputeSpreadBytes(duration time.Duration) int64 {
	return wire.ProbePaddingSize * int64(duration) / int64(m.SpreadTime)
}

// Send queues message for the member to, or for AllPeers.
func (m *Member) Send(to int, message wire.Message) {
	m.outbox = append(m.outbox, Outgoing{To: to, Message: message})
}

// SendToRandomPeers queues messages for count distinct reachable peers, or for all if there are fewer.
func (m *Member) SendToRandomPeers(count int, messages ...wire.Message) {
	for _, peer := range m.Random.Perm(len(m.reachable)) {
		if count > 0 && m.IsReachablePeer(peer) {
			for _, message := range messages {
				m.Send(peer, message)
			}
			count--
		}
	}
}

// TakeMessages returns and clears the queued messages.
func (m *Member) TakeMessages() []Outgoing {
	messages := m.outbox
	m.outbox = nil
	return messages
}

// SetReachable records whether messages pass between this member and peer, and reports whether that is a change.
func (m *Member) SetReachable(peer int, isReachable bool) bool {
	if m.reachable[peer] == isReachable {
		return false
	}
	if m.reachable[peer] = isReachable; isReachable {
		m.reachableCount++
	} else {
		m.reachableCount--
	}
	return true
}

// IsReachablePeer reports whether member is reachable and is not this one.
func (m *Member) IsReachablePeer(member int) bool { return member != m.Self && m.reachable[member] }

// GetReachableCount includes this member.
func (m *Member) GetReachableCount() int { return m.reachableCount }

// HasQuorum reports whether this member reaches a quorum, itself included.
func (m *Member) HasQuorum() bool { return m.reachableCount >= m.Roster.GetQuorumSize() }

// PickPeer returns a random reachable peer for which isEligible holds.
func (m *Member) PickPeer(isEligible func(peer int) bool) (peer int, found bool) {
	eligibleCount := 0
	for member := range m.reachable {
		if m.IsReachablePeer(member) && isEligible(member) {
			if eligibleCount++; m.Random.IntN(eligibleCount) == 0 {
				peer = member
			}
		}
	}
	return peer, eligibleCount > 0
}

// GenerateNonce returns an unpredictable value.
func (m *Member) GenerateNonce() (nonce evidence.Digest) {
	for offset := 0; offset < len(nonce); offset += 8 {
		binary.BigEndian.PutUint64(nonce[offset:], m.Random.Uint64())
	}
	return nonce
}

// UpdateDistance takes one sample of Now.RoundTrip.
func (m *Member) UpdateDistance() {
	const riseDivisor = 4096
	if m.Distance == 0 || m.Now.RoundTrip < m.Distance {
		m.Distance = m.Now.RoundTrip
	} else {
		m.Distance += (m.Now.RoundTrip - m.Distance) / riseDivisor
	}
}

// UpdateTimeLapse takes one sample of Now.HasTime.
func (m *Member) UpdateTimeLapse() {
	// After a lapse or a start every sender can have an entry waiting, and its three blocks can each take busy hosts a window.
	const busyWindowCount = 3
	switch m.hadTime = m.hadTime || m.Now.HasTime; {
	case m.Now.HasTime:
	case m.Now.IsHostBusy:
		m.recoveringUntil = m.Now.Counter + busyWindowCount*m.Timing.AnswerWindow
	case m.hadTime && m.Roster.IsLargeGroup():
		m.recoveringUntil = m.Now.Counter + m.Timing.AnswerWindow
	}
}

// IsYieldingToRound reports whether this member postpones the work that it would cause at all peers. Busy hosts
// may share their processors, of which a round's opener gets too little to finish in time unless the others are idle.
func (m *Member) IsYieldingToRound() bool { return m.IsBusy() && m.Now.IsRoundOverdue }

// IsRecovering reports whether a member of a large group has just been without trusted time. The relay or its voters may regain
// theirs a round later, so a delay shows no fault. If all members reacted to it, their n² messages would cause the next lapse.
func (m *Member) IsRecovering() bool { return m.Now.Counter < m.recoveringUntil }

// GetStepTimeout is RelayTimeout without its backoff, which successive faulty relays can cause.
func (m *Member) GetStepTimeout() time.Duration {
	if m.BackoffCount == 0 {
		return m.RelayTimeout
	}
	return min(max(m.RelayTimeout>>m.BackoffCount, m.Timing.MinTimeout/2, 2*m.CycleTime), m.RelayTimeout)
}

// GetFinishingTimeout returns the time after which any member may have a lock echoed again. Its privileged proposers have finished by then.
func (m *Member) GetFinishingTimeout() time.Duration { return 2 * m.GetStepTimeout() }

// GetReplyTimeout returns the time after which a peer's direct reply is late. No relay can raise it.
func (m *Member) GetReplyTimeout() time.Duration {
	return min(max(m.Timing.MinTimeout, 6*m.Now.RoundTrip), m.Roster.Limits.BlockLifetime)
}
