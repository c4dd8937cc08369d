package clock

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// maxAnchorJitter covers the ordinary difference between a member's consecutive anchors. Within it, both narrow the time.
const maxAnchorJitter = time.Millisecond

// catchUpFactor multiplies the rate of a large group's pings while lacksEstimates. It then pings each peer once in MaxRoundAge.
const catchUpFactor = 3

// PongObserver exchanges delays with the peers for the operator's diagnosis. They do not affect the time.
type PongObserver interface {
	GetHostDelay() time.Duration
	RecordPong(peer int, roundTrip, hostDelay time.Duration)
}

// peerClock maps one peer's source to this node's counter. Whatever a faulty
// peer puts in its pongs and anchors affects only its own estimate.
type peerClock struct {
	// ping is the peer's newest ping or nil, and it arrived at pingAt.
	ping   *PingMessage
	pingAt time.Duration
	// pingedAt is when this node last pinged the peer.
	pingedAt time.Duration
	// awaitsPong is true from a PingMessage until the next pong, which this node answers so that the peer has a pong too.
	awaitsPong bool
	// pong is the newest pong or nil, and it arrived at pongAt.
	pong   *PongMessage
	pongAt time.Duration
	// roundTrip is the smoothed round trip, or 0 without a pong. Samples are seconds
	// apart, so it falls to a faster one at once, and rises halfway to a slower one.
	roundTrip time.Duration
	// anchor is from the peer's newest delivered reading if that was valid, and otherwise nil.
	anchor          *evidence.Anchor
	anchorExpiresAt time.Duration
	// estimates has one estimate for each pair of an anchor and a pong, until either of them expires.
	estimates window
}

// sendPings pings the next peers in the rotation that no ping in either direction has measured lately.
func (n *Node) sendPings(now time.Duration) {
	count := 1
	minAge := min(time.Duration(n.timing.pingCycle)*n.timing.tickInterval, n.config.MaxRoundAge) - n.timing.tickInterval/2
	if n.needsNarrowing(now) {
		count = (n.reachableCount - 1 + n.timing.pingCycle - 1) / n.timing.pingCycle
		if !n.isSmallGroup() && n.lacksEstimates(now) {
			count, minAge = catchUpFactor*count, min(minAge, n.config.MaxRoundAge/2)
		}
	}
	for visitedCount := 1; count > 0 && visitedCount < n.reachableCount; visitedCount++ {
		if peer, _ := n.pingTargets.takeNext(n.members); now-n.members[peer].clock.pingedAt > minAge {
			n.sendNextPing(peer, now)
			count--
		}
	}
}

// needsNarrowing is false if pings with packets of their own would gain too little, or would delay the rounds.
func (n *Node) needsNarrowing(now time.Duration) bool {
	if n.isSmallGroup() {
		return true
	}
	// Pongs take some ticks to collect, and faulty members decide how wide the next round is.
	// So only rounds that outlast those ticks count.
	rounds, hasRounds := n.trusted.rounds.computeIntersection(now+n.timing.takeoverAge, now, n.config.Drift)
	isWide := !hasRounds || rounds.Project(now, n.config.Drift).GetWidth() > n.getNarrowWidth()
	// The duration of rounds and of their votes does not count: faulty members could stop the pings with it.
	isSlow := roundWorkFactor*max(n.load.verifyTime, n.load.timerDelay) >= n.timing.tickInterval/2
	// One stall raises those means for seconds. Many narrow estimates show that the host is fast between its stalls.
	return isWide && !n.isRoundOlder(n.timing.roundLifetime, now) &&
		(!isSlow || n.countEstimates(n.getNarrowWidth(), now, now) > n.config.Roster.GetFaultBound()/2)
}

// getNarrowWidth returns the width of rounds up to which a large group does not narrow them. The oldest
// pongs give four times their drift allowance as width. Pings are worth their packets if the rounds are four times as wide.
func (n *Node) getNarrowWidth() time.Duration {
	return 16 * n.config.Drift.computeError(n.timing.pongLifetime)
}

// lacksEstimates reports whether few more than f peers will still narrow the time after a roundInterval.
// It counts results, so faulty peers gain nothing from omitting, delaying or falsifying pongs and anchors.
func (n *Node) lacksEstimates(now time.Duration) bool {
	maxWidth := max(n.getNarrowWidth(), n.trusted.served.newestRound.Project(now, n.config.Drift).GetWidth()/2)
	return n.countEstimates(maxWidth, now+n.timing.roundInterval, now) <= n.config.Roster.GetFaultBound()*9/8
}

