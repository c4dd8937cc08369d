package history

import (
	"math"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// computeLostPeriod returns an interval that encloses those of member's lost bulletins. A faulty sender can have
// a batch stamped before its predecessors. But a voter echoes it only in its epoch, once its opening entry is certified,
// and within WindowBytes sequences of a certified link. The voters held it before the closing expired.
func (p *Part) computeLostPeriod(member int) evidence.Interval {
	limits, head := p.File.Roster.Limits, p.Store.GetHeads()[member]
	period := evidence.Interval{Earliest: math.MinInt64, Latest: p.closing.Load().Certificate.Expiry.Add(limits.MaxReadingWidth)}
	raiseStart := func(precedingTime evidence.Time, isKnown bool) {
		if isKnown {
			period.Earliest = max(period.Earliest, precedingTime.Add(-limits.MaxStampWidth))
		}
	}
	raiseStart(p.File.GetStartTime())
	raiseStart(p.findOpeningTime(member, head))
	if window := uint64(limits.WindowBytes); head.LastSequence > window {
		record, err := p.Store.GetRecord(member, head.LastSequence-window)
		raiseStart(record.Interval.Earliest, err == nil)
	}
	return period
}

// findOpeningTime returns the start of the stamp of head.Opening, if the store can read that link.
func (p *Part) findOpeningTime(member int, head evidence.Head) (earliest evidence.Time, isFound bool) {
	if cached, isCached := p.openingTimes.Load(head.Opening); isCached {
		return cached.(evidence.Time), true
	}
	if link := findOpeningLink(p.Store.NewLinkReader(), member, head, 0); link != nil {
		earliest, isFound = link.Stamp.Earliest, true
		p.openingTimes.Store(head.Opening, earliest)
	}
	return earliest, isFound
}
