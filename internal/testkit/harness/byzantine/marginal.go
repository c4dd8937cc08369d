package byzantine

import (
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// delayWithinLimits lengthens a relay's cycle by the largest share that members tolerate, and
// holds each batch for one more cycle, which a sender's limit on its deliveries allows.
func delayWithinLimits(m *member) {
	const sampleCount = 16
	var (
		mutex sync.Mutex
		// cycles are the last times between the first votes on two blocks, and cycle is their median without the delay.
		cycles      []time.Duration
		cycle       time.Duration
		blocks      []evidence.Digest
		lastBlockAt = time.Now()
	)
	m.usesForwarders = true
	search := newDelaySearch(m, marginalDelays)
	handleLater := func(peer int, data []byte) { _ = m.handle(peer, data) } // An invalid message is dropped.
	votes, batches := newDelayQueue(m, handleLater), newDelayQueue(m, handleLater)
	filterReceived(m, func(peer int, vote *wire.Vote) bool {
		mutex.Lock()
		defer mutex.Unlock()
		share := float64(search.getDelay()) / float64(unitCycle)
		if !slices.Contains(blocks, vote.BlockDigest) {
			cycles = append(cycles[max(0, len(cycles)+1-sampleCount):], time.Since(lastBlockAt))
			cycle = time.Duration(float64(slices.Sorted(slices.Values(cycles))[(len(cycles)-1)/2]) / (1 + share))
			blocks, lastBlockAt = appendRecent(blocks, vote.BlockDigest), time.Now()
			if len(cycles) < sampleCount/4 {
				cycle = 0
			}
		}
		votes.enqueue(peer, wire.Append(nil, vote), time.Duration(float64(cycle)*share))
		return false
	})
	filterReceived(m, func(peer int, submit *wire.Submit) bool {
		mutex.Lock()
		defer mutex.Unlock()
		held, others := &wire.Submit{}, &wire.Submit{Locks: submit.Locks}
		for _, entry := range submit.Entries {
			if _, isBatch := entry.(*evidence.Batch); isBatch {
				held.Entries = append(held.Entries, entry)
			} else {
				others.Entries = append(others.Entries, entry)
			}
		}
		if len(held.Entries) > 0 {
			batches.enqueue(peer, wire.Append(nil, held), cycle)
		}
		if len(held.Entries) > 0 && len(others.Entries) > 0 {
			go handleLater(peer, wire.Append(nil, others))
		}
		return len(held.Entries) == 0
	})
}
