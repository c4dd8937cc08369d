package byzantine

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// takeOverStream lets the node finish the next batch that it signs, and hides all its later entries, so that the
// member can sign the rest of the chain without a conflict. The stream's isTakenOver is true from then on, and its head stays.
// The node never relays, and shows no lock.
func takeOverStream(m *member) *stream {
	var (
		lastBatch *evidence.Batch
		isHidden  = map[evidence.Digest]bool{}
	)
	s := followStream(m, func(s *stream, entry evidence.Entry) {
		isLater := s.isTakenOver
		switch entry := entry.(type) {
		case *evidence.Batch:
			isLater = isLater || lastBatch != nil && entry.FirstSequence > lastBatch.FirstSequence
			// Peers may already hold the successors of a batch that the node signed while it was honest.
			if !isLater && s.firstTime != 0 && entry.MinAccepted > s.firstTime {
				lastBatch = entry
			}
		case *evidence.Opening:
			if !isLater {
				lastBatch = nil // The node has abandoned it.
			}
		case *evidence.Ready:
			if !isLater && lastBatch != nil && entry.Subject == lastBatch.Digest {
				s.head, s.isTakenOver = (&evidence.Link{Ready: entry, Subject: lastBatch}).GetHead(), true
			}
		}
		if isLater {
			isHidden[entry.GetHeader().Digest] = true
		}
	})
	m.outgoing = append(m.outgoing, dropKinds(m.peers, wire.KindBlock, wire.KindComparison, wire.KindAnswer))
	filterSent(m, func(peer int, submit *wire.Submit) bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		shown := &wire.Submit{Entries: slices.Clone(submit.Entries), Links: slices.Clone(submit.Links)}
		shown.Entries = slices.DeleteFunc(shown.Entries, func(entry evidence.Entry) bool { return isHidden[entry.GetHeader().Digest] })
		shown.Links = slices.DeleteFunc(shown.Links, func(link evidence.Delivery) bool { return isHidden[link.Ready.Digest] })
		if len(shown.Entries) > 0 {
			m.sendMessage(shown, peer)
		}
		return false
	})
	return s
}

// sendLinks signs and relays the ready entries of chain, with their links. If raisesPromise, the next opening entry follows
// them. It never gets a link, so no member can have the chain certified again.
func (s *stream) sendLinks(peers []int, chain []evidence.Delivery, raisesPromise bool) *wire.Block {
	var entries []evidence.Entry
	for _, link := range chain {
		entries = append(entries, link.Ready)
	}
	if head := chain[len(chain)-1].GetHead(); raisesPromise {
		header := evidence.Header{Sender: s.self, Incarnation: head.Incarnation + 1}
		entries = append(entries, &evidence.Opening{Header: header, Predecessor: head.Position})
	}
	block := s.sendBlock(nil, entries...)
	block.Links = chain
	s.sendMessage(block, peers...)
	return block
}

// signLink returns the link that appends batch to head. Its certificate is echo with this member's vote at votedTime.
func (s *stream) signLink(head evidence.Head, batch evidence.Entry, echo *evidence.Certificate, votedTime evidence.Time) evidence.Delivery {
	votes := replaceVote(echo.Votes, s.signVote(echo.BlockDigest, votedTime))
	link := &evidence.Link{Subject: batch, Echo: s.roster.NewCertificate(echo.BlockHeader, votes)}
	link.Ready = evidence.NewReady(head, batch, link.Echo)
	s.roster.SignEntry(link.Ready, s.key)
	return evidence.Delivery{Link: link}
}
