package clock

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

const (
	// A node of a small group pings every peer once in this number of ticks: the first
	// up to the width narrowWidth, the last from targetWidth on, and the second in between.
	slowPingCycle, normalPingCycle, fastPingCycle = 30, 12, 6
	narrowWidth                                   = 1500 * time.Microsecond
	// largeGroupPingTargetCount is the size of the sample of peers from which a node of a large
	// group estimates the quorum's round trip. It does not narrow, which would cost n² messages.
	largeGroupPingTargetCount = 32
)

// peerClock maps one peer's source to this node's counter. Whatever a faulty
// peer puts in its pongs and anchors affects only its own estimate.
type peerClock struct {
	// pong is the newest pong or nil, and it arrived at pongAt.
	pong   *PongMessage
	pongAt time.Duration
	// roundTrip is the smoothed round trip, or 0 without a pong. Samples are seconds
	// apart, so it falls to a faster one at once, and rises halfway to a slower one.
	roundTrip time.Duration
	// anchor is from the peer's newest delivered reading if that was valid, and otherwise nil.
	anchor          *evidence.Anchor
	anchorExpiresAt time.Duration
	// If hasEstimate, estimate is the intersection of the pairs of an anchor and a pong since the last contradiction.
	estimate    Estimate
	hasEstimate bool
}

func newPingTargets(config Config) rotation {
	targets := newRotation(config)
	if config.Roster.IsLargeGroup() {
		targets.peers = targets.peers[:largeGroupPingTargetCount]
	}
	return targets
}

// sendPings pings the next peers in the rotation. Pings are most of the protocol's messages, so their rate follows the need.
func (n *Node) sendPings(now time.Duration) {
	count := 1
	if n.isSmallGroup() {
		cycle := slowPingCycle
		if width := n.getTimeWidth(now); width > n.timing.targetWidth {
			cycle = fastPingCycle
		} else if width > narrowWidth {
			cycle = normalPingCycle
		}
		count = (n.reachableCount - 1 + cycle - 1) / cycle
	}
	for range count {
		if peer, isFound := n.pingTargets.takeNext(n.members); isFound {
			n.sendPing(peer, now)
		}
	}
}

func (n *Node) sendPing(peer int, now time.Duration) {
	n.sendMessage(peer, &PingMessage{CounterID: n.counterID, Counter: now})
}

func (n *Node) handlePing(peer int, ping *PingMessage, now time.Duration) {
	if exchange := &n.members[peer].exchange; !exchange.hasSentPong || now-exchange.pongSentAt >= n.timing.tickInterval/4 {
		exchange.hasSentPong, exchange.pongSentAt = true, now
		n.sendMessage(peer, &PongMessage{Ping: *ping, CounterID: n.counterID, Counter: now, Drift: n.config.Drift})
	}
}

func (n *Node) handlePong(peer int, pong *PongMessage, now time.Duration) {
	clock, roundTrip := &n.members[peer].clock, now-pong.Ping.Counter
	if pong.Ping.CounterID != n.counterID || roundTrip < 0 {
		return
	}
	if clock.pong == nil {
		clock.roundTrip = roundTrip
	}
	clock.pong, clock.pongAt, clock.roundTrip = pong, now, min(roundTrip, (clock.roundTrip+roundTrip)/2)
	clock.updateEstimate(now, n.config.Drift)
}

func (n *Node) recordAnchors(round *evidence.Round, now time.Duration) {
	for index := range round.Readings {
		reading := &round.Readings[index]
		clock, isValid := &n.members[reading.Member].clock, reading.State == evidence.SourceValid && !reading.HasBadCounter
		if !isValid || clock.anchor == nil || clock.anchor.CounterID != reading.Anchor.CounterID {
			clock.anchor, clock.hasEstimate = nil, false
		}
		if isValid {
			clock.anchor, clock.anchorExpiresAt = new(reading.Anchor), now+n.timing.readingLifetime
			clock.updateEstimate(now, n.config.Drift)
		}
	}
}

// updateEstimate ages the anchor on the peer's counter to the instant of the pong, which this node brackets on its own.
func (c *peerClock) updateEstimate(now time.Duration, drift Drift) {
	if c.anchor == nil || c.pong == nil || c.anchor.CounterID != c.pong.CounterID {
		return
	}
	atPong := NewEstimate(c.anchor.Interval, c.anchor.Counter, c.anchor.Counter).Project(c.pong.Counter, c.pong.Drift)
	if !atPong.IsInReadingRange() {
		return
	}
	estimate := NewEstimate(atPong, c.pong.Ping.Counter, c.pongAt)
	if c.hasEstimate {
		estimate, _ = c.estimate.intersectEstimate(estimate, now, drift)
	}
	c.estimate, c.hasEstimate = estimate, true
}

// narrowTime applies the n-f rule to all members' estimates at now. It never extends the life of a round.
func (n *Node) narrowTime(now time.Duration) {
	if !n.isSmallGroup() || n.trusted.round == nil || n.probation.isActive || n.isInLeap(now) {
		return
	}
	intervals := make([]evidence.Interval, 0, len(n.members))
	if n.getSourceState(now) == evidence.SourceValid {
		intervals = append(intervals, n.source.estimate.Project(now, n.config.Drift))
	}
	for index := range n.members {
		if clock := &n.members[index].clock; clock.hasEstimate && now <= clock.anchorExpiresAt {
			intervals = append(intervals, clock.estimate.Project(now, n.config.Drift))
		}
	}
	if interval, hasTime := n.config.Roster.Intersect(intervals); hasTime {
		n.tightenTime(NewEstimate(interval, now, now), now)
	}
}

func (n *Node) updateQuorumRoundTrip() {
	var roundTrips []time.Duration
	for _, peer := range n.pingTargets.peers {
		if member := &n.members[peer]; member.isReachable && member.clock.pong != nil {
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
	// The first pongs come from the nearest peers, so a partial sample would understate the minimum.
	if len(roundTrips) >= neededCount {
		if roundTrip := roundTrips[neededCount-1]; n.minQuorumRoundTrip == 0 || roundTrip < n.minQuorumRoundTrip {
			n.minQuorumRoundTrip = roundTrip
		}
	}
}

// GetQuorumRoundTrip returns the smoothed round trip to the (q-1)-th fastest peer, or 0 if it is unknown.
func (n *Node) GetQuorumRoundTrip() time.Duration { return n.quorumRoundTrip }
