package dissemination

import (
	"bytes"
	"slices"
	"time"
)

const (
	// holdDivisor bounds the wait of a reply for others to a part of the time since its block arrived. So
	// it lengthens a cycle by at most that part, at any bandwidth and load, and is within the tolerance of recordDelays.
	holdDivisor = 16
	// maxCollectionCount bounds the messages of one root whose replies a member collects, or keeps for a repetition.
	maxCollectionCount = 8
)

// collection gathers the replies to one message from the members below this one.
type collection struct {
	root      int
	sequence  uint64
	arrivedAt time.Duration
	// isAwaited is indexed by member, and has awaitedCount true values.
	isAwaited    []bool
	awaitedCount int
	// replies wait until dueAt.
	replies []Reply
	dueAt   time.Duration
}

// collector is a child of a root. Packets are a large group's relay's scarcest resource, so
// the members below that child send it their votes, and it passes them on in bundles.
type collector struct {
	memberCount int
	// minHoldTime is for the receipts that leave on arrival, which follow each other as closely as the copies.
	minHoldTime time.Duration
	// collections is keyed by root, oldest first. pending are those with replies.
	collections map[int][]*collection
	pending     []*collection
}

func (c *collector) findCollection(root int, sequence uint64) *collection {
	for _, candidate := range c.collections[root] {
		if candidate.sequence == sequence {
			return candidate
		}
	}
	return nil
}

// awaitReplies allows one reply from each member that envelope is routed to.
func (c *collector) awaitReplies(now time.Duration, envelope *Envelope) {
	awaiting := c.findCollection(envelope.Root, envelope.Sequence)
	if awaiting == nil {
		awaiting = &collection{root: envelope.Root, sequence: envelope.Sequence, arrivedAt: now, isAwaited: make([]bool, c.memberCount)}
		c.collections[envelope.Root] = appendBounded(c.collections[envelope.Root], awaiting)
	}
	for _, route := range envelope.Routes {
		if !awaiting.isAwaited[route.Member] {
			awaiting.isAwaited[route.Member], awaiting.awaitedCount = true, awaiting.awaitedCount+1
		}
	}
}

// appendBounded keeps the last maxCollectionCount elements.
func appendBounded[T any](elements []T, added T) []T {
	return append(slices.Delete(elements, 0, max(0, len(elements)+1-maxCollectionCount)), added)
}

// addReply ignores a reply that is not awaited. If that is an honest member's, the root's repair makes the member repeat it.
func (c *collector) addReply(now time.Duration, root int, reply Reply) {
	target := c.findCollection(root, reply.Sequence)
	if target == nil || !target.isAwaited[reply.Member] {
		return
	}
	if len(target.replies) == 0 {
		target.dueAt, c.pending = now+max(c.minHoldTime, (now-target.arrivedAt)/holdDivisor), append(c.pending, target)
	}
	reply.Vote = bytes.Clone(reply.Vote)
	target.isAwaited[reply.Member], target.replies = false, append(target.replies, reply)
	if target.awaitedCount--; target.awaitedCount == 0 {
		target.dueAt = now
	}
}

// sendBundles sends the replies that are due.
func (c *collector) sendBundles(now time.Duration, send func(to int, data []byte)) {
	c.pending = slices.DeleteFunc(c.pending, func(pending *collection) bool {
		if pending.dueAt > now {
			return false
		}
		send(pending.root, EncodeBundle(&Bundle{Root: pending.root, Replies: pending.replies}))
		pending.replies = nil
		return true
	})
}

func (c *collector) getDeadline() time.Duration {
	deadline := Never
	for _, pending := range c.pending {
		deadline = min(deadline, pending.dueAt)
	}
	return deadline
}
