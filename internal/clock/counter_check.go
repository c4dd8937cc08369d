package clock

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

const (
	// rateResolution is the ratio of a measured span to the width of each round that delimits
	// it. At 1,000, a rate error of 0.2% beyond the drift bound contradicts the first round.
	rateResolution = 1000
	// maxSpanFactor bounds the growth of minSpan, in units of MaxRoundAge.
	maxSpanFactor = 64
)

// counterCheck is the refusal that follows a contradiction of the counter. It ends when
// two rounds far enough apart, and all rounds between them, agree with the counter.
type counterCheck struct {
	isActive bool
	// minSpan is the least distance of the two rounds. It doubles with each relapse soon after
	// endedAt, so that a small rate error, which takes longer to show, is refused most of the time.
	minSpan, endedAt time.Duration
	// If hasFirst, the first of the two rounds was adopted at firstAt and had the width firstWidth.
	hasFirst            bool
	firstAt, firstWidth time.Duration
	// reportedUntil is when the node's readings stop reporting a bad counter after concedeRateDispute. It causes no refusal.
	reportedUntil time.Duration
}

func (p *counterCheck) startCheck(maxRoundAge, now time.Duration) {
	switch {
	case p.isActive:
	case p.minSpan > 0 && now-p.endedAt < maxSpanFactor*maxRoundAge:
		p.minSpan = min(2*p.minSpan, maxSpanFactor*maxRoundAge)
	default:
		p.minSpan = maxRoundAge
	}
	p.isActive, p.hasFirst = true, false
}

// recordRound records an adopted round that agreed with all rounds since the contradiction.
func (p *counterCheck) recordRound(width, now time.Duration) {
	span := now - p.firstAt
	switch {
	case !p.isActive:
	case p.hasFirst && span >= p.minSpan && span/rateResolution >= max(width, p.firstWidth):
		p.isActive, p.endedAt = false, now
	case !p.hasFirst || width < p.firstWidth/2:
		p.hasFirst, p.firstAt, p.firstWidth = true, now, width
	}
}

// rateDispute is the state after rounds have left the reference gradually, together with the node's source. The counter may
// be outside its drift bound. Or more than f sources drift, and contradict the other members a little later. So the node keeps
// its reference, and its source stays suspect, until the drift has ended or the group needs its reading.
// The zero value is no dispute.
type rateDispute struct {
	// maxGap is the greatest distance of a round from the reference. The newest such round arrived at contradictedAt.
	maxGap, contradictedAt time.Duration
	// hasRecentRound is true while the other members hold rounds, which makes the counter the likelier cause.
	hasRecentRound bool
	// driftDuration is how long the rounds took to leave the reference.
	driftDuration time.Duration
	// grownAt is when a round was last more than its width beyond grownGap, which then became its distance from the reference.
	// growthDuration is how long that took, and roundWidth is the width of the newest round.
	grownAt, grownGap, growthDuration, roundWidth time.Duration
}

// deferCounterFault reports whether the node keeps its reference against estimate, which contradicts it. It does not after
// a jump that no other member's reference would allow, nor once the other members' rounds have outlasted the drift.
func (n *Node) deferCounterFault(estimate Estimate, now time.Duration) bool {
	dispute, offered := n.trusted.rateDispute, estimate.Project(now, n.config.Drift)
	gap, width := n.computeReferenceGap(offered, now), offered.GetWidth()
	// Another member's reference can differ by the width of a round at each end, and by the rates of both counters.
	referenceAge := now - max(n.trusted.reference.EarliestAt, n.trusted.reference.LatestAt)
	isJump := dispute.maxGap == 0 && gap > 2*(width+n.config.Drift.computeError(referenceAge))
	hasDriftEnded := gap+width < dispute.maxGap
	if gap == 0 || isJump || hasDriftEnded || n.counterCheck.isActive {
		return false
	}
	n.dropRounds()
	if dispute.maxGap == 0 {
		dispute.grownAt = min(n.trusted.reference.EarliestAt, n.trusted.reference.LatestAt)
		dispute.driftDuration = now - dispute.grownAt
	}
	if dispute.maxGap == 0 || gap > dispute.grownGap+width {
		dispute.grownAt, dispute.grownGap, dispute.growthDuration = now, gap, now-dispute.grownAt
	}
	dispute.maxGap, dispute.contradictedAt, dispute.roundWidth, dispute.hasRecentRound = max(dispute.maxGap, gap), now, width, true
	n.trusted.rateDispute = dispute
	return true
}

// concedeRateDispute blames the counter if, in the readings of a failed round, f+1 members agree with the source. The counter
// may have been repaired, so the node must not count among the f. It does not once n-f members may be contradicted. Its
// readings report a bad counter until a lasting drift would have made its source suspect again, so it stays one of those.
func (n *Node) concedeRateDispute(readings []evidence.Reading, session *session, now time.Duration) {
	dispute := n.trusted.rateDispute
	if dispute.maxGap == 0 || !n.hasRecentSample(now) {
		return
	}
	source := session.projectInstant(n.getSourceEstimate(now), n.config.Drift)
	isAgreeing := func(reading *evidence.Reading) bool {
		return reading.Member != n.config.Self && reading.Interval.Overlaps(source)
	}
	if !n.exceedsFaultBound(readings, isAgreeing) || n.countContradictedMembers(readings, source) >= n.config.Roster.GetAgreementSize() {
		return
	}
	// The refused rounds replace the counterCheck if they followed the counter for as long as that requires.
	steadySpan := max(dispute.growthDuration, dispute.contradictedAt-dispute.grownAt)
	if steadySpan < n.config.MaxRoundAge || steadySpan/rateResolution < dispute.roundWidth {
		n.counterCheck.startCheck(n.config.MaxRoundAge, now)
	}
	n.counterCheck.reportedUntil = now + min(2*dispute.driftDuration, maxSpanFactor*n.config.MaxRoundAge)
	n.dropReference(now)
}

// countContradictedMembers returns how many members may have seen the same drift as this node, whose source claims source.
// That includes this node, and a reachable member whose reading is pending or absent: the opener may have omitted it.
func (n *Node) countContradictedMembers(readings []evidence.Reading, source evidence.Interval) (memberCount int) {
	for index := range n.members {
		isContradicted := n.members[index].isReachable
		if len(readings) > 0 && readings[0].Member == index {
			reading := &readings[0]
			isSuspect := reading.State == evidence.SourceSuspect && reading.Interval.Overlaps(source)
			isContradicted, readings = isSuspect || reading.HasBadCounter || reading.State == evidence.SourcePending, readings[1:]
		}
		if isContradicted || index == n.config.Self {
			memberCount++
		}
	}
	return memberCount
}

// dropReference discards all time state that rests on the counter, except the checkpoints. More than f
// drifting sources look like a bad counter too, and only the checkpoints show their repair.
func (n *Node) dropReference(now time.Duration) {
	checkpoints := n.trusted.checkpoints
	n.dropTimeState(now)
	n.trusted.checkpoints = checkpoints
}

// reportsBadCounter reports whether a reading that the node takes at now has HasBadCounter.
func (n *Node) reportsBadCounter(now time.Duration) bool {
	return n.hasBadCounter() || now < n.counterCheck.reportedUntil
}

// hasBadCounter reports whether the node refuses time, and names its counter as the cause.
func (n *Node) hasBadCounter() bool {
	return n.counterCheck.isActive || n.trusted.rateDispute.hasRecentRound
}
