package clock

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/dissemination"
)

// host is one simulated member: a node, its counter, its source and its connections.
type host struct {
	*simulation
	index int
	// node is nil while the process is stopped.
	node *Node
	tree *dissemination.Tree
	// connectedNodes has the process of each peer that tree takes to be reachable.
	connectedNodes map[int]*Node
	// sendsDirectly bypasses tree.
	sendsDirectly bool
	// isFaulty exempts the host from the checks.
	isFaulty    bool
	pausedUntil time.Duration
	floor       evidence.Time
	rebootCount int

	// The counter had the value counterBase at the elapsed time counterBaseAt, and runs at 1 + rateError.
	counterBase, counterBaseAt time.Duration
	rateError                  float64
	timerDeadline              time.Duration
	// pending holds the calls that arrived during a pause, in order.
	pending []func()

	// getSourceOffset returns the lie of the source. sourceBias is its honest error.
	getSourceOffset func() time.Duration
	sourceBias      time.Duration
	// claimedError is the error bound that the source states.
	claimedError                  time.Duration
	isSourceSilent, announcesLeap bool

	// tamper, if it is not nil, replaces each outgoing message with another, or with nil, and delays it.
	tamper func(peer int, message Message) (Message, time.Duration)
	// isIgnored, if it is not nil, drops incoming messages.
	isIgnored func(peer int, message Message) bool
	// extraDelay applies to the host's connections in both directions. arrivals keeps each connection in order.
	extraDelay time.Duration
	arrivals   []time.Duration
	// If bytesPerSecond is not 0, the host's messages leave one after another, the last at uplinkIdleAt.
	bytesPerSecond int
	uplinkIdleAt   time.Duration
	sentBytes      int
	// signatureTime is the cost of a check in a bundle or certificate. The host verifies until verifiedAt.
	signatureTime, verifiedAt time.Duration
	// blockedUntil is when the verification of each peer's last message ends. Its next message waits for that.
	blockedUntil map[int]time.Duration
}

func newHost(s *simulation, index int) *host {
	h := &host{
		blockedUntil: map[int]time.Duration{},
		simulation:   s, index: index, arrivals: make([]time.Duration, s.roster.GetMemberCount()),
		// Two thirds of the counters are at the limit of the drift bound.
		rateError: float64(s.random.IntN(3)-1) * testDriftPPM / 1e6, sourceBias: s.drawDuration(2*testSourceError) - testSourceError,
		claimedError: testSourceError,
	}
	h.setSourceOffset(0)
	return h
}

func (h *host) setSourceOffset(offset time.Duration) {
	h.getSourceOffset = func() time.Duration { return offset }
}

func (h *host) readCounter() time.Duration {
	elapsed := h.elapsed - h.counterBaseAt
	return h.counterBase + elapsed + time.Duration(float64(elapsed)*h.rateError)
}

func (h *host) setRateError(rateError float64) {
	h.counterBase, h.counterBaseAt, h.rateError = h.readCounter(), h.elapsed, rateError
}

// freezeProcess stops the process and its counter for duration.
func (h *host) freezeProcess(duration time.Duration) {
	h.counterBase, h.counterBaseAt, h.pausedUntil = h.readCounter(), h.elapsed+duration, h.elapsed+duration
}

// startNode starts a process with no state, after a reboot that resets the counter.
func (h *host) startNode() {
	h.counterBase, h.counterBaseAt, h.pausedUntil, h.pending = h.drawDuration(time.Hour), h.elapsed, 0, nil
	h.node = NewNode(Config{
		Roster: h.roster, Self: h.index, Signer: fakeSigner(h.index), Random: rand.New(rand.NewPCG(h.random.Uint64(), 0)),
		GetTimeFloor: func() evidence.Time { return h.floor },
		PollInterval: h.pollInterval, MaxRoundAge: h.maxRoundAge, Drift: NewDrift(testDriftPPM),
	}, h.readCounter())
	h.connectedNodes = map[int]*Node{}
	h.tree = dissemination.NewTree(h.roster, h.index, sha256.Sum256(fmt.Append(nil, h.index, h.counterBase)))
	h.timerDeadline = evidence.MaxCounter
	h.scheduleCall(h.drawDuration(10*time.Millisecond), h.pollSource)
}

// scheduleCall runs call in the current process after delay and after any pause, and carries out its effects.
func (h *host) scheduleCall(delay time.Duration, call func(now time.Duration)) {
	node := h.node
	h.scheduleEvent(delay, func() {
		if node == nil || h.node != node {
			return
		}
		h.pending = append(h.pending, func() {
			call(h.readCounter())
			h.applyEffects()
		})
		if len(h.pending) == 1 {
			h.runPending()
		}
	})
}

func (h *host) runPending() {
	if h.elapsed < h.pausedUntil {
		h.scheduleEvent(h.pausedUntil-h.elapsed, h.runPending)
		return
	}
	for ; len(h.pending) > 0 && h.node != nil; h.pending = h.pending[1:] {
		h.pending[0]()
	}
}

