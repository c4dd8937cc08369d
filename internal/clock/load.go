package clock

import (
	"cmp"
	"time"
)

const (
	// roundWorkFactor is the duration of a round on a busy host, in verifications of one bundle.
	roundWorkFactor = 6
	// extraRoundSpacing is the least distance of a round that is not due from the previous one, in round work times.
	extraRoundSpacing = 3
	// delaySmoothingTime is the period over which the delay of the ticks is averaged.
	delaySmoothingTime = 1500 * time.Millisecond
	// busyPeriod spans many rounds, since a node on a busy host gets a processor at once for some of them.
	busyPeriod = time.Minute
)

// load paces the rounds by this host's speed. Each node verifies 7n/3 signatures a round,
// so on a busy host overlapping rounds would delay each other, and cause more takeovers. It is measured
// locally, so a slow opener cannot make a host seem busy. A small group measures only timerDelay.
type load struct {
	// verifyTime is the smoothed time in which this node verifies n signatures, waits for a processor included.
	verifyTime time.Duration
	// timerDelay is the smoothed delay of the ticks. It shows the load before there is a round to verify.
	timerDelay time.Duration
	// echoTime stands in for verifyTime at an opener, which does not verify its own rounds. See recordEchoTime.
	echoTime time.Duration
	// roundTime is the time from this node's nonce to the delivery of the round that it last adopted.
	roundTime time.Duration
	busyUntil time.Duration
	// backlogEndsAt estimates when this host will have verified the rounds that it has admitted, and
	// demandEndsAt the rounds without priority, had it admitted all. Invariant: both <= lastInputAt + MaxRoundAge.
	backlogEndsAt, demandEndsAt time.Duration
	// leaderRoundEndsAt estimates when this host will have verified the last round that had the leader's priority.
	leaderRoundEndsAt time.Duration
	// lastInputAt is the newest counter value that the node has been given, since AdmitMessage has none.
	lastInputAt time.Duration
}

// RecordVerifyTime notes that checkCount of the checks that AdmitMessage returned took elapsed.
func (n *Node) RecordVerifyTime(checkCount int, elapsed time.Duration) {
	if n.isSmallGroup() || checkCount < n.config.Roster.GetQuorumSize() {
		return
	}
	// The bound limits the effect of one pause of the process.
	sample := min(elapsed*time.Duration(len(n.members))/time.Duration(checkCount), n.timing.phaseTimeout/2)
	n.load.echoTime = 0
	if mean := &n.load.verifyTime; *mean == 0 {
		*mean = sample
	} else if sample > *mean {
		*mean += (sample - *mean) / 2
	} else {
		*mean += (sample - *mean) / 8
	}
}

// recordEchoTime notes how long a quorum took to echo this node's bundle, less the three hops.
// On equally busy hosts, the slowest of a quorum takes about twice the mean time.
func (n *Node) recordEchoTime(elapsed time.Duration) {
	if !n.isSmallGroup() {
		sample := min((elapsed-n.quorumRoundTrip*3/2)/2, n.timing.phaseTimeout/2)
		n.load.echoTime = max(sample, n.load.echoTime*3/4)
		n.load.verifyTime = min(n.load.verifyTime, 2*n.load.echoTime)
	}
}

// recordTimerDelay runs once a tick.
func (n *Node) recordTimerDelay(delay, now time.Duration) {
	wasBusy, tickInterval := n.isBusy(), n.timing.tickInterval
	// With these bounds, one pause of the process makes no host of a small group busy.
	sample, weight := min(delay, tickInterval/2), min(float64(tickInterval)/float64(delaySmoothingTime), 0.5)
	n.load.timerDelay += time.Duration(weight * float64(sample-n.load.timerDelay))
	// A busy host is slow to replace a relay, so the delays must be long beside the lifetime of a round, whatever the group's size.
	if !n.isSmallGroup() && 2*n.getOwnProcessorTime() > max(n.timing.staggerSlot, n.timing.tickInterval*3/5) {
		n.load.busyUntil = now + busyPeriod
	}
	if n.trusted.round == nil && (wasBusy || n.isBusy()) {
		n.redrawStagger(now)
	}
}

// isBusy reports whether a round takes longer on this host or its links than the timing assumes.
func (n *Node) isBusy() bool { return n.getStaggerSlot() > n.timing.staggerSlot }

// GetBusyUntil returns the counter value busyPeriod after the last tick at which the processors alone made this host busy,
// or 0. It stays 0 in a small group.
func (n *Node) GetBusyUntil() time.Duration { return n.load.busyUntil }

// getRoundWorkTime estimates the part of a round's duration that processors or slow links cause.
func (n *Node) getRoundWorkTime() time.Duration {
	return min(max(n.getProcessorTime(), n.getTransferTime()), n.timing.roundInterval)
}

