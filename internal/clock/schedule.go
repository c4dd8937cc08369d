package clock

import (
	"time"
)

const (
	noLeader = -1
	// fullWaitsAfterFailure is the number of attempts that wait for all members after one has failed. Faulty
	// members that respond first, and then withhold readings or votes, can fail only the attempt after those.
	fullWaitsAfterFailure = 8
	// contentionFactor is how much less often a large group without time opens rounds while one is in progress.
	contentionFactor = 8
)

// schedule decides when this node opens a round. The opener of the newest round opens the next.
// If it does not, the others take over in the order of ranks that each draws at random for
// each takeover, so that faulty members cannot hold the first ranks.
type schedule struct {
	// openAt is when this node opens a round, unless it adopts another member's first.
	openAt time.Duration
	// leader is the opener of the round that this node bracketed from leaderRoundAt and adopted at leaderAdoptedAt, or noLeader.
	leader                         int
	leaderRoundAt, leaderAdoptedAt time.Duration
	// failureCount is the number of this node's attempts since it last adopted a round.
	failureCount  int
	fullWaitCount int
	// omissionCount is the number of attempts that waited for all, omitted a member and failed, since one last succeeded
	// without that wait. Unlike failureCount, other members' rounds do not reset it.
	omissionCount int
	// nonceWaitLimit, unless it is 0, bounds the wait for stragglers' nonces, because a longer one made readings too wide.
	nonceWaitLimit time.Duration
	// connectingUntil is that of awaitConnections, or 0.
	connectingUntil time.Duration
	// foreignOpenAt is when another member last asked for a nonce, or 0.
	foreignOpenAt time.Duration
	// yieldedUntil ends this node's wait for another member's round, or is 0 without one since it last adopted a round.
	yieldedUntil time.Duration
	// awaitedSession is that round's, or nil.
	awaitedSession *session
	// leaderBundleCount is the number of the leader's bundles that have had priority since this node last adopted a round.
	leaderBundleCount int
	// If hasRequest, a client waits for a round whose nonce is created after requestedAt.
	hasRequest  bool
	requestedAt time.Duration
}

func (s *schedule) requestFullWaits(count int) { s.fullWaitCount = max(s.fullWaitCount, count) }

func (s *schedule) takeFullWait() bool {
	waitsForAll := s.fullWaitCount > 0
	s.fullWaitCount = max(s.fullWaitCount-1, 0)
	return waitsForAll
}

// RequestRound asks for a View whose NonceAt is at least now. Concurrent requests share a round.
func (n *Node) RequestRound(now time.Duration) {
	n.schedule.hasRequest, n.schedule.requestedAt = true, now
	if n.schedule.failureCount == 0 {
		n.scheduleExtraRound(now)
	}
	n.advanceState(now)
}

// scheduleCounterTest follows a jump of the source. A counter that stopped looks the same, and only a round
// that begins after now tells them apart. In a large group, f sources that jump together must not each open one.
func (n *Node) scheduleCounterTest(now time.Duration) {
	if n.isSmallGroup() && n.trusted.round != nil {
		n.schedule.hasRequest, n.schedule.requestedAt = true, now
		n.scheduleExtraRound(now)
	}
	n.schedule.openAt = min(n.schedule.openAt, now+n.drawTakeoverDelay())
}

func (n *Node) openRoundIfDue(now time.Duration) {
	switch {
	case now < n.schedule.openAt || !n.hasQuorum():
	case now < n.schedule.connectingUntil && n.trusted.round == nil:
		n.schedule.openAt = n.schedule.connectingUntil + n.drawTakeoverDelay()
	case n.isInLeap(now):
		n.schedule.openAt = now + n.timing.tickInterval
	case !n.expectsAdmission(now), n.isContended(now) && n.config.Random.IntN(contentionFactor) > 0:
		n.schedule.openAt = now + n.drawStagger(n.getStaggerSlot())
	case !n.openBudget.hasReserve(n.config.Self, n.schedule.leader, now):
		n.schedule.openAt = now + n.openBudget.roundCost/4
	default:
		n.openRound(now)
	}
}

// isContended reports whether another round would compete with one in progress, on hosts whose speed no round has measured yet.
func (n *Node) isContended(now time.Duration) bool {
	isInProgress := n.schedule.foreignOpenAt > 0 && now < n.schedule.foreignOpenAt+n.getPhaseTimeout()
	return !n.isSmallGroup() && isInProgress && n.trusted.round == nil
}

// drawStagger returns a delay in which the group as a whole opens about one round each slot.
func (n *Node) drawStagger(slot time.Duration) time.Duration {
	return time.Duration(n.config.Random.Int64N(int64(slot) * int64(len(n.members))))
}

