package sender

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
)

// A renewal replaces the batches after a missed deadline. One block carries a new opening entry and the same payloads
// with the same sequences and later deadlines. A chain has each sequence once, so it has one version of each batch.
// That may be an earlier version, whose timely certificate this member has not seen, and the pipeline then adopts it.

// Renew signs the renewal that is due, if any. It requires that the member can vote.
func (s *Sender) Renew() {
	if s.isRenewalDue {
		s.openIncarnation()
	}
}

// openIncarnation renews the pipeline if it can, and otherwise abandons it. It does nothing while the opener must wait.
func (s *Sender) openIncarnation() {
	isExpired := s.hasExpiredBatch()
	isRenewal := s.isOpen && !isExpired && !s.hasStaleBatch()
	opening, adopted := s.opener.tryBuildOpening(s.links, isRenewal)
	if opening == nil {
		return
	}
	if isExpired {
		s.leadTime.recordMiss()
	}
	var unlinked []*proposal
	if isRenewal && !slices.ContainsFunc(adopted, s.isForeign) {
		unlinked = s.adoptLinks(adopted)
		s.RenewalCount++
	} else {
		s.abandonIncarnation()
		s.nextSequence = opening.Predecessor.LastSequence + 1
		s.submitter.recordProgress()
	}
	s.opening, s.links, s.isRenewalDue = opening, adopted, false
	s.appendProposal(&proposal{proposedAt: s.member.Now.Counter}, opening)
	for _, pending := range unlinked {
		s.appendBatch(pending, *pending.getBatch())
		s.RenewedBulletinCount += uint64(pending.getBatch().Count)
	}
	s.submitter.submitProposals(false)
}

// isForeign reports whether link, which continues the open pipeline's chain, was signed by another process.
func (s *Sender) isForeign(link *evidence.Link) bool {
	if opening := link.GetOpening(); opening != nil {
		return !s.opener.isOwnOpening(opening)
	}
	return s.findVersion(link) == nil
}

// findVersion returns the uncertified proposal of which link's subject is a version, or nil.
func (s *Sender) findVersion(link *evidence.Link) *proposal {
	for _, pending := range s.proposals {
		if !pending.isCertified && chain.IsSameProposal(pending.subject, link.Subject) {
			return pending
		}
	}
	return nil
}

// adoptLinks makes links, none of which is foreign, the only uncertified proposals. It returns the remaining batches.
func (s *Sender) adoptLinks(links []*evidence.Link) (unlinked []*proposal) {
	var kept []*proposal
	for _, link := range links {
		adopted := s.findVersion(link)
		if adopted == nil {
			adopted = &proposal{proposedAt: s.member.Now.Counter}
		}
		if adopted.link == nil || adopted.ready.Digest != link.Ready.Digest {
			adopted.version = version{subject: link.Subject, ready: link.Ready, echo: link.Echo, link: link}
		}
		kept = append(kept, adopted)
	}
	s.proposals = append(slices.DeleteFunc(s.proposals, func(pending *proposal) bool {
		if !pending.isCertified && pending.getBatch() != nil && !slices.Contains(kept, pending) {
			pending.link, unlinked = nil, append(unlinked, pending)
		}
		return !pending.isCertified
	}), kept...)
	return unlinked
}
