package broadcast

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Each sender's pool keeps reservedPoolBytes of payloads, whatever the others do. Above that the pools share
// maxSharedPoolBytes, so that the window can suit the busiest sender although f such windows exceed the memory.
const reservedPoolBytes, maxSharedPoolBytes = evidence.MaxPayloadSize, 48 << 20

func (e *Engine) addPoolBytes(stream *stream, delta int64) {
	e.sharedPoolBytes -= max(0, stream.poolBytes-reservedPoolBytes)
	stream.poolBytes += delta
	e.sharedPoolBytes += max(0, stream.poolBytes-reservedPoolBytes)
}

// trimPools restores the limits after grown has got a candidate. Only the other
// streams yield shared bytes, so that a chain of a whole window can always be assembled.
func (e *Engine) trimPools(grown *stream) {
	for len(grown.pool) > maxPoolLength || grown.poolBytes > e.roster.Limits.WindowBytes+evidence.MaxPayloadSize {
		e.evictOldestCandidate(grown)
	}
	for e.sharedPoolBytes > maxSharedPoolBytes {
		var oldest *stream
		for _, other := range e.streams {
			isEvictable := other != grown && other.poolBytes > reservedPoolBytes
			if isEvictable && (oldest == nil || other.pool[0].receivedAt < oldest.pool[0].receivedAt) {
				oldest = other
			}
		}
		e.evictOldestCandidate(oldest)
	}
}

// evictOldestCandidate also frees the payload of its echo lock, which needs only the digest and the sequences.
func (e *Engine) evictOldestCandidate(stream *stream) {
	evicted := stream.pool[0]
	e.unindexCandidate(stream, evicted)
	stream.pool = slices.Delete(stream.pool, 0, 1)
	for index, lock := range stream.echoLocks {
		if lock.Digest == evicted.entry.GetHeader().Digest {
			stream.echoLocks[index] = lock.StripPayload()
		}
	}
}
