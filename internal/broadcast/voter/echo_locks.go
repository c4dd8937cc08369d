package voter

import (
	"cmp"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// echoLocks records which opening entries and batches of one sender a member may have echoed.
type echoLocks struct {
	// promise is the lowest incarnation in which the member votes. promise >= head.Incarnation.
	promise uint64
	// openings are the known opening entries numbered promise. There are two only
	// if a rejoin found two, and none only if promise == head.Incarnation.
	openings []*evidence.Opening
	// batches are uncertified, of incarnation promise, and without payloads. They overlap only after a rejoin.
	batches []*evidence.Batch
}

// raisePromise makes opening the only promised opening entry, and reports whether
// that is a change. It never lowers the promise.
func (l *echoLocks) raisePromise(opening *evidence.Opening) bool {
	if opening.Incarnation < l.promise || l.isOnlyPromise(opening) {
		return false
	}
	if opening.Incarnation > l.promise {
		l.batches = nil
	}
	l.promise = opening.Incarnation
	l.openings = []*evidence.Opening{opening}
	return true
}

func (l *echoLocks) isOnlyPromise(opening *evidence.Opening) bool {
	return len(l.openings) == 1 && l.openings[0].Digest == opening.Digest
}

// mergePromise adds a promise that this member may once have made, and reports whether it is new.
func (l *echoLocks) mergePromise(opening *evidence.Opening) bool {
	if opening.Incarnation > l.promise {
		return l.raisePromise(opening)
	}
	if opening.Incarnation < l.promise || len(l.openings) != 1 || l.isOnlyPromise(opening) {
		return false
	}
	l.openings = []*evidence.Opening{l.openings[0], opening}
	return true
}

func (l *echoLocks) hasBatch(batch *evidence.Batch) bool {
	return slices.ContainsFunc(l.batches, func(lock *evidence.Batch) bool { return lock.Digest == batch.Digest })
}

// isFull reports whether the member echoes no batch because it may have omitted a lock.
//
// A liar can report any number of echo locks to a rejoining member, which may have voted for any of them.
// The member keeps those with the highest first sequences. A lock ends when the head reaches its first sequence, so
// the locks stay full for as long as an omitted one would last, here and at each member that merges them. An honest
// sender has at most chain.MaxBatchCount uncertified batches, so its locks are full only until this member has caught up.
func (l *echoLocks) isFull() bool { return len(l.batches) == wire.MaxSummaryEchoLockCount }

// findLowestBatch requires at least one batch.
func (l *echoLocks) findLowestBatch() *evidence.Batch {
	return slices.MinFunc(l.batches, func(a, b *evidence.Batch) int { return cmp.Compare(a.FirstSequence, b.FirstSequence) })
}

// addBatch adds batch, in place of the lowest one if the locks are full.
func (l *echoLocks) addBatch(batch *evidence.Batch) {
	if l.isFull() {
		index := slices.Index(l.batches, l.findLowestBatch())
		l.batches = slices.Delete(l.batches, index, index+1)
	}
	l.batches = append(l.batches, batch)
}
