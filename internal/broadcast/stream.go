package broadcast

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// stream is a node's state for one sender.
type stream struct {
	sender int
	// head is the end of the certified chain. It acts as a permanent lock.
	head evidence.Head
	// certified are the undelivered links up to head. The last has a ready certificate.
	certified []evidence.Delivery
	// certifiedAt is the counter at the last delivery, or at the first certified link after it.
	certifiedAt time.Duration

	// promise is the lowest incarnation in which the node votes. promise >= head.Incarnation.
	promise uint64
	// promisedOpenings are the known opening entries numbered promise. There are two only
	// if a rejoin found two, and none only if promise == head.Incarnation.
	promisedOpenings []*evidence.Opening
	// echoLocks are undelivered batches of incarnation promise. They overlap only after a rejoin.
	echoLocks []*evidence.Batch
	// readyLocks descend from head and include their ancestors, which come first.
	// They form one chain, unless a rejoin or a restart found conflicting ones.
	// Those of other senders may be stripped. See offload.go.
	readyLocks []*evidence.Link
	// progressAt is the counter at the last delivery, or at the first ready lock after it.
	progressAt time.Duration
	// fork is nil, or two conflicting ready entries of an incarnation >= head.Incarnation. See fork.go.
	fork []*evidence.Ready

	// pool holds the candidates in order of their last arrival, and poolBytes their payload size.
	pool      []*candidate
	poolBytes int64

	byteRate, openingRate rateLimit
	resubmission          resubmission
	equivocation          *evidence.Equivocation
}

func newStream(sender int, head evidence.Head) *stream {
	return &stream{sender: sender, head: head, promise: head.Incarnation}
}

// isObsolete reports whether the delivered chain includes or excludes entry.
func (s *stream) isObsolete(entry evidence.Entry) bool {
	switch entry := entry.(type) {
	case *evidence.Batch:
		return entry.Incarnation < s.head.Incarnation || entry.FirstSequence <= s.head.LastSequence
	case *evidence.Ready:
		return entry.Incarnation < s.head.Incarnation || entry.Height <= s.head.Height
	default:
		return entry.GetHeader().Incarnation <= s.head.Incarnation
	}
}

// raisePromise makes opening the only promised opening entry, and reports whether
// that is a change. It never lowers the promise.
func (s *stream) raisePromise(opening *evidence.Opening) bool {
	if opening.Incarnation < s.promise || s.isOnlyPromise(opening) {
		return false
	}
	if opening.Incarnation > s.promise {
		s.echoLocks = nil
	}
	s.promise = opening.Incarnation
	s.promisedOpenings = []*evidence.Opening{opening}
	return true
}

func (s *stream) isOnlyPromise(opening *evidence.Opening) bool {
	return len(s.promisedOpenings) == 1 && s.promisedOpenings[0].Digest == opening.Digest
}

// mergePromise adds a promise that this node may once have made, and reports whether it is new.
func (s *stream) mergePromise(opening *evidence.Opening) bool {
	if opening.Incarnation > s.promise {
		return s.raisePromise(opening)
	}
	if opening.Incarnation < s.promise || len(s.promisedOpenings) != 1 || s.isOnlyPromise(opening) {
		return false
	}
	s.promisedOpenings = []*evidence.Opening{s.promisedOpenings[0], opening}
	return true
}

func (s *stream) hasEchoLock(batch *evidence.Batch) bool {
	return slices.ContainsFunc(s.echoLocks, func(lock *evidence.Batch) bool { return lock.Digest == batch.Digest })
}

// findLink returns the element of links whose ready entry has digest, or nil.
func findLink(links []*evidence.Link, digest evidence.Digest) *evidence.Link {
	for _, link := range slices.Backward(links) {
		if link.Ready.Digest == digest {
			return link
		}
	}
	return nil
}

// releaseLocks applies the echo certificate of an opening entry numbered incarnation,
// whose ancestors above the head are chain. The certificate proves that no link of a
// lower incarnation off that chain can be certified.
func (s *stream) releaseLocks(incarnation uint64, chain []*evidence.Link) {
	var kept []*evidence.Link
	for _, lock := range slices.Backward(s.readyLocks) {
		isSuccessor := func(link *evidence.Link) bool { return link.Ready.Predecessor == lock.Ready.Digest }
		isAncestorOfKept := slices.ContainsFunc(kept, isSuccessor)
		if lock.Ready.Incarnation >= incarnation || isAncestorOfKept || findLink(chain, lock.Ready.Digest) != nil {
			kept = append(kept, lock)
		}
	}
	slices.Reverse(kept)
	s.readyLocks = kept
}

// getLockedChain returns the ready locks from the head to the lock with digest.
func (s *stream) getLockedChain(digest evidence.Digest) []*evidence.Link {
	var chain []*evidence.Link
	for _, lock := range slices.Backward(s.readyLocks) {
		if lock.Ready.Digest == digest {
			chain, digest = append(chain, lock), lock.Ready.Predecessor
		}
	}
	slices.Reverse(chain)
	return chain
}

// getTips returns the ready locks that have no locked successor.
func (s *stream) getTips() []*evidence.Link {
	var tips []*evidence.Link
	for _, lock := range s.readyLocks {
		isPredecessor := func(tip *evidence.Link) bool { return tip.Ready.Digest == lock.Ready.Predecessor }
		tips = append(slices.DeleteFunc(tips, isPredecessor), lock)
	}
	return tips
}

// getTip returns the last ready entry of chain, which is not empty.
func getTip(chain []*evidence.Link) *evidence.Ready { return chain[len(chain)-1].Ready }

// isHigher orders ready entries by incarnation, then by height.
func isHigher(ready, other *evidence.Ready) bool {
	if ready.Incarnation != other.Incarnation {
		return ready.Incarnation > other.Incarnation
	}
	return ready.Height > other.Height
}

// getHighestChain returns the ready locks from the head to the highest one.
func (s *stream) getHighestChain() []*evidence.Link {
	var highest *evidence.Ready
	for _, lock := range s.readyLocks {
		if highest == nil || isHigher(lock.Ready, highest) {
			highest = lock.Ready
		}
	}
	if highest == nil {
		return nil
	}
	return s.getLockedChain(highest.Digest)
}

// getChainHead returns the head after chain, which continues from the delivered head.
func (s *stream) getChainHead(chain []*evidence.Link) evidence.Head {
	if len(chain) == 0 {
		return s.head
	}
	return chain[len(chain)-1].GetHead()
}

// advanceHead delivers link, which extends the head, and drops the locks that it settles or contradicts.
func (s *stream) advanceHead(link *evidence.Link) {
	s.head = link.GetHead()
	if !s.isForked(s.head.Incarnation) {
		s.fork = nil
	}
	if opening := link.GetOpening(); opening != nil {
		s.raisePromise(opening)
	}
	s.echoLocks = slices.DeleteFunc(s.echoLocks, func(lock *evidence.Batch) bool { return s.isObsolete(lock) })
	locks := s.readyLocks
	s.readyLocks = nil
	for _, lock := range locks {
		if s.canAttach(lock) {
			s.readyLocks = append(s.readyLocks, lock)
		}
	}
	s.resubmission = resubmission{}
}

// canAttach reports whether link's predecessor is the head or a ready lock.
func (s *stream) canAttach(link *evidence.Link) bool {
	return link.Ready.Predecessor == s.head.Digest || findLink(s.readyLocks, link.Ready.Predecessor) != nil
}