// drawTakeoverDelay returns this node's delay after getTakeoverStart. One that alone lacks a round fetches it sooner.
func (n *Node) drawTakeoverDelay() time.Duration { return n.drawStagger(n.getStaggerSlot()) }

// getTakeoverStart returns the first counter value, not before now, at which the newest round is overdue,
// or the anchor of a member that it omits. Until that anchor expires, it causes at most one takeover each tick.
func (n *Node) getTakeoverStart(now time.Duration) time.Duration {
	if n.trusted.round == nil {
		return now
	}
	start := min(max(now, n.trusted.nonceAt+n.timing.takeoverAge), n.getLeapCheckStart(now))
	if n.getTransferTime() > 0 || !n.isSmallGroup() {
		// On slow links or among many members the takeovers for an anchor would overlap, and delay the round of the omitted member.
		return start
	}
	for index := range n.members {
		if member := &n.members[index]; member.isReachable && member.clock.anchor != nil && now < member.clock.anchorExpiresAt {
			overdueAt := member.clock.anchorExpiresAt - n.timing.roundLifetime + n.timing.takeoverAge
			start = min(start, max(overdueAt, now+n.timing.tickInterval))
		}
	}
	return start
}

// restartSchedule forgets the leader and the backoff, because the conditions have changed.
func (n *Node) restartSchedule(now time.Duration) {
	n.schedule.leader, n.schedule.failureCount = noLeader, 0
	n.schedule.openAt = n.getTakeoverStart(now) + n.drawTakeoverDelay()
}

// scheduleAfterRound follows the adoption of opener's round, whose nonce this node created at nonceAt.
func (n *Node) scheduleAfterRound(opener int, nonceAt, now time.Duration) {
	schedule := &n.schedule
	// Members may order concurrent rounds differently, so among those the lowest index leads.
	isConcurrent := nonceAt <= max(schedule.leaderRoundAt+n.timing.roundInterval/2, schedule.leaderAdoptedAt)
	hasPrecedence := opener == schedule.leader || opener < schedule.leader && now-nonceAt < n.timing.roundLifetime
	if schedule.leader == noLeader || hasPrecedence || !isConcurrent {
		schedule.leader, schedule.leaderRoundAt, schedule.leaderAdoptedAt = opener, nonceAt, now
	}
	schedule.failureCount, schedule.leaderBundleCount, schedule.yieldedUntil, schedule.awaitedSession = 0, 0, 0, nil
	n.load.roundTime = now - nonceAt
	schedule.hasRequest = schedule.hasRequest && n.trusted.nonceAt < schedule.requestedAt
	if schedule.leader == n.config.Self {
		// On a slow network the next round starts earlier, so that it is delivered before the takeover.
		// On a busy host it starts later, and the others await it.
		work := n.getProcessorTime()
		interval := n.timing.takeoverAge - max(0, now-nonceAt-work)*5/4
		interval = min(max(interval, n.timing.roundInterval/2), n.timing.roundInterval)
		schedule.openAt = min(n.trusted.nonceAt+interval+work/3, n.getLeapCheckStart(now))
	} else {
		schedule.openAt = n.getTakeoverStart(now) + n.drawTakeoverDelay()
	}
	if schedule.hasRequest {
		n.scheduleExtraRound(now)
	}
	if schedule.foreignOpenAt > n.trusted.nonceAt {
		n.yieldToForeignRound(now)
	}
}

// scheduleRetry backs off exponentially, until the group as a whole makes two attempts each roundInterval.
func (n *Node) scheduleRetry(now time.Duration) {
	n.schedule.failureCount++
	slot := min(n.timing.staggerSlot<<min(n.schedule.failureCount, 16), n.timing.roundInterval/2)
	delay := slot/2 + n.drawStagger(max(slot, 2*n.getRoundWorkTime()))
	if n.schedule.leader == n.config.Self {
		delay = min(delay, slot)
	}
	n.schedule.openAt = now + delay
}

// scheduleProbe replaces an opener that widens rounds or omits readings. While this node sees
// either, it opens a round at random, at a rate of one each two roundIntervals for the whole group.
func (n *Node) scheduleProbe(now time.Duration) {
	if n.drawStagger(2*n.timing.roundInterval) >= n.timing.tickInterval || n.schedule.leader == n.config.Self {
		return
	}
	if n.getTimeWidth(now) > max(n.timing.targetWidth, n.getRoundWorkTime()) || n.hasUnassessedPeer(now) {
		n.scheduleExtraRound(now)
	}
}
