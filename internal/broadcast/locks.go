package broadcast

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/durable"
)

// The functions in this file change locks and promises together with their stored form.

func (e *Engine) storePromise(opening *evidence.Opening) {
	write := e.editWrite(0)
	write.Openings = append(write.Openings, opening)
}

// lockBatch keeps only the pool's copy of the payload. A later entry of the same block may have evicted it.
func (e *Engine) lockBatch(stream *stream, batch *evidence.Batch) {
	if pooled := e.candidates[batch.Digest]; pooled != nil && batch.Payload != nil {
		batch = pooled.entry.(*evidence.Batch)
	} else {
		batch = batch.StripPayload()
	}
	stream.addEchoLock(batch)
	write := e.editWrite(int64(len(batch.Payload)))
	write.Batches = append(write.Batches, batch)
}

// lockChain locks every link of chain, which continues from the head.
func (e *Engine) lockChain(stream *stream, chain []*evidence.Link) {
	if len(stream.readyLocks) == 0 {
		stream.progressAt = e.now.Counter
	}
	for _, link := range chain {
		if findLink(stream.readyLocks, link.Ready.Digest) == nil {
			stream.readyLocks = append(stream.readyLocks, link)
			write := e.editWrite(getPayloadSize(link.Subject), link.Echo)
			write.Links = append(write.Links, link)
		}
	}
}

// applyOpenings acts on the echo certificate of every opening entry in chain, which
// continues from the head: it raises the promise and releases the excluded locks.
func (e *Engine) applyOpenings(stream *stream, chain []*evidence.Link) {
	for index, link := range chain {
		if opening := link.GetOpening(); opening != nil {
			if stream.raisePromise(opening) {
				e.storePromise(opening)
			}
			stream.releaseLocks(opening.Incarnation, chain[:index])
		}
	}
}

// mergeChain locks chain whatever it conflicts with, because this node may have voted for
// it, and then releases what the opening entries of all locks exclude.
func (e *Engine) mergeChain(stream *stream, chain []*evidence.Link) {
	if len(chain) == 0 || stream.isForked(getTip(chain).Incarnation) {
		return
	}
	e.lockChain(stream, chain)
	e.applyLockedOpenings(stream)
	e.mergeFork(stream, stream.findForkedLocks())
}

func (e *Engine) applyLockedOpenings(stream *stream) {
	for _, tip := range stream.getTips() {
		e.applyOpenings(stream, stream.getLockedChain(tip.Ready.Digest))
	}
}

// restoreLocks loads the stored locks that the stored heads have not settled.
func (e *Engine) restoreLocks(locks durable.Locks) {
	for _, link := range locks.Certified {
		if stream := e.streams[link.Ready.Sender]; link.Extends(stream.head) {
			e.certifyLink(stream, link)
		}
	}
	for _, equivocation := range locks.Equivocations {
		e.streams[equivocation.First.GetHeader().Sender].restoreEquivocation(equivocation)
	}
	for _, opening := range locks.Openings {
		e.streams[opening.Sender].mergePromise(opening)
	}
	for _, link := range locks.Links {
		stream := e.streams[link.Ready.Sender]
		if stream.canAttach(link) && findLink(stream.readyLocks, link.Ready.Digest) == nil {
			stream.readyLocks = append(stream.readyLocks, link)
			if durable.IsStripped(link) {
				e.addCandidate(link.Ready)
			} else {
				e.addLink(link)
			}
		}
	}
	for _, stream := range e.streams {
		e.applyLockedOpenings(stream)
	}
	for _, batch := range locks.Batches {
		if stream := e.streams[batch.Sender]; stream.canMergeEchoLock(batch) {
			stream.addEchoLock(batch)
			if batch.Payload != nil {
				e.addCandidate(batch)
			}
		}
	}
}

func (e *Engine) snapshotLocks() durable.Locks {
	var locks durable.Locks
	for _, stream := range e.streams {
		locks.Openings = append(locks.Openings, stream.promisedOpenings...)
		locks.Batches = append(locks.Batches, stream.echoLocks...)
		locks.Links = append(locks.Links, stream.readyLocks...)
		locks.Certified = append(locks.Certified, stream.certified...)
		if stream.equivocation != nil {
			locks.Equivocations = append(locks.Equivocations, *stream.equivocation)
		}
		if stream.fork != nil {
			proof := evidence.Equivocation{First: stream.fork[0], Second: stream.fork[1]}
			locks.Equivocations = append(locks.Equivocations, proof)
		}
	}
	return locks
}

// areLocksOnChain reports whether every ready lock is an element of chain.
func (s *stream) areLocksOnChain(chain []*evidence.Link) bool {
	isOffChain := func(lock *evidence.Link) bool { return findLink(chain, lock.Ready.Digest) == nil }
	return !slices.ContainsFunc(s.readyLocks, isOffChain)
}