// countEstimates returns the number of peers whose estimate is at most maxWidth wide, and whose pong is valid until validUntil.
func (n *Node) countEstimates(maxWidth, validUntil, now time.Duration) (count int) {
	for index := range n.members {
		clock := &n.members[index].clock
		estimate, hasEstimate := clock.estimates.computeIntersection(now, now, n.config.Drift)
		if hasEstimate && estimate.Project(now, n.config.Drift).GetWidth() <= maxWidth &&
			validUntil <= clock.pong.Ping.Counter+n.timing.pongLifetime {
			count++
		}
	}
	return count
}

// PingPeer sends peer its next ping early, so that it can share the periodic packet. A large group has none.
func (n *Node) PingPeer(peer int, now time.Duration) {
	if n.isSmallGroup() {
		n.sendNextPing(peer, now)
	}
}

// sendNextPing answers the peer's last ping in the same message, unless that is too old to be of use.
func (n *Node) sendNextPing(peer int, now time.Duration) {
	if clock := &n.members[peer].clock; clock.ping == nil || now-clock.pingAt > n.timing.pongLifetime/2 {
		n.sendPing(peer, now)
	} else {
		n.sendPong(peer, now)
	}
}

func (n *Node) sendPing(peer int, now time.Duration) {
	clock := &n.members[peer].clock
	clock.pingedAt, clock.awaitsPong = now, true
	n.sendMessage(peer, &PingMessage{CounterID: n.counterID, Counter: now})
}

func (n *Node) sendPong(peer int, now time.Duration) {
	clock := &n.members[peer].clock
	clock.pingedAt, clock.awaitsPong = now, false
	pong := &PongMessage{
		Ping: *clock.ping, NextPing: PingMessage{CounterID: n.counterID, Counter: now},
		CounterID: n.counterID, Counter: now, HoldTime: now - clock.pingAt, Drift: n.config.Drift,
	}
	if observer := n.config.PongObserver; observer != nil {
		pong.HostDelay = observer.GetHostDelay()
	}
	n.sendMessage(peer, pong)
}

func (n *Node) handlePing(peer int, ping *PingMessage, now time.Duration) {
	member := &n.members[peer]
	member.clock.ping, member.clock.pingAt = ping, now
	if exchange := &member.exchange; !exchange.hasSentPong || now-exchange.pongSentAt >= n.timing.tickInterval/4 {
		exchange.hasSentPong, exchange.pongSentAt = true, now
		n.sendPong(peer, now)
	}
}

func (n *Node) handlePong(peer int, pong *PongMessage, now time.Duration) {
	clock := &n.members[peer].clock
	if clock.ping, clock.pingAt = &pong.NextPing, now; clock.awaitsPong {
		n.sendPong(peer, now)
	}
	if pong.Ping.CounterID != n.counterID || pong.Ping.Counter > now {
		return
	}
	// The drift during the hold time can exceed a short round trip. The peer chooses both values, and a slower pong is of no use.
	roundTrip := min(max(now-pong.Ping.Counter-pong.HoldTime, time.Microsecond), n.timing.pongLifetime)
	if observer := n.config.PongObserver; observer != nil {
		observer.RecordPong(peer, roundTrip, max(pong.HostDelay, 0))
	}
	if clock.pong == nil {
		clock.roundTrip = roundTrip
	}
	clock.pong, clock.pongAt, clock.roundTrip = pong, now, min(roundTrip, (clock.roundTrip+roundTrip)/2)
	n.addPeerEstimate(clock, now)
	n.recordPeerCounter(peer, pong.CounterID, pong.Counter-pong.HoldTime, pong.Counter, pong.Ping.Counter, now)
	n.countOmissionPong(now)
}

func (n *Node) recordAnchors(round *evidence.Round, expiresAt, now time.Duration) {
	for index := range round.Readings {
		reading := &round.Readings[index]
		clock := &n.members[reading.Member].clock
		// An anchor that the round disproves would still count among the f after its repair.
		isValid := reading.State == evidence.SourceValid && !reading.HasBadCounter && !hasFlag(reading, flagStepped) &&
			reading.Interval.Overlaps(round.Interval)
		anchor := reading.Anchor
		anchor.CounterID &^= flagMask
		if !isValid || clock.anchor == nil || clock.anchor.CounterID != anchor.CounterID || isRetracted(clock.anchor, &anchor) {
			clock.anchor, clock.estimates = nil, window{}
		}
		if isValid {
			clock.anchor, clock.anchorExpiresAt = &anchor, expiresAt
			n.addPeerEstimate(clock, now)
		}
	}
}

