package broadcast

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// A voter echoes one new opening entry of a sender per openingInterval, after a burst.
const (
	openingInterval = 250 * time.Millisecond
	openingBurst    = 8 * openingInterval
)

// handleBlock locks the acceptable entries of block and queues one vote.
func (e *Engine) handleBlock(block *wire.Block) {
	for _, entry := range block.Entries {
		e.addCandidate(entry)
	}
	for _, attached := range block.Links {
		e.addLink(attached.Link)
	}
	e.observeBlock(block)
	if !e.canVote(block.Header.Expiry) {
		return
	}
	vote := evidence.Vote{}
	for index, entry := range block.Entries {
		if !e.acceptEntry(entry) {
			vote.Reject(index)
			e.counters.RejectedEntries++
		}
	}
	for index, confirmation := range block.Confirmations {
		if !e.acceptConfirmation(confirmation) {
			vote.Reject(len(block.Entries) + index)
			e.counters.RejectedEntries++
		}
	}
	e.castVote(block, vote)
}

// canVote reports whether the node may now vote on a block with expiry. The bounds
// ensure that every vote on a block falls within BlockLifetime of every other one.
func (e *Engine) canVote(expiry evidence.Time) bool {
	now := e.now.Time
	isInLifetime := now.Latest < expiry && expiry <= now.Earliest.Add(e.roster.Limits.BlockLifetime)
	return e.rejoin.isComplete && e.now.HasTime && isInLifetime
}

// castVote signs vote, and passes it to block's relay once its locks are on disk.
func (e *Engine) castVote(block *wire.Block, vote evidence.Vote) {
	vote.Voter, vote.Interval = e.self, e.now.Time
	e.roster.SignVote(block.Digest, &vote, e.signer)
	e.counters.Votes++
	message := &wire.Vote{BlockDigest: block.Digest, Vote: vote}
	relay := block.Header.Relay
	e.runAfterSync(func() {
		if relay == e.self {
			e.handleVote(message)
		} else {
			e.send(relay, message)
		}
	})
}

// acceptEntry reports whether the node may vote for entry, and if so has locked it.
func (e *Engine) acceptEntry(entry evidence.Entry) bool {
	stream := e.streams[entry.GetHeader().Sender]
	if stream.isObsolete(entry) {
		return false
	}
	switch entry := entry.(type) {
	case *evidence.Opening:
		return e.acceptOpening(stream, entry)
	case *evidence.Batch:
		return e.acceptBatch(stream, entry)
	case *evidence.Ready:
		return e.acceptReady(stream, entry)
	}
	return false
}

// acceptOpening echoes an opening entry that is above the promise or is the promised
// one, and whose chain includes every ready lock and leaves room for one more link.
func (e *Engine) acceptOpening(stream *stream, opening *evidence.Opening) bool {
	chain, isHeld := e.findChain(stream, opening.Predecessor.Digest)
	head := stream.getChainHead(chain)
	if !isHeld || head.Position != opening.Predecessor || head.Incarnation >= opening.Incarnation {
		return false
	}
	if len(chain) == maxChainLength {
		// The entry's link would exceed the window, and its promise would keep chain from being certified.
		return false
	}
	e.applyOpenings(stream, chain)
	if stream.fork != nil || !stream.areLocksOnChain(chain) {
		return false
	}
	if stream.isOnlyPromise(opening) {
		return true
	}
	if opening.Incarnation <= stream.promise || !stream.openingRate.take(e.now.Counter, openingInterval, openingBurst) {
		return false
	}
	stream.raisePromise(opening)
	e.storePromise(opening)
	return true
}

// acceptBatch echoes a batch of the delivered, promised incarnation that lies within
// the window and overlaps no other echo lock.
func (e *Engine) acceptBatch(stream *stream, batch *evidence.Batch) bool {
	isOpened := batch.Opening == stream.head.Opening && batch.Incarnation == stream.head.Incarnation
	if !isOpened || batch.Incarnation < stream.promise || stream.hasFullEchoLocks() {
		return false
	}
	lockedBytes := int64(0)
	for _, lock := range stream.echoLocks {
		if evidence.EntriesConflict(lock, batch) {
			return false
		}
		lockedBytes += int64(lock.Size)
	}
	if stream.hasEchoLock(batch) {
		return true
	}
	// A bulletin takes more than one byte, so WindowBytes also bounds the sequences.
	window := e.roster.Limits.WindowBytes
	fitsWindow := len(stream.echoLocks) < maxPendingBatchCount && lockedBytes+int64(batch.Size) <= window &&
		batch.GetLastSequence()-stream.head.LastSequence <= uint64(window)
	if !fitsWindow || !stream.byteRate.take(e.now.Counter, e.computeByteCost(int64(batch.Size)), 2*e.getSenderBurst()) {
		return false
	}
	e.lockBatch(stream, batch)
	return true
}

// acceptReady accepts a ready entry that is not below the promise, whose chain is held,
// and that lies on one chain with every ready lock.
func (e *Engine) acceptReady(stream *stream, ready *evidence.Ready) bool {
	chain, isHeld := e.findChain(stream, ready.Digest)
	if !isHeld {
		return false
	}
	e.applyOpenings(stream, chain)
	conflicts := func(tip *evidence.Link) bool {
		isAncestor := findLink(chain, tip.Ready.Digest) != nil
		return !isAncestor && findLink(stream.getLockedChain(tip.Ready.Digest), ready.Digest) == nil
	}
	if ready.Incarnation < stream.promise || stream.isForked(ready.Incarnation) {
		return false
	}
	if slices.ContainsFunc(stream.getTips(), conflicts) {
		return false
	}
	e.lockChain(stream, chain)
	return true
}