// getOwnProcessorTime estimates the part of a round's duration that processors cause, from this host's delays alone.
func (n *Node) getOwnProcessorTime() time.Duration {
	work := roundWorkFactor * max(n.load.verifyTime, n.load.echoTime, n.load.timerDelay)
	if n.isSmallGroup() && work < n.config.MaxRoundAge/32 {
		return 0
	}
	return work
}

// getProcessorTime adds the duration of the last round on a busy host. The nodes that happen
// to get a processor early would otherwise open most of the needless rounds.
func (n *Node) getProcessorTime() time.Duration {
	work := n.getOwnProcessorTime()
	if 2*work > n.timing.staggerSlot || n.load.lastInputAt < n.load.busyUntil {
		work = max(work, n.load.roundTime)
	}
	return min(work, n.timing.roundInterval)
}

// getTransferTime returns the time for which a round occupies its opener's uplink, or 0 unless the links are slow.
func (n *Node) getTransferTime() time.Duration {
	const bytesPerMember = 2000
	if n.config.GetByteTime == nil {
		return 0
	}
	return n.config.GetByteTime() * bytesPerMember * time.Duration(len(n.members))
}

// getStaggerSlot returns about twice the duration of a round.
func (n *Node) getStaggerSlot() time.Duration {
	return max(n.timing.staggerSlot, 2*n.getRoundWorkTime())
}

// getStragglerTimeout bounds an opener's wait for the responses that it does not need.
func (n *Node) getStragglerTimeout() time.Duration {
	return max(n.timing.stragglerTimeout, n.getRoundWorkTime()/2, min(2*n.getTransferTime(), n.config.Roster.Limits.MaxReadingWidth/2))
}

// scheduleExtraRound opens a round before one is due, once the host has had time for other work.
// The random part lets the members that need one share the first that opens.
func (n *Node) scheduleExtraRound(now time.Duration) {
	openAt := now
	if work := n.getRoundWorkTime(); work > 0 {
		if (extraRoundSpacing+1)*work > n.timing.roundInterval {
			// The leader's next round comes as soon.
			return
		}
		previousAt := max(n.trusted.nonceAt, n.schedule.foreignOpenAt)
		openAt = max(now, previousAt+extraRoundSpacing*work) + time.Duration(n.config.Random.Int64N(int64(work)))
	}
	n.schedule.openAt = min(n.schedule.openAt, openAt)
}

// getPhaseTimeout bounds an opener's wait for the responses that it needs.
func (n *Node) getPhaseTimeout() time.Duration {
	return max(n.timing.phaseTimeout, n.getRoundWorkTime()*3/2)
}

// recordForeignRound notes a round for which this node has created its nonce at nonceAt.
func (n *Node) recordForeignRound(opener int, nonceAt, now time.Duration) {
	if opener != n.config.Self {
		n.schedule.foreignOpenAt = max(n.schedule.foreignOpenAt, nonceAt)
		n.yieldToForeignRound(now)
	}
}

// recordStep extends the wait for the first foreign round that has advanced since this node last adopted one. A round
// that starts later would finish later, and slow that one. Its opener can delay the node by at most three steps.
func (n *Node) recordStep(opener int, advanced *session, now time.Duration) {
	schedule := &n.schedule
	if opener == n.config.Self || !n.isBusy() || n.isSmallGroup() {
		return
	}
	if schedule.awaitedSession = cmp.Or(schedule.awaitedSession, advanced); schedule.awaitedSession == advanced {
		schedule.yieldedUntil = max(schedule.yieldedUntil, now+n.getRoundWorkTime())
		n.yieldToForeignRound(now)
	}
}

// yieldToForeignRound keeps this node's round from overlapping another member's on a busy host. Faulty openers
// gain little from it: a node waits once, and after that the group still opens one round each slot.
func (n *Node) yieldToForeignRound(now time.Duration) {
	if !n.isBusy() || n.schedule.leader == n.config.Self {
		return
	}
	schedule := &n.schedule
	if schedule.yieldedUntil == 0 {
		schedule.yieldedUntil = now + n.getRoundWorkTime()*3/2
	}
	n.redrawStagger(max(now, schedule.yieldedUntil))
}

// redrawStagger replaces the time of this node's round, whatever its reason, by that of an ordinary takeover.
func (n *Node) redrawStagger(now time.Duration) {
	n.schedule.openAt = n.getTakeoverStart(now) + n.drawStagger(n.getStaggerSlot())
}

// awaitConnections postpones the first round of a large group while peers connect for the first time.
// It would omit the members that connect next, and each of them would then open another.
func (n *Node) awaitConnections(peer int, now time.Duration) {
	member := &n.members[peer]
	if !member.wasReachable && !n.isSmallGroup() && n.trusted.round == nil {
		// One of n busy members would otherwise soon see a gap between its handshakes.
		n.schedule.connectingUntil = now + max(n.timing.staggerSlot, min(n.timing.roundInterval, 8*n.getRoundWorkTime()))
	}
	if member.wasReachable = true; n.reachableCount == len(n.members) {
		n.schedule.connectingUntil = 0
	}
}