// isRetracted reports whether newer allows times that older excludes by more than maxAnchorJitter. The source may have been repaired.
func isRetracted(older, newer *evidence.Anchor) bool {
	earlier := NewEstimate(older.Interval, older.Counter, older.Counter).Project(newer.Counter, 0)
	return max(earlier.Earliest-newer.Interval.Earliest, newer.Interval.Latest-earlier.Latest) > evidence.Time(maxAnchorJitter)
}

// addPeerEstimate ages the anchor on the peer's counter to the departure of the pong for the lower bound,
// and to the arrival of the ping for the upper one. On this node's counter, the first precedes pongAt and the second follows the ping.
func (n *Node) addPeerEstimate(c *peerClock, now time.Duration) {
	if c.anchor == nil || c.pong == nil || c.anchor.CounterID != c.pong.CounterID {
		return
	}
	anchor := NewEstimate(c.anchor.Interval, c.anchor.Counter, c.anchor.Counter)
	atPing, atPong := anchor.Project(c.pong.Counter-c.pong.HoldTime, c.pong.Drift), anchor.Project(c.pong.Counter, c.pong.Drift)
	if !atPing.IsInReadingRange() || !atPong.IsInReadingRange() {
		return
	}
	estimate := Estimate{Earliest: atPong.Earliest, EarliestAt: c.pongAt, Latest: atPing.Latest, LatestAt: c.pong.Ping.Counter}
	if !estimate.isConsistent(now, n.config.Drift) {
		return
	}
	expiresAt := min(c.anchorExpiresAt, c.pong.Ping.Counter+n.timing.pongLifetime)
	c.estimates.addEstimate(estimate, expiresAt, now, &n.config)
}

// computeNarrowedTime applies the n-f rule at now to the members' estimates that are valid until validUntil.
// A member with a current anchor but no current pong counts with roundTime, the time from the rounds alone.
func (n *Node) computeNarrowedTime(roundTime Estimate, validUntil, now time.Duration) (Estimate, bool) {
	intervals := make([]evidence.Interval, 0, len(n.members))
	for index := range n.members {
		clock := &n.members[index].clock
		estimate, hasEstimate := clock.estimates.computeIntersection(validUntil, now, n.config.Drift)
		if index == n.config.Self {
			estimate, hasEstimate = n.getSignedEstimate(now)
			hasEstimate = hasEstimate && n.getSourceState(now) == evidence.SourceValid
		} else if !hasEstimate {
			estimate, hasEstimate = roundTime, clock.anchor != nil && validUntil <= clock.anchorExpiresAt
		}
		if hasEstimate {
			intervals = append(intervals, estimate.Project(now, n.config.Drift))
		}
	}
	interval, hasTime := n.config.Roster.Intersect(intervals)
	return NewEstimate(interval, now, now), hasTime
}

func (n *Node) updateQuorumRoundTrip(now time.Duration) {
	var roundTrips []time.Duration
	for _, peer := range n.pingTargets.peers {
		member := &n.members[peer]
		if member.isReachable && member.clock.pong != nil && now-member.clock.pongAt <= n.timing.readingLifetime {
			roundTrips = append(roundTrips, member.clock.roundTrip)
		}
	}
	neededCount, peerCount := n.config.Roster.GetQuorumSize()-1, n.reachableCount-1
	if len(roundTrips) == 0 || neededCount > peerCount {
		n.quorumRoundTrip = 0
		return
	}
	// The measured peers are a sample of the reachable ones, so the rank scales with their number.
	slices.Sort(roundTrips)
	n.quorumRoundTrip = roundTrips[(neededCount*len(roundTrips)-1)/peerCount]
	// Any part of a sample can be faulty. So the result is at most an honest peer's, or the width of the rounds, about two round trips.
	if rounds, hasRounds := n.trusted.rounds.computeIntersection(now, now, n.config.Drift); hasRounds {
		limit, unreachableCount := rounds.Project(now, n.config.Drift).GetWidth(), len(n.members)-n.reachableCount
		if index := len(roundTrips) - 1 - max(0, n.config.Roster.GetFaultBound()-unreachableCount); index >= 0 {
			limit = max(limit, roundTrips[index])
		}
		n.quorumRoundTrip = min(n.quorumRoundTrip, limit)
	}
}

// GetQuorumRoundTrip returns the smoothed round trip to the (q-1)-th fastest peer, or 0 if it is unknown.
// A faulty peer that the quorum needs can raise it, to at most the lifetime of a pong.
func (n *Node) GetQuorumRoundTrip() time.Duration { return n.quorumRoundTrip }
