package byzantine

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// takeOverStream lets the node finish a batch, and hides all its later entries, so that the
// member can sign the rest of the chain without a conflict. The stream's isTakenOver is true from then on, and its head stays.
// The node never relays, and shows no lock.
func takeOverStream(m *member) *stream {
	isHidden := map[evidence.Digest]bool{}
	s := followStream(m, func(s *stream, entry evidence.Entry) {
		if s.isTakenOver {
			isHidden[entry.GetHeader().Digest], isHidden[s.roster.DeriveReady(entry).Digest] = true, true
		}
	})
	// A batch that missed its deadline is no predecessor, so the takeover waits for a ready entry of the node's last batch.
	observeReceived(m, func(_ int, block *wire.Block) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.isTakenOver = s.isTakenOver || s.head.LastSequence > 0 && slices.Contains(block.Header.Entries, s.head.Digest)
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

// sendLinks relays the ready entries of chain, with their links. If raisesPromise, the next opening entry follows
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

// buildLink returns the link of batch. Its certificate is echo with this member's vote at votedTime.
func (s *stream) buildLink(batch evidence.Entry, echo *evidence.Certificate, votedTime evidence.Time) evidence.Delivery {
	echo = s.roster.NewCertificate(echo.BlockHeader, replaceVote(echo.Votes, s.signVote(echo.BlockDigest, votedTime)))
	return evidence.Delivery{Link: &evidence.Link{Ready: s.roster.DeriveReady(batch), Subject: batch, Echo: echo}}
}
