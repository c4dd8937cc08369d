package broadcast

import (
	"math/rand/v2"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Config is the fixed input of an Engine.
type Config struct {
	Roster *evidence.Roster
	Self   int
	Signer evidence.Signer
	// Seed must be unpredictable and new at every start, because nonces derive from it.
	Seed [32]byte
	// MaxLockBytes bounds the memory of the payloads and certificates of ready locks. 0 selects 16 MiB.
	MaxLockBytes int64
}

// Now is the time of an input. The caller reads it after the input has arrived, and
// lets no other input pass between the read and the call.
type Now struct {
	// Counter is the local monotonic counter.
	Counter time.Duration
	// Time is the trusted time if HasTime.
	Time    evidence.Interval
	HasTime bool
	// IsRoundOverdue is true while the time round that should renew Time is late. It affects only pacing.
	IsRoundOverdue bool
	// RoundTrip estimates the network round trip to a quorum. It affects only timeouts.
	RoundTrip time.Duration
	// VerifyTime is how long this host takes to verify n signatures, or 0. It affects only timeouts.
	VerifyTime time.Duration
}

// Engine is one member's part of the protocol, from one start to the next.
type Engine struct {
	roster *evidence.Roster
	self   int
	signer evidence.Signer
	random *rand.ChaCha8
	timing timing
	now    Now

	// reachable is indexed by member. reachable[self] is true.
	reachable      []bool
	reachableCount int
	// streams is indexed by sender.
	streams []*stream
	// candidates indexes the pools of all streams by entry digest.
	candidates map[evidence.Digest]*candidate
	// unconfirmed indexes the certified, undelivered links by confirmation digest.
	unconfirmed map[evidence.Digest]*evidence.Ready
	// sharedPoolBytes is the sum of what each pool holds above reservedPoolBytes.
	sharedPoolBytes int64
	certificates    certificateCache
	// recentCertificates are the last ones of the group's relay, oldest first.
	recentCertificates []*evidence.Certificate

	sender    sender
	relay     relay
	terms     terms
	side      sideRelay
	catchUp   catchUp
	lag       lagPoll
	pushes    pushes
	rejoin    rejoin
	queries   queries
	bandwidth bandwidth
	offload   offload
	// processID tells a rejoining peer which replies come from the same start as an answer.
	processID uint64

	output          Output
	writes          writeQueue
	nextMaintenance time.Duration
	counters        Counters
	// verifyTime is how long this node takes to verify a block.
	verifyTime smoothedDuration
}

// NewEngine starts a member from the heads and locks on its disk, which may be old or empty.
func NewEngine(config Config, heads []evidence.Head, locks durable.Locks, now Now) *Engine {
	memberCount := config.Roster.GetMemberCount()
	engine := &Engine{
		roster:          config.Roster,
		self:            config.Self,
		signer:          config.Signer,
		random:          rand.NewChaCha8(config.Seed),
		timing:          computeTiming(config.Roster),
		now:             now,
		reachable:       make([]bool, memberCount),
		reachableCount:  1,
		streams:         make([]*stream, memberCount),
		candidates:      map[evidence.Digest]*candidate{},
		unconfirmed:     map[evidence.Digest]*evidence.Ready{},
		certificates:    newCertificateCache(config.Roster),
		relay:           newRelay(config.Roster),
		terms:           newTerms(config.Roster, now),
		side:            sideRelay{relay: config.Self},
		bandwidth:       newBandwidth(memberCount),
		offload:         newOffload(config),
		writes:          writeQueue{nextCertificates: certificateSet{}},
		nextMaintenance: now.Counter,
	}
	engine.reachable[config.Self] = true
	engine.processID = engine.random.Uint64()
	engine.sender.congestion.windowBytes = initialWindowBytes
	engine.sender.reopen.openedAt = now.Counter
	engine.catchUp = newCatchUp(memberCount, engine.random)
	engine.rejoin.waitEnd = now.Counter + engine.timing.rejoinWait
	for sender := range engine.streams {
		engine.streams[sender] = newStream(sender, heads[sender])
	}
	engine.lag = lagPoll{peers: make([]peerPoll, memberCount), storedHeights: engine.getHeights()}
	engine.restoreLocks(locks)
	return engine
}

// Step handles a verified message from another member.
func (e *Engine) Step(now Now, from int, message wire.Message) {
	e.now = now
	switch message := message.(type) {
	case *wire.Submit:
		e.handleSubmit(from, message)
	case *wire.SubmitRequest:
		e.handleSubmitRequest(from)
	case *wire.Block:
		e.handleRelayedCertificate(from, message.Previous)
		e.handleBlock(message)
		e.replayCertificates(message)
	case *wire.Vote:
		e.handleVote(message)
	case *wire.Certificate:
		e.handleRelayedCertificate(from, message.Certificate)
	case *wire.Term:
		e.terms.isResigning[from] = message.IsResigning
		e.handlePreference(from, message.Preferred)
		e.handleTerm(from, message.Requested)
	case *wire.Exhibit:
		e.handleExhibit(message)
	case *wire.Heads:
		e.recordClaim(from, claim{heights: message.Heights, isDelivered: true})
	case *wire.ProgressRequest:
		e.handleProgressRequest(from, message)
	case *wire.Progress:
		e.handleProgress(from, message)
	case *wire.Fetch:
		e.handleFetch(from, message)
	case *wire.Supply:
		e.handleSupply(from, message)
	case *wire.Query:
		e.handleQuery(from, message)
	case *wire.Answer:
		e.handleAnswer(from, message)
	case *wire.LockRequest:
		e.handleLockRequest(from, message)
	case *wire.LinkRequest:
		e.handleLinkRequest(from, message)
	case *wire.LockReply:
		e.handleLockReply(from, message)
	case *wire.BandwidthProbe:
		e.handleBandwidthProbe(from, message)
	case *wire.BandwidthReport:
		e.handleBandwidthReport(from, message)
	}
	e.runRelay()
}

// SetReachable records whether messages pass between this node and peer.
func (e *Engine) SetReachable(now Now, peer int, isReachable bool) {
	e.now = now
	if e.reachable[peer] == isReachable {
		return
	}
	e.reachable[peer] = isReachable
	if isReachable {
		e.reachableCount++
		e.handleNewLink(peer)
	} else {
		e.reachableCount--
		e.forgetPeer(peer)
		// The peer repeats its request on a new link, unless it has restarted and requests term 0.
		e.terms.requested[peer], e.terms.preferred[peer] = 0, 0
	}
	e.reviewRelay()
	e.runRelay()
}

// handleNewLink sends nothing to peer in a group that has just started, where that would be n² messages.
func (e *Engine) handleNewLink(peer int) {
	if e.getHighestOwnTerm() > 0 {
		e.greetPeer(peer)
	} else {
		e.repeatEquivocations(peer)
	}
	if e.bandwidth.isMeasuring() {
		// The probes may have been lost with their connections.
		e.bandwidth.nextProbeAt = e.now.Counter
	}
	e.rejoin.linkedAt = e.now.Counter
	e.sendQuery(peer)
}

// greetPeer sends the state that is otherwise sent only when it changes.
func (e *Engine) greetPeer(peer int) {
	e.send(peer, e.buildTermRequest())
	e.repeatEquivocations(peer)
}

// Tick runs the timers that are due.
func (e *Engine) Tick(now Now) {
	e.now = now
	if now.Counter >= e.nextMaintenance {
		e.nextMaintenance = now.Counter + e.timing.maintenanceInterval
		e.maintainQueries()
		e.maintainRejoin()
		e.maintainCatchUp()
		e.maintainLagPoll()
		e.maintainPushes()
		e.maintainBandwidth()
		e.maintainCongestion()
		e.maintainSender()
		e.maintainLocks()
		e.maintainTerms()
		e.maintainPacing()
	}
	e.runRelay()
}

// GetDeadline returns the counter value at which Tick is next due.
func (e *Engine) GetDeadline() time.Duration { return min(e.nextMaintenance, e.relay.deadline) }

// HasQuorum reports whether this node reaches a quorum, itself included.
func (e *Engine) HasQuorum() bool { return e.reachableCount >= e.roster.GetQuorumSize() }

func (e *Engine) generateNonce() (nonce evidence.Digest) {
	_, _ = e.random.Read(nonce[:]) // ChaCha8.Read never fails.
	return nonce
}

// pickPeer returns a random reachable peer for which isEligible holds.
func (e *Engine) pickPeer(isEligible func(peer int) bool) (peer int, found bool) {
	eligibleCount := uint64(0)
	for member, isReachable := range e.reachable {
		if isReachable && member != e.self && isEligible(member) {
			if eligibleCount++; e.random.Uint64()%eligibleCount == 0 {
				peer = member
			}
		}
	}
	return peer, eligibleCount > 0
}

func (e *Engine) sendToRandomPeer(message wire.Message) {
	if peer, found := e.pickPeer(func(int) bool { return true }); found {
		e.send(peer, message)
	}
}
