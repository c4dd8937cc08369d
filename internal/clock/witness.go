package clock

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// The flags of a reading, in the low byte of its Anchor.CounterID. The next byte is the shiftSize of a recent shift, or 0.
const (
	// flagNoEnvelope: the member has adopted no round on this counter, so it would not have noticed a jump.
	flagNoEnvelope uint64 = 1 << iota
	// flagHoldover: the member is in holdover. If the reading is valid, its intervals cover the holdover time.
	flagHoldover
	// flagStepped: the member has proof that it counts among the faulty ones at the instant of the round.
	flagStepped
	// flagDrifting: a drift of its samples' centers has contradicted the member, and has kept its rate since.
	flagDrifting

	flagMask uint64 = 0xffff
)

// witnessedHoldoverTime is how long after its probation a holdover lasts that has only f+1 witnesses, which are too wide to decide.
const witnessedHoldoverTime = 15 * time.Minute

// support is what the other members' readings have shown since the source last contradicted its own samples.
type support struct {
	// isVouched is true if f+1 counted readings overlapped the source. If isWitnessed, they were of witnesses:
	// members that are not in holdover. If isConfirmed, they also missed the holdover time.
	isVouched, isWitnessed, isConfirmed bool
	// isOutvoted is true if a round overlapped the envelope and missed the source, which still misses the envelope.
	isOutvoted bool
}

// isDisproved reports whether the source has jumped, and a round has shown that the counter was not the cause.
func (h *holdover) isDisproved() bool { return h.isOutvoted && h.hasLeftRun }

func hasFlag(reading *evidence.Reading, flags uint64) bool {
	return reading.Anchor.CounterID&flags != 0
}

func (n *Node) getReadingFlags(now time.Duration) (flags uint64) {
	holdover := &n.holdover
	if !n.trusted.envelope.isSet() {
		flags |= flagNoEnvelope
	}
	if holdover.isActive {
		flags |= flagHoldover
	}
	if now < holdover.steppedUntil || holdover.isStepUnreported || holdover.isCommon && n.source.isSuspect {
		flags |= flagStepped
	}
	if holdover.isDrifting {
		flags |= flagDrifting
	}
	if now < n.track.shiftedUntil {
		flags |= uint64(uint8(n.track.shiftSize)) << 8
	}
	return flags
}

func countReadings(readings []evidence.Reading, isMatch func(*evidence.Reading) bool) (matchCount int) {
	for index := range readings {
		if isMatch(&readings[index]) {
			matchCount++
		}
	}
	return matchCount
}

func countFlagged(readings []evidence.Reading, flags uint64) int {
	return countReadings(readings, func(reading *evidence.Reading) bool { return hasFlag(reading, flags) })
}

// sharesCommonFault reports whether this member and at least f others have a fault at the instant of readings.
// A recent step proves that. A drift or a shift does not, so n-f members must have it.
func (n *Node) sharesCommonFault(readings []evidence.Reading, now time.Duration) bool {
	roster := n.config.Roster
	// Sources that are wider than a common step notice only a shift.
	hasSameShift := func(reading *evidence.Reading) bool {
		size := int(int8(reading.Anchor.CounterID >> 8))
		difference := size - int(n.track.shiftSize)
		return size != 0 && max(difference, -difference) <= 1
	}
	if now < min(n.holdover.steppedUntil, n.track.shiftedUntil) && countReadings(readings, hasSameShift) >= roster.GetAgreementSize() {
		return true
	}
	// Correct sources that move within their claimed error can contradict the samples from before a repair.
	flags := n.getReadingFlags(now)
	hasOwnProof := flags&flagStepped != 0 || n.exceedsClaimedError(now)
	return flags&(flagStepped|flagDrifting) != 0 && (countFlagged(readings, flagStepped) > roster.GetFaultBound() ||
		hasOwnProof && countFlagged(readings, flagStepped|flagDrifting) >= roster.GetAgreementSize())
}

// joinCommonDrift starts the holdover if the source shares a drift that has already contradicted more than f members.
func (n *Node) joinCommonDrift(readings []evidence.Reading, now time.Duration) {
	if n.holdover.isActive || !n.trusted.envelope.isSet() || countFlagged(readings, flagDrifting) <= n.config.Roster.GetFaultBound() {
		return
	}
	if n.track.isDrifting && n.hasRecentSample(now) {
		origin := n.track.run.earliestOrigin
		if n.track.rates.low > 0 {
			origin = n.track.run.latestOrigin
		}
		n.recordContradiction(contradiction{base: origin, offered: n.getSourceInterval(now), age: now - origin.LatestAt}, now)
		n.holdover.isDrifting = false
	}
}

