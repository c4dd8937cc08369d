// Package clock is the time protocol as a deterministic state machine: no I/O, no
// counter reads, no goroutines. docs/time.md describes the protocol.
//
// A driver serializes all calls to a Node. It passes as now a counter value that it read after
// the input arrived, and that never decreases. After each call it sends TakeMessages, serves
// from GetView, and arranges to call HandleTimer at GetDeadline. A peer's message takes four steps:
// ParseMessage, AdmitMessage, verification of the checks that AdmitMessage returns, and HandleMessage.
package clock

import (
	"time"
)

// ThroughTree is the Peer of a message for all peers that the driver gives to its dissemination.Tree.
const ThroughTree = -1

// Outgoing is an encoded message for Peer. Several may share Data.
type Outgoing struct {
	Peer int
	Data []byte
}

// member is this node's state about one member, itself included.
type member struct {
	// wasReachable is true once isReachable has been.
	isReachable, wasReachable bool
	// session is this node's part in the member's newest round, or nil.
	session *session
	// previousSession preceded session. Its messages pass through forwarders, so the next OpenMessage can overtake them.
	previousSession *session
	// unmatchedCertificate is not verified. It has overtaken its bundle, which a forwarder delayed.
	unmatchedCertificate *CertificateMessage
	// owesNonce is true from this node's request until the member's next nonce, however late that is.
	// isSilent is true if it has lasted until a further request. No attempt that has enough nonces waits for such a member.
	owesNonce, isSilent bool
	// usedSlot is the last slot for which this node has given the member's round priority. See takeDesignatedSlot.
	usedSlot   uint64
	assessment assessment
	clock      peerClock
	counter    peerCounter
	exchange   exchange
	// lie is the offset of the member's reading in the newest adopted round, if that missed the round outside holdover, or zero.
	lie offsetRange
	// counterID is that of the same reading, without the flags.
	counterID uint64
}

// Node is one member's time state. Its memory is O(n) for each member, plus the recent rounds.
type Node struct {
	config  Config
	timing  timing
	members []member
	// reachableCount is the number of members with isReachable, this node included.
	reachableCount int

	// counterID is the Anchor.CounterID of this node, without the flags.
	counterID uint64
	source    localSource
	track     sourceTrack
	holdover  holdover
	trusted   trustedTime
	// comparison outlasts the rounds, like trusted.knownTime.
	comparison counterComparison
	// stateVersion counts the changes of stateSummary.
	stateSummary stateSummary
	stateVersion uint64

	// attempt is the round that this node is opening, or nil. slowAttempt is the last one whose votes were late, or nil.
	attempt, slowAttempt *attempt
	schedule             schedule
	load                 load
	// The budgets limit the rounds that a member opens, that are fetched from it, and that are offered at its request.
	openBudget, fetchBudget, offerBudget budget
	history                              history
	omission                             omission

	pingTargets, inventoryTargets rotation
	quorumRoundTrip               time.Duration
	nextTickAt                    time.Duration

	counters Counters
	outbox   []Outgoing
	// loopback holds this node's messages to itself. It is empty between calls.
	loopback []Message
}

// NewNode returns a node that has no time and reaches no peer.
func NewNode(config Config, now time.Duration) *Node {
	memberCount := config.Roster.GetMemberCount()
	node := &Node{
		config: config, timing: computeTiming(config), members: make([]member, memberCount), reachableCount: 1,
		openBudget: newBudget(config), fetchBudget: newBudget(config), offerBudget: newBudget(config),
		history: newHistory(), inventoryTargets: newRotation(config), pingTargets: newRotation(config),
		source: localSource{pollPeriod: config.PollInterval},
	}
	node.members[config.Self].isReachable = true
	// A random phase keeps the pings of members that started together apart.
	node.nextTickAt = now + time.Duration(config.Random.Int64N(int64(node.timing.tickInterval)))
	node.dropTimeState(now)
	return node
}

// HandleReachability records whether peer is reachable.
func (n *Node) HandleReachability(peer int, isReachable bool, now time.Duration) {
	if peer == n.config.Self || n.members[peer].isReachable == isReachable {
		return
	}
	n.members[peer].isReachable, n.members[peer].owesNonce, n.members[peer].isSilent = isReachable, false, false
	if isReachable {
		if n.reachableCount++; n.reachableCount == n.config.Roster.GetAgreementSize() {
			n.restartSchedule(now)
		}
		n.awaitConnections(peer, now)
		if n.isSmallGroup() {
			n.sendPing(peer, now)
		}
	} else {
		n.reachableCount--
	}
	n.advanceState(now)
}

