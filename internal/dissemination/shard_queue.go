package dissemination

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
)

// shardBurst is the backlog that shards may cause on the uplink.
const shardBurst = 10 * time.Millisecond

// shardQueue releases shards at the rate of a slow uplink. No message can pass what the network has
// buffered, and the shards of one large block would keep every member's time messages waiting.
type shardQueue struct {
	// maxDelay bounds the wait of a shard, since a faulty peer can report a fast link as slow.
	maxDelay time.Duration
	uplink   ratelimit.Bucket
	// waiting is in order of dueAt.
	waiting []waitingShard
}

type waitingShard struct {
	Transfer
	dueAt time.Duration
}

// newShardQueue lets the waits at the relay and at a forwarder together take half of the block's lifetime.
func newShardQueue(roster *evidence.Roster) shardQueue {
	return shardQueue{maxDelay: roster.Limits.BlockLifetime / 4}
}

// SendShards sends the shards of a block in order, at the rate of the links if those are slow.
func (t *Tree) SendShards(now time.Duration, shards []Transfer) {
	queue := &t.shards
	for _, shard := range shards {
		queue.waiting = append(queue.waiting, waitingShard{Transfer: shard, dueAt: now + queue.uplink.GetDelay(now, shardBurst)})
		transferTime := time.Duration(len(shard.Data)) * t.repairer.byteTime
		queue.uplink.Charge(now, min(transferTime, queue.uplink.GetAvailable(now, queue.maxDelay)))
	}
	t.releaseShards(now)
}

func (t *Tree) releaseShards(now time.Duration) {
	t.shards.waiting = slices.DeleteFunc(t.shards.waiting, func(shard waitingShard) bool {
		if shard.dueAt <= now {
			t.transfers = append(t.transfers, shard.Transfer)
		}
		return shard.dueAt <= now
	})
}

func (q *shardQueue) getDeadline() time.Duration {
	if len(q.waiting) == 0 {
		return Never
	}
	return q.waiting[0].dueAt
}