// updateSupport compares a source in holdover with a bundle. agreed is its interval, or zero if it yields no time.
func (n *Node) updateSupport(readings []evidence.Reading, agreed evidence.Interval, session *session, now time.Duration) {
	holdover, roster, drift := &n.holdover, n.config.Roster, n.config.Drift
	if n.joinCommonDrift(readings, now); !holdover.isActive || !n.hasRecentSample(now) {
		return
	}
	isCommon := n.sharesCommonFault(readings, now)
	if isCommon {
		holdover.isCommon, holdover.blamesCounter, holdover.support = true, false, support{isOutvoted: holdover.isOutvoted}
		holdover.hasCanceledOffset = holdover.hasCanceledOffset && holdover.hasSettled(now)
	}
	if isCommon && agreed == (evidence.Interval{}) {
		// The counters may have stopped together, and no round can show whether they did.
		n.dropRounds()
	}
	if session.nonceAt < holdover.contradictedAt {
		return
	}
	// Every member that shares the step has polled its source by then.
	holdover.isStepUnreported = holdover.isStepUnreported && session.nonceAt < holdover.contradictedAt+n.source.pollPeriod

	// A common fault has moved the group's time away from the holdover time. Later rounds, and members that share the fault, may repeat it.
	hasMovedTime := holdover.isCommon && holdover.isOnProbation(now) && n.computeEnvelopeGap(holdover.base.Project(now, drift), now) > 0
	source := session.projectInstant(n.getSourceEstimate(now), drift)
	if agreed != (evidence.Interval{}) {
		if n.computeEnvelopeGap(NewEstimate(agreed, session.nonceAt, session.pathAt).Project(now, drift), now) == 0 {
			holdover.isOutvoted = !agreed.Overlaps(source)
		}
		if !agreed.Overlaps(source) {
			holdover.support = support{isOutvoted: holdover.isOutvoted}
			return
		}
		holdover.isCommon = isCommon || hasMovedTime
	}
	// A slow round overlaps a wrong source too. If several such sources then prevent all rounds, only a failed one can show that.
	missesSource := func(reading *evidence.Reading) bool {
		return roster.IsCounted(reading) && !reading.Interval.Overlaps(source)
	}
	if countReadings(readings, missesSource) > roster.GetFaultBound() {
		holdover.support = support{isOutvoted: holdover.isOutvoted}
		return
	}
	if holdover.isDisproved() {
		if !n.refutesEnvelope(readings, source, session) {
			return
		}
		holdover.isOutvoted = false
	}
	alternative := session.projectInstant(n.getAlternativeTime(now), drift)
	voucherCount, witnessCount, confirmationCount := n.countSupport(readings, source, alternative, hasMovedTime)
	isWitnessed, isConfirmed := witnessCount > roster.GetFaultBound() && !holdover.isCommon, confirmationCount > roster.GetFaultBound()
	// An opener can omit readings, so one bundle withdraws no support.
	holdover.isVouched = holdover.isVouched || voucherCount > roster.GetFaultBound()
	holdover.isWitnessed, holdover.isConfirmed = holdover.isWitnessed || isWitnessed, holdover.isConfirmed || isConfirmed

	isDecided := isConfirmed || witnessCount >= roster.GetAgreementSize() ||
		isWitnessed && now >= holdover.probationEndsAt+witnessedHoldoverTime
	if isDecided && !holdover.isOnProbation(now) && !n.missesEnvelope(now) {
		n.endHoldover()
	}
}

// refutesEnvelope reports whether f+1 witnesses miss the envelope. One that has rebooted since this node's last round may share a lie.
func (n *Node) refutesEnvelope(readings []evidence.Reading, source evidence.Interval, session *session) bool {
	envelope := session.projectInstant(n.getLeapEnvelope(), n.config.Drift)
	return countReadings(readings, func(reading *evidence.Reading) bool {
		isWitness := n.config.Roster.IsCounted(reading) && !hasFlag(reading, flagHoldover|flagNoEnvelope) &&
			reading.Anchor.CounterID&^flagMask == n.members[reading.Member].counterID
		return isWitness && reading.Interval.Overlaps(source) && !reading.Interval.Overlaps(envelope)
	}) > n.config.Roster.GetFaultBound()
}

func (n *Node) recordLies(round *evidence.Round) {
	for index := range round.Readings {
		reading, lie := &round.Readings[index], offsetRange{}
		if reading.HasInterval() && !hasFlag(reading, flagHoldover) && !reading.Interval.Overlaps(round.Interval) {
			lie = computeOffsetRange(reading.Interval, round.Interval)
		}
		n.members[reading.Member].lie, n.members[reading.Member].counterID = lie, reading.Anchor.CounterID&^flagMask
	}
}

// countSupport counts the other members' counted readings that overlap source, those of witnesses, and those that miss alternative.
func (n *Node) countSupport(
	readings []evidence.Reading, source, alternative evidence.Interval, hasMovedTime bool,
) (voucherCount, witnessCount, confirmationCount int) {
	for index := range readings {
		reading := &readings[index]
		// The source may have jumped to a lie that the member has told before.
		lie, offset := n.members[reading.Member].lie, n.holdover.offset
		sharesOffset := lie != offsetRange{} && lie.low <= offset.high && offset.low <= lie.high
		isCredible := reading.Member != n.config.Self && !hasFlag(reading, flagNoEnvelope) && !sharesOffset
		if !isCredible || !n.config.Roster.IsCounted(reading) || !reading.Interval.Overlaps(source) {
			continue
		}
		if voucherCount++; !hasFlag(reading, flagHoldover) {
			witnessCount++
		}
		// A member does not notice a common jump within the width of its reading.
		gap, mayShareFault := computeGap(reading.Interval, alternative), hasMovedTime && hasFlag(reading, flagHoldover)
		if !mayShareFault && (gap > reading.Interval.GetWidth() || gap > 0 && !n.holdover.isCommon) {
			confirmationCount++
		}
	}
	return voucherCount, witnessCount, confirmationCount
}
