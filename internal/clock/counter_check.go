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
	// While concededDrift lasts after concedeRateDispute, the node's readings report a bad counter. It causes no refusal.
	concededDrift driftCheck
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

// driftCheck follows a source that has left the reference, until two samples prove that it no longer moves in that direction
// faster than the drift bound. No drift above the bound gives such samples. The zero value is no drift.
type driftCheck struct {
	isDrifting, isAhead bool
	// edge is the end of a sample that faces the reference. Of all samples, it is the farthest beyond the drift allowance.
	edge Estimate
}

// addSample records that the source claims source at now.
func (c *driftCheck) addSample(source evidence.Interval, now time.Duration, drift Drift) {
	limit := c.edge.Project(now, drift)
	hasSlowed, hasAdvanced := source.Earliest > limit.Earliest, source.Latest < limit.Earliest
	if c.isAhead {
		hasSlowed, hasAdvanced = source.Latest < limit.Latest, source.Earliest > limit.Latest
	}
	if c.isDrifting = c.isDrifting && !hasSlowed; hasAdvanced {
		c.setEdge(source, now)
	}
}

func (c *driftCheck) setEdge(source evidence.Interval, now time.Duration) {
	edge := source.Latest
	if c.isAhead {
		edge = source.Earliest
	}
	c.edge = NewEstimate(evidence.Interval{Earliest: edge, Latest: edge}, now, now)
}

// startDriftCheck returns a driftCheck that begins with the newest sample.
func (n *Node) startDriftCheck(now time.Duration) driftCheck {
	source := n.getSourceInterval(now)
	reference, _ := n.getSourceReference(source, now)
	check := driftCheck{isDrifting: true, isAhead: getMidpoint(source) > getMidpoint(reference)}
	check.setEdge(source, now)
	return check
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
	// isCommon is true if n-f members may have been contradicted in the newest failed round.
	isCommon bool
	// grownAt is when a round was last more than its width beyond grownGap, which then became its distance from the reference.
	// growthDuration is how long that took, and roundWidth is the width of the newest round.
	grownAt, grownGap, growthDuration, roundWidth time.Duration
}

// isJump reports whether no other member's reference would allow an interval of width that misses this node's by gap.
// The references can differ by the width of a round at each end, and by the rates of both counters.
func (n *Node) isJump(gap, width, now time.Duration) bool {
	referenceAge := now - max(n.trusted.reference.EarliestAt, n.trusted.reference.LatestAt)
	return n.trusted.rateDispute.maxGap == 0 && gap > 2*(width+n.config.Drift.computeError(referenceAge))
}

// deferCounterFault reports whether the node keeps its reference against estimate, which contradicts it. It does not after
// a jump that no other member's reference would allow, nor once the other members' rounds have outlasted the drift.
func (n *Node) deferCounterFault(estimate Estimate, now time.Duration) bool {
	dispute, offered := n.trusted.rateDispute, estimate.Project(now, n.config.Drift)
	gap, width := n.computeReferenceGap(offered, now), offered.GetWidth()
	hasDriftEnded := gap+width < dispute.maxGap
	if gap == 0 || n.isJump(gap, width, now) || hasDriftEnded || n.counterCheck.isActive {
		return false
	}
	n.dropRounds()
	if dispute.maxGap == 0 {
		dispute.grownAt = min(n.trusted.reference.EarliestAt, n.trusted.reference.LatestAt)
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
// readings report a bad counter for as long as the drift may last, so it stays one of those.
func (n *Node) concedeRateDispute(readings []evidence.Reading, session *session, now time.Duration) {
	dispute := n.trusted.rateDispute
	if dispute.maxGap == 0 || !n.hasRecentSample(now) {
		return
	}
	source := session.projectInstant(n.getSourceEstimate(now), n.config.Drift)
	isAgreeing := func(reading *evidence.Reading) bool {
		return reading.Member != n.config.Self && reading.Interval.Overlaps(source)
	}
	n.trusted.rateDispute.isCommon = n.countContradictedMembers(readings, source, dispute.isCommon) >= n.config.Roster.GetAgreementSize()
	if n.trusted.rateDispute.isCommon || !n.exceedsFaultBound(readings, isAgreeing) {
		return
	}
	// The refused rounds replace the counterCheck if they followed the counter for as long as that requires.
	steadySpan := max(dispute.growthDuration, dispute.contradictedAt-dispute.grownAt)
	if steadySpan < n.config.MaxRoundAge || steadySpan/rateResolution < dispute.roundWidth {
		n.counterCheck.startCheck(n.config.MaxRoundAge, now)
	}
	n.counterCheck.concededDrift = n.startDriftCheck(now)
	n.dropReference(now)
}

// renewCounterReport continues the report of a bad counter while the readings of a failed round show that every reachable
// member is contradicted. No member's reference allows that time, so it stays refused after the drift has stopped.
func (n *Node) renewCounterReport(readings []evidence.Reading, session *session, now time.Duration) {
	source := session.projectInstant(n.getSourceEstimate(now), n.config.Drift)
	if n.hasRecentSample(now) && len(readings) >= n.reachableCount && n.countContradictedMembers(readings, source, false) >= len(readings) {
		n.counterCheck.concededDrift.setEdge(n.getSourceInterval(now), now)
	}
}

// countContradictedMembers returns how many members may have seen the same drift as this node, whose source claims source.
// That includes this node, and a reachable member whose reading is pending or absent: the opener may have omitted it.
// If wasCommon, it also includes unreachable members and unavailable sources, which show no end of the drift.
func (n *Node) countContradictedMembers(readings []evidence.Reading, source evidence.Interval, wasCommon bool) (memberCount int) {
	for index := range n.members {
		isContradicted := wasCommon || n.members[index].isReachable
		if len(readings) > 0 && readings[0].Member == index {
			reading := &readings[0]
			isSuspect := reading.State == evidence.SourceSuspect && reading.Interval.Overlaps(source)
			isUnknown := reading.State == evidence.SourcePending || wasCommon && !reading.HasInterval()
			isContradicted, readings = isSuspect || reading.HasBadCounter || isUnknown, readings[1:]
		}
		if isContradicted || index == n.config.Self {
			memberCount++
		}
	}
	return memberCount
}

// recordCounterFault drops the reference, and refuses time until rounds confirm the counter's rate.
func (n *Node) recordCounterFault(now time.Duration) {
	n.counters.CounterFaults++
	n.counterCheck.startCheck(n.config.MaxRoundAge, now)
	n.dropReference(now)
}

// dropReference discards all time state that rests on the counter, except the checkpoints. More than f
// drifting sources look like a bad counter too, and only the checkpoints show their repair.
func (n *Node) dropReference(now time.Duration) {
	checkpoints := n.trusted.checkpoints
	n.dropTimeState(now)
	n.trusted.checkpoints = checkpoints
}

// reportsBadCounter reports whether the node's readings have HasBadCounter.
func (n *Node) reportsBadCounter() bool {
	return n.hasBadCounter() || n.counterCheck.concededDrift.isDrifting
}

// hasBadCounter reports whether the node refuses time, and names its counter as the cause.
func (n *Node) hasBadCounter() bool {
	return n.counterCheck.isActive || n.trusted.rateDispute.hasRecentRound
}
