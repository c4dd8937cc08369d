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
