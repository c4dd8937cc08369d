package voter

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/linkorder"
)

// A held link is confirmed, and waits for earlier links of other senders. The voting rules treat it as delivered,
// and the disk has it as a lock.

// GetHeldLinks returns the queue of the held links.
func (s *State) GetHeldLinks() *linkorder.Queue { return s.held }

// StoredChains is the view of a State in which the held links are only locked.
type StoredChains struct{ *State }

// GetDeliveredHeight returns the height below sender's held links.
func (s StoredChains) GetDeliveredHeight(sender int) uint64 {
	return s.State.GetDeliveredHeight(sender) - uint64(len(s.held.ListLinks(sender)))
}

// GetCertified returns sender's held links, and the locks above them.
func (s StoredChains) GetCertified(sender int) []evidence.Delivery {
	return slices.Concat(s.held.ListLinks(sender), s.State.GetCertified(sender))
}

// SetHolding says whether further confirmed links are held. false requires that none is.
func (l *Ledger) SetHolding(isHolding bool) { l.isHolding = isHolding }

// ReleaseLinks delivers the held links that linkorder.Queue.TakeLinks returns.
func (l *Ledger) ReleaseLinks(isAwaited func(sender int) bool, horizon evidence.Time) (isAtHorizon bool) {
	for {
		wasFull := l.state.held.IsAtLimit()
		links, isAtHorizon := l.state.held.TakeLinks(isAwaited, horizon)
		for _, link := range links {
			if l.writeDelivery(link); link.GetOpening() != nil {
				l.listener.HandleDelivered(link.Link)
			}
		}
		if !wasFull || len(links) == 0 {
			return isAtHorizon
		}
		l.replayBlocks()
	}
}

// deliverOrHold reports a held batch as delivered, since its sender must not blame the relay for the wait.
// The report of an opening entry starts the lookups of ids, which need the disk.
func (l *Ledger) deliverOrHold(link evidence.Delivery) {
	if l.isHolding {
		if l.state.held.IsAtLimit() { // The queue still takes one run of each sender, whose length a faulty supplier chooses.
			link = l.state.member.OffloadPool.OffloadLink(link)
		}
		l.state.held.AddLink(link)
	} else {
		l.writeDelivery(link)
	}
	if !l.isHolding || link.GetOpening() == nil {
		l.listener.HandleDelivered(link.Link)
	}
}

func (l *Ledger) writeDelivery(link evidence.Delivery) {
	write := l.state.writes.EditWrite(chain.GetPayloadSize(link.Subject), link.Echo, link.Certificate)
	write.Deliveries = append(write.Deliveries, link)
}
