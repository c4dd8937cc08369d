package history

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// Gap is sequences of which no read returns a record, even if a store has one. As an error it wraps store.ErrNotStored.
type Gap struct { //nolint:errname // Only a read within it uses it as an error.
	evidence.Gap
	SenderIndex int
	// IsUndeclared marks a loss that an earlier release has recorded only in this data directory. No export can span it.
	IsUndeclared bool
	// part is that of Epoch.
	part *Part
}

func (g *Gap) Error() string {
	return fmt.Sprintf("%s of %s are lost or were never issued: the group has continued after them since a restore from backups",
		g.SequenceRange, g.Sender)
}

// Unwrap returns store.ErrNotStored.
func (*Gap) Unwrap() error { return store.ErrNotStored }

// IsLoss reports whether err wraps a *Gap.
func IsLoss(err error) bool {
	_, isLoss := errors.AsType[*Gap](err)
	return isLoss
}

// ListGaps returns the gaps within and at the end of p. Each sender's are in ascending order.
func (p *Part) ListGaps() []*Gap {
	if end := p.end.Load(); end != nil {
		return end.gaps
	}
	return nil
}

// ListGaps returns those of all parts, in their order.
func (h *History) ListGaps() (gaps []*Gap) {
	for _, part := range h.ListParts() {
		gaps = append(gaps, part.ListGaps()...)
	}
	return gaps
}

// IsLost reports whether record is in a gap. An empty record is in none.
func (h *History) IsLost(record *evidence.Record) bool {
	sender, isKnown := h.FindSender(record.Sender)
	return isKnown && slices.ContainsFunc(h.ListParts(), func(part *Part) bool {
		return findGap(part.ListGaps(), sender, record.Sequence) != nil
	})
}

// findGap returns the one of gaps that has sequence of sender, or nil.
func findGap(gaps []*Gap, sender int, sequence uint64) *Gap {
	for _, gap := range gaps {
		if gap.SenderIndex == sender && gap.Contains(sequence) {
			return gap
		}
	}
	return nil
}

// SelectGaps returns the gaps that are a loss for a read with filter. The ids and topics in a gap are unknown.
func (h *History) SelectGaps(filter store.Filter) []*Gap {
	return slices.DeleteFunc(h.ListGaps(), func(gap *Gap) bool { return !gap.IsLossFor(filter.Sender != nil, 0) || !gap.MayMatch(filter) })
}

// MayMatch reports whether filter may select a bulletin in g.
func (g *Gap) MayMatch(filter store.Filter) bool {
	return (filter.Sender == nil || *filter.Sender == g.SenderIndex) && (filter.Range == nil || g.mayOverlap(*filter.Range))
}

// mayOverlap reports whether the interval of a bulletin in g may overlap period. Its voters held it before the closing expired.
func (g *Gap) mayOverlap(period evidence.Interval) bool {
	if g.PrecedesMembership { // Its bulletins are of an epoch that a recovery has undone, the last one at the latest.
		recovery := g.part.end.Load().recovery
		return period.Earliest <= recovery.PreviousClosing.Certificate.Expiry.Add(recovery.Roster.Limits.MaxReadingWidth)
	}
	latest := g.part.end.Load().closing.Certificate.Expiry.Add(g.part.File.Roster.Limits.MaxReadingWidth)
	return period.Earliest <= latest && g.computeEarliest() <= period.Latest
}

// computeEarliest returns a lower bound of the intervals in g. A faulty sender can have a batch stamped before its predecessors.
// But a voter echoes it only in its epoch, once its opening entry is certified, and within WindowBytes sequences of a certified link.
func (g *Gap) computeEarliest() evidence.Time {
	p, member, earliest := g.part, g.part.FindMember(g.SenderIndex), evidence.Time(math.MinInt64)
	limits, head := p.File.Roster.Limits, p.Store.GetHead(member)
	raiseBound := func(precedingTime evidence.Time, isKnown bool) {
		if isKnown {
			earliest = max(earliest, precedingTime.Add(-limits.MaxStampWidth))
		}
	}
	raiseBound(p.findStartBound())
	if head.LastSequence < g.First {
		raiseBound(p.findOpeningTime(member, head))
	}
	if window := uint64(limits.WindowBytes); g.First-1 > p.starts[g.SenderIndex]+window {
		record, err := p.Store.GetRecord(member, g.First-1-window)
		raiseBound(record.Interval.Earliest, err == nil)
	}
	return earliest
}

// findStartBound returns a time before which the closed part p had no link. A restored group may have repeated the closing
// that starts p, long after the lost history. It then has no link of p, and the start of the previous epoch counts.
func (p *Part) findStartBound() (start evidence.Time, isKnown bool) {
	file, heads := p.File, p.end.Load().closing.Heads
	for file.Predecessor != nil && !slices.ContainsFunc(heads, func(head evidence.Position) bool { return head.Height > 0 }) {
		file, heads = file.Predecessor, file.PreviousClosing.Heads
	}
	return file.GetStartTime()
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
