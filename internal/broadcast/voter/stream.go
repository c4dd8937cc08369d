package voter

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// stream is a member's chain and locks for one sender.
type stream struct {
	sender int
	// head is the end of the certified chain. It acts as a permanent lock.
	head evidence.Head
	// certified are the undelivered links up to head. The last has a ready certificate.
	certified []evidence.Delivery
	echoLocks
	readyLocks
	// progressAt is the counter at the last certified link, or at the first ready lock after it.
	progressAt time.Duration
}

func newStream(sender int, head evidence.Head, memory *lockMemory) *stream {
	return &stream{
		sender: sender, head: head, echoLocks: echoLocks{promise: head.Incarnation},
		readyLocks: readyLocks{byDigest: map[evidence.Digest]*evidence.Link{}, memory: memory},
	}
}

func (s *stream) getDeliveredHeight() uint64 { return s.head.Height - uint64(len(s.certified)) }

// findCertified returns the index in s.certified of the link whose ready entry has digest, or -1.
func (s *stream) findCertified(digest evidence.Digest) int {
	return slices.IndexFunc(s.certified, func(link evidence.Delivery) bool { return link.Ready.Digest == digest })
}

// canAttach reports whether link's predecessor is the head or a ready lock.
func (s *stream) canAttach(link *evidence.Link) bool {
	return link.Ready.Predecessor == s.head.Digest || s.findLock(link.Ready.Predecessor) != nil
}

// advanceHead certifies link, which extends the head, and drops the locks that it settles or contradicts.
func (s *stream) advanceHead(link evidence.Delivery) {
	s.head = link.GetHead()
	s.certified = append(s.certified, link)
	if !s.isForked(s.head.Incarnation) {
		s.fork = nil
	}
	if opening := link.GetOpening(); opening != nil {
		s.raisePromise(opening)
	}
	s.batches = slices.DeleteFunc(s.batches, func(lock *evidence.Batch) bool { return chain.IsObsolete(s.head, lock) })
	s.removeLocks(func(lock *evidence.Link) bool { return !s.canAttach(lock) })
}

// raiseFork adopts fork if it is a proof for a later incarnation, and reports whether it did.
func (s *stream) raiseFork(fork []*evidence.Ready) bool {
	if len(fork) != 2 || !evidence.EntriesConflict(fork[0], fork[1]) ||
		fork[0].Incarnation < s.head.Incarnation || s.isForked(fork[0].Incarnation) {
		return false
	}
	s.fork = fork
	return true
}

// canMergeBatch reports whether batch is a new echo lock of the promised incarnation that the member would keep.
func (s *stream) canMergeBatch(batch *evidence.Batch) bool {
	return batch.Incarnation == s.promise && !chain.IsObsolete(s.head, batch) && !s.hasBatch(batch) &&
		(!s.isFull() || batch.FirstSequence > s.findLowestBatch().FirstSequence)
}

func (s *stream) summarize() wire.Summary {
	summary := wire.Summary{Height: s.head.Height, Fork: s.fork, EchoLocks: slices.Clone(s.batches)}
	if s.promise > s.head.Incarnation {
		summary.Promises = s.openings
	}
	for _, tip := range s.getTips() {
		summary.Tips = append(summary.Tips, wire.Tip{Height: tip.Ready.Height, Digest: tip.Ready.Digest})
	}
	return summary
}
