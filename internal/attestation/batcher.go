package attestation

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
)

// Batcher serves all concurrent requests with one collection at a time, so their number adds no load to the group.
// It is safe for concurrent use.
type Batcher struct {
	// Collect returns an attestation for nonce. It must have a timeout.
	Collect func(nonce Nonce) (*Attestation, error)

	mutex sync.Mutex
	// next is the batch that has not started, or nil. last is the most recent one, or nil.
	next, last *batch
}

type batch struct {
	// nonces starts with a random one of this process.
	nonces []Nonce
	// done is closed once result and err are set.
	done   chan struct{}
	result *Attestation
	err    error
}

// Request returns the result of a collection that starts after the call. It is also valid for each of nonces.
func (b *Batcher) Request(ctx context.Context, nonces ...Nonce) (*Attestation, error) {
	b.mutex.Lock()
	if b.next == nil {
		b.next = &batch{nonces: make([]Nonce, 1), done: make(chan struct{})}
		rand.Read(b.next.nonces[0][:])
		go b.collectBatch(b.next, b.last)
		b.last = b.next
	}
	joined := b.next
	if joined.nonces = append(joined.nonces, nonces...); len(joined.nonces) >= maxBatchSize {
		b.next = nil
	}
	b.mutex.Unlock()
	select {
	case <-joined.done:
		return joined.result, joined.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// collectBatch waits for previous, which may be nil.
func (b *Batcher) collectBatch(current, previous *batch) {
	defer close(current.done)
	if previous != nil {
		<-previous.done
	}
	b.mutex.Lock()
	if b.next == current {
		b.next = nil
	}
	b.mutex.Unlock()
	var collected *Attestation
	if collected, current.err = b.Collect(hashBatch(current.nonces)); current.err == nil {
		batches := slices.Concat([][]Nonce{current.nonces}, collected.Batches)
		current.result = &Attestation{Checkpoint: collected.Checkpoint, Batches: batches}
	}
}