// HandleTimer performs the work that is due at now. An early call is harmless.
func (n *Node) HandleTimer(now time.Duration) {
	n.finishLeap(now)
	if now >= n.nextTickAt {
		n.recordTimerDelay(now-n.nextTickAt, now)
		n.nextTickAt = now + n.timing.tickInterval
		n.advanceOmission(now)
		n.advanceCounterComparison(now)
		n.updateServedTime(now)
		n.updateSuspectState(now)
		n.updateQuorumRoundTrip(now)
		n.sendPings(now)
		n.history.dropRoundsBefore(now - n.config.MaxRoundAge - roundRetention)
		n.dropOldSessions(now)
		n.sendInventory(now)
		n.scheduleProbe(now)
		n.requestInventories(now)
		n.scheduleDesignatedRound(now)
	}
	n.advanceState(now)
}

// GetDeadline returns the counter value at which HandleTimer is due.
func (n *Node) GetDeadline() time.Duration {
	switch {
	case n.attempt != nil:
		return min(n.nextTickAt, n.attempt.deadline)
	case n.hasQuorum():
		return min(n.nextTickAt, n.schedule.openAt)
	default:
		return n.nextTickAt
	}
}

// TakeMessages returns the messages to send, in order. Losing any of them costs only time.
func (n *Node) TakeMessages() []Outgoing {
	messages := n.outbox
	n.outbox = nil
	return messages
}

// advanceState handles this node's messages to itself and moves its own round forward, until neither has work left.
func (n *Node) advanceState(now time.Duration) {
	n.load.lastInputAt = now
	if n.source.isSuspect && !n.hasQuorum() {
		// The counter may have stopped, and no round can show whether it did.
		n.dropRounds()
	}
	for {
		if len(n.loopback) == 0 && n.attempt != nil {
			n.advanceAttempt(now)
		}
		if len(n.loopback) == 0 && n.attempt == nil {
			n.openRoundIfDue(now)
		}
		if len(n.loopback) == 0 {
			n.updateStateVersion(now)
			return
		}
		message := n.loopback[0]
		n.loopback = n.loopback[1:]
		if _, isAdmitted := n.AdmitMessage(n.config.Self, message); isAdmitted {
			n.dispatchMessage(n.config.Self, message, now)
		}
	}
}

// dropTimeState discards everything that is tied to counter values before now.
func (n *Node) dropTimeState(now time.Duration) {
	n.counterID = n.config.Random.Uint64() &^ flagMask
	n.source, n.trusted, n.attempt = localSource{resetAt: now, pollPeriod: n.source.pollPeriod}, trustedTime{}, nil
	n.omission, n.slowAttempt, n.comparison = omission{}, nil, counterComparison{}
	for index := range n.members {
		member := &n.members[index]
		member.session, member.previousSession, member.clock, member.counter = nil, nil, peerClock{}, peerCounter{}
	}
	n.restartSchedule(now)
}

func (n *Node) sendMessage(peer int, message Message) {
	if peer == n.config.Self {
		n.loopback = append(n.loopback, message)
	} else {
		n.outbox = append(n.outbox, Outgoing{Peer: peer, Data: EncodeMessage(message)})
	}
}

// broadcastMessage sends message to every reachable member, this node included.
func (n *Node) broadcastMessage(message Message) {
	data := EncodeMessage(message)
	for peer := range n.members {
		if peer != n.config.Self && n.members[peer].isReachable {
			n.outbox = append(n.outbox, Outgoing{Peer: peer, Data: data})
		}
	}
	n.sendMessage(n.config.Self, message)
}

// disseminateMessage is broadcastMessage for the large messages of a round.
func (n *Node) disseminateMessage(message Message) {
	n.outbox = append(n.outbox, Outgoing{Peer: ThroughTree, Data: EncodeMessage(message)})
	n.sendMessage(n.config.Self, message)
}

func (n *Node) hasQuorum() bool { return n.reachableCount >= n.config.Roster.GetAgreementSize() }

func (n *Node) isSmallGroup() bool { return !n.config.Roster.IsLargeGroup() }
