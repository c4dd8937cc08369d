package byzantine

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// abandonedBatchCount is the number of batches that fill a sender's window.
const abandonedBatchCount = 32

// abandonLocks leaves a window of ready locks at every honest member, each with a certificate of the greatest
// size. An opening entry that never gets its link raises the promise, so that no resubmission ends the locks.
func abandonLocks(m *member) {
	const interval = 2 * time.Second
	var (
		entries []evidence.Entry
		chain   []evidence.Delivery
		// pending are the members that have not voted on a lockBlock, which their budgets may drop.
		lockBlock evidence.Digest
		pending   = slices.Clone(m.honest)
	)
	s := takeOverStream(m)
	observeReceived(m, func(peer int, vote *wire.Vote) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if vote.BlockDigest == lockBlock {
			pending = slices.DeleteFunc(pending, func(member int) bool { return member == peer })
		}
	})
	m.runPeriodically(interval, func(int) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		switch {
		case s.isTakenOver && chain == nil:
			if entries == nil {
				entries = s.buildFullBlockEntries()
			}
			s.startTally(s.sendBlock(m.honest, entries...), func(echo *evidence.Certificate) {
				if chain == nil {
					chain = s.signDistinctLinks(entries[:abandonedBatchCount], echo)
				}
			})
		case chain != nil && len(pending) > 0:
			lockBlock = s.sendLinks(pending, chain, true).Digest
		}
	})
}

// buildFullBlockEntries returns a window of batches, followed by as many unacceptable entries as a block holds.
func (s *stream) buildFullBlockEntries() (entries []evidence.Entry) {
	const bulletinOverhead = 256
	body := make([]byte, s.roster.Limits.WindowBytes/abandonedBatchCount-bulletinOverhead)
	payload, summary := buildPayload(body, s.getTime())
	header := evidence.Header{Sender: s.self, Incarnation: s.head.Incarnation}
	for index := range uint64(evidence.MaxBlockEntryCount) {
		if index < abandonedBatchCount {
			entries = append(entries, s.buildBatch(s.head.LastSequence+1+index, payload, summary))
		} else {
			height := evidence.MaxSequence - index
			entries = append(entries, &evidence.Ready{Header: header, Opening: s.head.Opening, Height: height})
		}
	}
	return entries
}

// signDistinctLinks returns the chain of batches. Each link has a copy of echo with another vote of this member.
func (s *stream) signDistinctLinks(batches []evidence.Entry, echo *evidence.Certificate) (chain []evidence.Delivery) {
	head := s.head
	for index, batch := range batches {
		link := s.signLink(head, batch, echo, evidence.Time(index))
		chain, head = append(chain, link), link.GetHead()
	}
	return chain
}
