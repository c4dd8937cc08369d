package checkpoint

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// PastHeads has the heads that a member's deliveries have replaced, for at least as long as a statement is open.
// A witness thus checks a statement's digests without a read of the disk. It is safe for concurrent use.
type PastHeads struct {
	retention time.Duration
	// seed is secret, so a collector cannot search for a collision.
	seed maphash.Seed

	mutex sync.Mutex
	// current has the hashes that were added from the counter value rotatedAt on, and previous those of the period before.
	current, previous map[uint64]bool
	rotatedAt         time.Duration
}

type senderHead struct {
	sender int
	evidence.Position
}

// NewPastHeads returns an empty set for a member of roster.
func NewPastHeads(roster *evidence.Roster) *PastHeads {
	return &PastHeads{retention: attemptLifetimeCount * roster.Limits.BlockLifetime, seed: maphash.MakeSeed(), current: map[uint64]bool{}}
}

// AddDeliveries adds the predecessor of each of deliveries. now is a value of the monotonic counter.
func (p *PastHeads) AddDeliveries(now time.Duration, deliveries []evidence.Delivery) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now-p.rotatedAt > p.retention {
		p.current, p.previous, p.rotatedAt = map[uint64]bool{}, p.current, now
	}
	for _, delivery := range deliveries {
		ready := delivery.Ready
		head := evidence.Position{Height: ready.Height - 1, LastSequence: delivery.GetHead().LastSequence, Digest: ready.Predecessor}
		if batch := delivery.GetBatch(); batch != nil {
			head.LastSequence = batch.FirstSequence - 1
		}
		p.current[maphash.Comparable(p.seed, senderHead{ready.Sender, head})] = true
	}
}

// Contains reports whether the set has head for sender.
func (p *PastHeads) Contains(sender int, head evidence.Position) bool {
	hash := maphash.Comparable(p.seed, senderHead{sender, head})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.current[hash] || p.previous[hash]
}