func (h *host) applyEffects() {
	h.sendOutbox()
	if deadline := min(h.node.GetDeadline(), h.tree.GetDeadline()); deadline < h.timerDeadline {
		h.timerDeadline = deadline
		h.scheduleCall(deadline-h.readCounter()+10*time.Microsecond, func(now time.Duration) {
			if h.timerDeadline == deadline {
				h.timerDeadline = evidence.MaxCounter
				h.node.HandleTimer(now)
				h.tree.HandleTimer(now)
			}
		})
	}
	if !h.isFaulty {
		_, _ = h.checkTime()
		h.checkNewestDelivery()
	}
}

func (h *host) pollSource(before time.Duration) {
	h.scheduleCall(h.pollInterval, h.pollSource)
	h.scheduleEvent(h.drawDelay()/2, func() {
		if h.isSourceSilent {
			h.scheduleCall(h.pollInterval-time.Millisecond, func(now time.Duration) { h.node.HandleSourceFailure(now) })
			return
		}
		claimed, announcesLeap := h.getTrueTime().Add(h.sourceBias+h.getSourceOffset()), h.announcesLeap
		interval := evidence.Interval{Earliest: claimed.Add(-h.claimedError), Latest: claimed.Add(h.claimedError)}
		h.scheduleCall(h.drawDelay()/2, func(now time.Duration) {
			sample := Sample{Estimate: NewEstimate(interval, before, now), AnnouncesLeap: announcesLeap, IsLeapDeleted: h.leapStep > 0}
			h.node.HandleSample(sample, now)
		})
	})
}

// sendOutput sends a message of the node, subject to partitions and tampering.
func (h *host) sendOutput(peer int, message Message, size int) {
	if !h.isConnected(h, h.hosts[peer]) {
		return
	}
	var delay time.Duration
	if h.tamper != nil {
		if message, delay = h.tamper(peer, message); message == nil {
			return
		}
	}
	h.sentBytes += size
	if h.bytesPerSecond > 0 {
		h.uplinkIdleAt = max(h.uplinkIdleAt, h.elapsed) + time.Duration(size)*time.Second/time.Duration(h.bytesPerSecond)
		delay += h.uplinkIdleAt - h.elapsed
	}
	h.sendMessage(peer, message, delay)
}

func (h *host) sendMessage(peer int, message Message, delay time.Duration) {
	receiver := h.hosts[peer]
	if !h.isFaulty {
		h.messageCount++
	}
	h.arrivals[peer] = max(h.arrivals[peer], h.elapsed+delay+h.drawDelay()+h.extraDelay+receiver.extraDelay)
	receiver.scheduleCall(h.arrivals[peer]-h.elapsed, func(now time.Duration) { receiver.receiveMessage(h.index, message, now) })
}

func (h *host) receiveMessage(peer int, message Message, now time.Duration) {
	if h.isIgnored != nil && h.isIgnored(peer, message) {
		return
	}
	if wait := h.blockedUntil[peer] - h.elapsed; wait > 0 {
		h.scheduleCall(wait, func(now time.Duration) { h.receiveMessage(peer, message, now) })
		return
	}
	connection := peer
	if wrapped, isWrapped := message.(*treeMessage); isWrapped {
		if peer, message = h.receiveTreeMessage(peer, wrapped, now); message == nil {
			return
		}
	}
	checks, isAdmitted := h.node.AdmitMessage(peer, message)
	if !h.isFaulty {
		h.checkCount += len(checks)
	}
	for _, check := range checks {
		isAdmitted = isAdmitted && check.Signature == fakeSigner(check.Member).Sign(check.Message)
	}
	switch {
	case !isAdmitted:
	case h.signatureTime == 0 || len(checks) < h.roster.GetQuorumSize():
		h.node.HandleMessage(peer, message, now)
	default:
		h.verifiedAt = max(h.verifiedAt, h.elapsed) + time.Duration(len(checks))*h.signatureTime
		h.blockedUntil[connection] = h.verifiedAt
		h.scheduleCall(h.verifiedAt-h.elapsed, func(verifiedAt time.Duration) {
			h.node.RecordVerifyTime(len(checks), verifiedAt-now)
			h.node.HandleMessage(peer, message, verifiedAt)
		})
	}
}

func (h *host) getStatus() Status { return h.node.GetStatus(h.readCounter()) }

// checkTime returns the node's answer, and fails the test if that misses true time.
func (h *host) checkTime() (Answer, error) {
	view := h.node.GetView()
	answer, err := view.ComputeAnswer(h.readCounter())
	if now := h.getTrueTime(); err == nil && (now < answer.Interval.Earliest || now > answer.Interval.Latest) {
		h.t.Fatalf("at %s, node %d serves %v, expected it to contain %s", h.elapsed, h.index, answer.Interval, now)
	}
	return answer, err
}

func (h *host) checkNewestDelivery() {
	entries := h.node.history.entries
	if len(entries) == 0 {
		return
	}
	round, _ := h.node.GetRound(entries[len(entries)-1].roundID)
	if digest, isKnown := h.bundleDigests[round.ID]; isKnown && digest != round.Digest {
		h.t.Fatalf("node %d delivered bundle %s for round %s, another honest node %s", h.index, round.Digest, round.ID, digest)
	}
	h.bundleDigests[round.ID] = round.Digest
}
