package history

import "github.com/hillcrest-clearing/quorate/evidence"

// HasStampedLink reports whether the link of member at height has stampEnd, and is known to precede the store's head,
// or in a closed part the retained one.
func (p *Part) HasStampedLink(member int, height uint64, stampEnd evidence.Time) bool {
	switch {
	case p.CheckChain(member) != nil, height <= p.Store.GetSkippedHeight(member) && !p.Store.HasProvenOlderChain(member):
		return false
	case p.IsClosed() && (p.NeedsLinks() || height > p.GetRetainedHeads()[member].Height):
		return false
	}
	stored, err := p.Store.FindStampEnd(member, height)
	return err == nil && stored == stampEnd
}
