// Package voter holds a member's chains and locks, and has every rule that changes them: the Voter votes, the Ledger
// applies certificates, the Merger restores forgotten votes, and the Offloader bounds the memory of locks.
package voter

import (
	"cmp"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/commit"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/pool"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/linkorder"
)

// State is the chains, locks and candidates of all senders. Each change of a lock comes with its write.
type State struct {
	member *local.Member
	writes *commit.Queue
	pool   *pool.Pool
	// streams is indexed by sender.
	streams []*stream
	held    *linkorder.Queue
	// peerLockMemory measures the ready locks of all senders but this member.
	peerLockMemory *lockMemory
	// Equivocations holds the proofs against senders.
	Equivocations *Equivocations
}

// NewState returns the state of a member whose disk has the delivered heads and no locks.
func NewState(member *local.Member, writes *commit.Queue, candidates *pool.Pool, heads []evidence.Head) *State {
	state := &State{member: member, writes: writes, pool: candidates, peerLockMemory: newLockMemory(), held: linkorder.NewQueue(len(heads))}
	for sender, head := range heads {
		memory := state.peerLockMemory
		if sender == member.Self {
			memory = newLockMemory()
		}
		state.streams = append(state.streams, newStream(sender, head, memory))
	}
	state.Equivocations = newEquivocations(state)
	return state
}

// GetHead returns the end of sender's certified chain.
func (s *State) GetHead(sender int) evidence.Head { return s.streams[sender].head }

// GetDeliveredHeight returns the height up to which sender's chain is delivered or held. It may be ahead of the disk.
func (s *State) GetDeliveredHeight(sender int) uint64 { return s.streams[sender].getDeliveredHeight() }

// GetCertified returns sender's certified, undelivered links. The result is valid until the next change.
func (s *State) GetCertified(sender int) []evidence.Delivery { return s.streams[sender].certified }

// GetPromise returns the lowest incarnation of sender in which this member votes.
func (s *State) GetPromise(sender int) uint64 { return s.streams[sender].promise }

// GetLockedChain returns sender's ready locks from the head to the highest one. Those of other senders may be stripped.
func (s *State) GetLockedChain(sender int) []*evidence.Link {
	return s.streams[sender].getHighestChain()
}

// CountLocks returns the number of sender's echo locks and ready locks.
func (s *State) CountLocks(sender int) int {
	return len(s.streams[sender].batches) + len(s.streams[sender].links)
}

// ListUnlockedEntries returns the ready entries of links that are above their heads and are no locks.
// It omits the senders that are proven to equivocate, since a member need not keep all locks of those.
func (s *State) ListUnlockedEntries(links []evidence.Delivery) (unlocked []*evidence.Ready) {
	for _, link := range links {
		ready, stream := link.Ready, s.streams[link.Ready.Sender]
		isLocked := ready.Height <= stream.head.Height || stream.findLock(ready.Digest) != nil
		if !isLocked && s.Equivocations.GetProof(ready.Sender) == nil {
			unlocked = append(unlocked, ready)
		}
	}
	return unlocked
}

// AddEntry returns the candidate for entry, or nil if entry is obsolete. A batch has its payload.
func (s *State) AddEntry(entry evidence.Entry) *pool.Candidate {
	header := entry.GetHeader()
	if s.pool.FindCandidate(header.Digest) == nil {
		s.Equivocations.compareEntry(entry)
	}
	if chain.IsObsolete(s.streams[header.Sender].head, entry) {
		return nil
	}
	return s.pool.AddEntry(entry)
}

// AddLink pools the parts of link. It returns the candidate of the ready entry, or nil if that is obsolete.
func (s *State) AddLink(link *evidence.Link) *pool.Candidate {
	s.AddEntry(link.Subject)
	ready := s.AddEntry(link.Ready)
	if ready != nil {
		s.pool.SetEcho(ready, link.Echo)
	}
	return ready
}

// FindChain returns the links from sender's head to the ready entry with digest, which may be the head's. It returns false
// unless all are held, form a valid chain and fit the window. An offloaded lock is stripped if the pool lacks a part of it.
func (s *State) FindChain(sender int, digest evidence.Digest) (links []*evidence.Link, isHeld bool) {
	return s.findChainWithout(sender, digest, nil)
}

// findChainWithout is FindChain, but returns false as soon as it reaches excluded, which may be nil.
func (s *State) findChainWithout(sender int, digest evidence.Digest, excluded *evidence.Ready) (links []*evidence.Link, isHeld bool) {
	stream := s.streams[sender]
	for digest != stream.head.Digest {
		if excluded != nil && digest == excluded.Digest {
			return nil, false
		}
		link := stream.findLock(digest)
		if link == nil || durable.IsStripped(link) {
			link = cmp.Or(s.pool.AssembleLink(sender, digest), link)
		}
		if link == nil || len(links) == chain.MaxLength || link.Ready.Height > stream.head.Height+chain.MaxLength {
			return nil, false
		}
		links, digest = append(links, link), link.Ready.Predecessor
	}
	slices.Reverse(links)
	for index, link := range links {
		if !link.Extends(chain.ComputeHead(stream.head, links[:index])) {
			return nil, false
		}
	}
	if !chain.FitsWindow(s.member.Roster, links) {
		return nil, false
	}
	return links, true
}

func (s *State) storePromise(opening *evidence.Opening) {
	write := s.writes.EditWrite(0)
	write.Openings = append(write.Openings, opening)
}

func (s *State) lockBatch(stream *stream, batch *evidence.Batch) {
	batch = batch.StripPayload()
	stream.addBatch(batch)
	write := s.writes.EditWrite(0)
	write.Batches = append(write.Batches, batch)
}

// lockChain locks each of links, which continue from the head.
func (s *State) lockChain(stream *stream, links []*evidence.Link) {
	if len(stream.links) == 0 {
		stream.progressAt = s.member.Now.Counter
	}
	for _, link := range links {
		if stream.findLock(link.Ready.Digest) == nil {
			stream.addLock(link)
			write := s.writes.EditWrite(chain.GetPayloadSize(link.Subject), link.Echo)
			write.Links = append(write.Links, link)
		}
	}
}

// applyOpenings acts on the echo certificate of every opening entry in links, which
// continue from the head: it raises the promise and releases the excluded locks.
// The last one has the highest incarnation, so its effects include those of the others.
func (s *State) applyOpenings(stream *stream, links []*evidence.Link) {
	for index, link := range slices.Backward(links) {
		if opening := link.GetOpening(); opening != nil {
			if stream.raisePromise(opening) {
				s.storePromise(opening)
			}
			stream.releaseLinks(opening.Incarnation, links[:index])
			return
		}
	}
}

// SnapshotLocks returns all that a restart needs besides the deliveries.
func (s *State) SnapshotLocks() (locks durable.Locks) {
	for sender, stream := range s.streams {
		locks.Openings = append(locks.Openings, stream.openings...)
		locks.Batches = append(locks.Batches, stream.batches...)
		locks.Links = append(locks.Links, stream.links...)
		locks.Certified = append(locks.Certified, StoredChains{s}.GetCertified(sender)...)
		if proof := s.Equivocations.GetProof(sender); proof != nil {
			locks.Equivocations = append(locks.Equivocations, *proof)
		}
		if stream.fork != nil {
			locks.Equivocations = append(locks.Equivocations, evidence.Equivocation{First: stream.fork[0], Second: stream.fork[1]})
		}
	}
	return locks
}
