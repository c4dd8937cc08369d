package byzantine

import (
	"sync"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/dispersal"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// shardJoiner restores the blocks that the node disperses, since the member's filters cannot read shards.
type shardJoiner struct {
	self      int
	code      *dispersal.Code
	mutex     sync.Mutex
	collector *dispersal.Collector
}

func newShardJoiner(roster *evidence.Roster, self int) *shardJoiner {
	code := dispersal.NewCode(roster)
	return &shardJoiner{self: self, code: code, collector: dispersal.NewCollector(code)}
}

// addMessage reports whether data, a message to peer, is a shard of the node's own block. It returns that block once, when it is complete.
func (j *shardJoiner) addMessage(peer int, data []byte) (block []byte, isOwnShard bool) {
	if wire.Kind(data[0]) != dispersal.KindShard {
		return nil, false
	}
	shard, err := j.code.ParseShard(peer, j.self, data)
	if err != nil || shard.GetRoot() != j.self {
		return nil, false
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if shards := j.collector.AddShard(shard); shards != nil {
		if block, err = j.code.JoinShards(shards, shard); err != nil {
			panic("byzantine: the node's own shards are invalid: " + err.Error())
		}
	}
	return block, true
}
