package clock

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// The flags of a reading, in the low byte of its Anchor.CounterID.
const (
	// flagNoEnvelope: the member has adopted no round on this counter, so it would not have noticed a jump.
	flagNoEnvelope uint64 = 1 << iota
	// flagHoldover: the member is in holdover. If the reading is valid, its intervals cover the holdover time.
	flagHoldover
	// flagStepped: the member has proof that it counts among the faulty ones at the instant of the round.
	flagStepped
	// flagMoving: the centers of its samples move against its counter. That is no proof.
	flagMoving

	flagMask uint64 = 0xff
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
	if isDrifting, _ := n.findDrift(now); isDrifting || now < n.track.shiftedUntil {
		flags |= flagMoving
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

// showsCommonFault reports whether more than f members have a fault at the instant of readings. For
// flagMoving, which a correct member can have, it requires more than f besides those that may be lying.
func (n *Node) showsCommonFault(readings []evidence.Reading) bool {
	countFlagged := func(flags uint64) int {
		return countReadings(readings, func(reading *evidence.Reading) bool { return hasFlag(reading, flags) })
	}
	return countFlagged(flagStepped) > n.config.Roster.GetFaultBound() ||
		countFlagged(flagStepped|flagMoving) >= n.config.Roster.GetAgreementSize()
}

// joinCommonDrift starts the holdover if the source shares a drift that has already contradicted more than f members.
func (n *Node) joinCommonDrift(readings []evidence.Reading, now time.Duration) {
	contradictedCount := countReadings(readings, func(reading *evidence.Reading) bool {
		return hasFlag(reading, flagHoldover) && hasFlag(reading, flagMoving)
	})
	if n.holdover.isActive || !n.trusted.envelope.isSet() || contradictedCount <= n.config.Roster.GetFaultBound() {
		return
	}
	if isDrifting, isAhead := n.findDrift(now); isDrifting && n.showsCommonFault(readings) {
		origin := n.track.run.earliestOrigin
		if isAhead {
			origin = n.track.run.latestOrigin
		}
		event := contradiction{base: origin, offered: n.getSourceInterval(now), age: now - origin.LatestAt, isAhead: isAhead}
		n.recordContradiction(event, now)
	}
}

// updateSupport compares a source in holdover with a bundle. agreed is its interval, or zero if it yields no time.
func (n *Node) updateSupport(readings []evidence.Reading, agreed evidence.Interval, session *session, now time.Duration) {
	holdover, roster, drift := &n.holdover, n.config.Roster, n.config.Drift
	if n.joinCommonDrift(readings, now); !holdover.isActive || !n.hasRecentSample(now) {
		return
	}
	isCommon := n.getReadingFlags(now)&(flagStepped|flagMoving) != 0 && n.showsCommonFault(readings)
	if isCommon {
		holdover.isCommon, holdover.blamesCounter, holdover.support = true, false, support{isOutvoted: holdover.isOutvoted}
		holdover.hasCanceledOffset = holdover.hasCanceledOffset && holdover.hasSettled(now)
	}
	if session.nonceAt < holdover.contradictedAt {
		return
	}
	// Every member that shares the step has polled its source by then.
	holdover.isStepUnreported = holdover.isStepUnreported && session.nonceAt < holdover.contradictedAt+n.source.pollPeriod

	source := session.projectInstant(n.getSourceEstimate(now), drift)
	if agreed != (evidence.Interval{}) {
		if n.computeEnvelopeGap(NewEstimate(agreed, session.nonceAt, session.pathAt).Project(now, drift), now) == 0 {
			holdover.isOutvoted = !agreed.Overlaps(source)
		}
		if !agreed.Overlaps(source) {
			holdover.support = support{isOutvoted: holdover.isOutvoted}
			return
		}
		holdover.isCommon = isCommon
	}
	if holdover.isDisproved() {
		return
	}
	alternative := session.projectInstant(n.getAlternativeTime(now), drift)
	voucherCount, witnessCount, confirmationCount := n.countSupport(readings, source, alternative)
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

func (n *Node) recordLies(round *evidence.Round) {
	for index := range round.Readings {
		reading, lie := &round.Readings[index], offsetRange{}
		if reading.HasInterval() && !hasFlag(reading, flagHoldover) && !reading.Interval.Overlaps(round.Interval) {
			lie = computeOffsetRange(reading.Interval, round.Interval)
		}
		n.members[reading.Member].lie = lie
	}
}

// countSupport counts the other members' counted readings that overlap source, those of witnesses, and those that miss alternative.
func (n *Node) countSupport(
	readings []evidence.Reading, source, alternative evidence.Interval,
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
		if gap := computeGap(reading.Interval, alternative); gap > reading.Interval.GetWidth() || gap > 0 && !n.holdover.isCommon {
			confirmationCount++
		}
	}
	return voucherCount, witnessCount, confirmationCount
}
