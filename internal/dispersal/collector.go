package dispersal

import "bytes"

// A Collector keeps an owner's last shards: minHeldCount of the largest size, and at most maxHeldCount.
const minHeldCount, maxHeldCount = 4, 64

// Collector gathers shards until they suffice for a block. It is a deterministic state machine, and a driver serializes the calls.
//
// A block needs no other proof of its root: more than f owners have sent shards with its Merkle root, and an honest
// one has that from the root itself. An altered shard has another Merkle root, and evicts only those of its own owner.
type Collector struct {
	code   *Code
	blocks map[blockID]*partialBlock
	// owners is indexed by member.
	owners []heldShards
}

type partialBlock struct {
	// shards is indexed by owner. It is nil once the block is complete, so that no later shard completes it again.
	shards map[int][]byte
	// referenceCount is the number of the block's occurrences in Collector.owners.
	referenceCount int
}

// heldShards names the blocks of one owner's shards, oldest first.
type heldShards struct {
	blockIDs []blockID
	// byteCount is the sum of their sizes, and at most minHeldCount * maxBlockSize.
	byteCount int
}

// NewCollector returns a Collector without shards.
func NewCollector(code *Code) *Collector {
	return &Collector{code: code, blocks: map[blockID]*partialBlock{}, owners: make([]heldShards, code.roster.GetMemberCount())}
}

// AddShard keeps a copy of shard. If that completes a block, it returns the argument for Code.JoinShards, and otherwise nil.
func (c *Collector) AddShard(shard *Shard) (shards [][]byte) {
	held := &c.owners[shard.owner]
	for len(held.blockIDs) == maxHeldCount || held.byteCount+shard.size > minHeldCount*maxBlockSize {
		c.evictShard(shard.owner)
	}
	held.blockIDs, held.byteCount = append(held.blockIDs, shard.blockID), held.byteCount+shard.size
	block := c.blocks[shard.blockID]
	if block == nil {
		block = &partialBlock{shards: map[int][]byte{}}
		c.blocks[shard.blockID] = block
	}
	if block.referenceCount++; block.shards == nil {
		return nil
	}
	if block.shards[shard.owner] = bytes.Clone(shard.data); len(block.shards) < c.code.requiredCount {
		return nil
	}
	shards = make([][]byte, len(c.owners))
	for owner, data := range block.shards {
		shards[owner] = data
	}
	block.shards = nil
	return shards
}

func (c *Collector) evictShard(owner int) {
	held := &c.owners[owner]
	id, block := held.blockIDs[0], c.blocks[held.blockIDs[0]]
	held.blockIDs, held.byteCount = held.blockIDs[1:], held.byteCount-id.size
	delete(block.shards, owner)
	if block.referenceCount--; block.referenceCount == 0 {
		delete(c.blocks, id)
	}
}
