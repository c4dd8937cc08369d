package dissemination

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// peer is what this member shares with one other, and its state in that member's tree.
type peer struct {
	isReachable bool
	// key is nil until the peer's share has arrived. It joins one secret share of each
	// process, so a restart of either invalidates all recorded envelopes.
	ownShare evidence.Digest
	key      []byte
	window   replayWindow
	// len(deferred) < maxDeferredCount between calls.
	deferred []deferredReceipt
	// sentReplies are this member's last ones for the peer that have gone to a collector. replyWindow has those of the peer.
	sentReplies []Reply
	replyWindow replayWindow
	refusals    refusals
	// awaitedReplyCount is the number of replies that the peer may still pass on as this member's collector.
	awaitedReplyCount int
}

// maxDeferredCount makes a member that does not vote confirm all the same.
const maxDeferredCount = 8

type deferredReceipt struct {
	sequence          uint64
	arrivedAt         time.Duration
	source, collector int
}

func (p *peer) hasDeferred(sequence uint64) bool {
	return slices.ContainsFunc(p.deferred, func(receipt deferredReceipt) bool { return receipt.sequence == sequence })
}

func newPeer(random *rand.Rand) (created peer) {
	for word := range slices.Chunk(created.ownShare[:], 8) {
		binary.BigEndian.PutUint64(word, random.Uint64())
	}
	return created
}

func (p *peer) hasKey() bool { return p.key != nil }

func (p *peer) setPeerShare(share evidence.Digest, isOwnFirst bool) {
	key := slices.Concat(share[:], p.ownShare[:])
	if isOwnFirst {
		key = slices.Concat(p.ownShare[:], share[:])
	}
	if !bytes.Equal(key, p.key) {
		p.key, p.window, p.deferred, p.sentReplies = key, replayWindow{}, nil, nil
	}
}

// computeTag returns the start of the HMAC-SHA-256 of an envelope's digest, which names the root and so the direction.
func (p *peer) computeTag(digest evidence.Digest) [16]byte {
	mac := hmac.New(sha256.New, p.key)
	mac.Write(digest[:])
	return [16]byte(mac.Sum(nil))
}

// verifyRoute reports whether the peer built the envelope of message, with a route from its sender to member.
func (p *peer) verifyRoute(message Incoming, member int) bool {
	routes := message.envelope.Routes
	index := slices.IndexFunc(routes, func(route Route) bool { return route.Member == member })
	if index < 0 || routes[index].Parent != message.peer || !p.hasKey() {
		return false
	}
	expected := p.computeTag(message.digest)
	return hmac.Equal(expected[:], routes[index].Tag[:])
}

const windowSize = 64

// replayWindow records which of a root's last windowSize sequences have arrived.
type replayWindow struct {
	highest uint64
	// Bit i of used stands for the sequence highest-i.
	used uint64
}

// isUnused is false for a sequence below the window.
func (w *replayWindow) isUnused(sequence uint64) bool {
	return sequence > w.highest || w.highest-sequence < windowSize && w.used>>(w.highest-sequence)&1 == 0
}

// markUsed reports whether sequence is new. One below the window moves the window back:
// the root itself has sent it, and so runs in another process than before.
func (w *replayWindow) markUsed(sequence uint64) (isNew bool) {
	if sequence > w.highest {
		w.highest, w.used = sequence, w.used<<(sequence-w.highest)
	} else if w.highest-sequence >= windowSize {
		w.highest, w.used = sequence, 0
	}
	isNew = w.isUnused(sequence)
	w.used |= 1 << (w.highest - sequence)
	return isNew
}
