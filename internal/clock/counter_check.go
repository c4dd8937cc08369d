package clock

import "time"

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
// its reference, and its source stays suspect: among more than f such members, no round helps the next one to drop its reference.
// The zero value is no dispute.
type rateDispute struct {
	// maxGap is the greatest distance of a round from the reference. The newest such round arrived at contradictedAt.
	maxGap, contradictedAt time.Duration
	// hasRecentRound is true while the other members hold rounds, which makes the counter the likelier cause.
	hasRecentRound bool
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
	n.trusted.rateDispute = rateDispute{maxGap: max(dispute.maxGap, gap), contradictedAt: now, hasRecentRound: true}
	return true
}

// hasBadCounter reports whether the node refuses time, and names its counter as the cause.
func (n *Node) hasBadCounter() bool {
	return n.counterCheck.isActive || n.trusted.rateDispute.hasRecentRound
}
