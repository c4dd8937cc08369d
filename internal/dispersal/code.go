// Package dispersal sends a relay's block to all members with the least load on any one link. docs/dissemination.md describes the protocol.
//
// The root splits the block into one Reed-Solomon shard for each member, which passes its shard to all others. Any q-1 shards
// give the block, so the faulty members cannot withhold it. Only speed depends on this package: blocks carry their own signatures.
package dispersal

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/klauspost/reedsolomon"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/merkle"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// KindShard is the first byte of this package's only message.
const KindShard wire.Kind = 80

const (
	// maxMemberCount is the number of shards that a code over GF(2^8) can have.
	maxMemberCount = 256
	maxBlockSize   = 1 << 20
	// packetOverhead approximates the headers of a shard, its frame, its TLS record and its packet.
	packetOverhead = 128
)

// Code splits and joins the blocks of one group. It is safe for concurrent use.
type Code struct {
	roster *evidence.Roster
	// requiredCount is q-1, and f < requiredCount <= n-1-f unless encoder is nil.
	requiredCount int
	// encoder is nil if the group is too small or too large for a code.
	encoder reedsolomon.Encoder
}

// NewCode returns the Code of roster.
func NewCode(roster *evidence.Roster) *Code {
	memberCount := roster.GetMemberCount()
	code := &Code{roster: roster, requiredCount: roster.GetQuorumSize() - 1}
	if roster.GetFaultBound() == 0 || memberCount > maxMemberCount {
		return code
	}
	// The cache of inverted matrices has no bound, and the first shards to arrive differ from block to block.
	encoder, err := reedsolomon.New(code.requiredCount, memberCount-code.requiredCount,
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		panic(fmt.Sprintf("dispersal: no code for %d members: %v", memberCount, err))
	}
	code.encoder = encoder
	return code
}

func (c *Code) computeShardSize(blockSize int) int {
	return (blockSize + c.requiredCount - 1) / c.requiredCount
}

func (c *Code) getMaxPathLength() int { return bits.Len(uint(c.roster.GetMemberCount() - 1)) }

// IsFasterThanTree reports whether the shards of a block of blockSize bytes occupy the links on its path for less time than its copies.
func (c *Code) IsFasterThanTree(blockSize int) bool {
	if c.encoder == nil || blockSize > maxBlockSize {
		return false
	}
	memberCount := c.roster.GetMemberCount()
	shape := dissemination.ComputeShape(memberCount)
	messageSize := c.computeShardSize(blockSize) + c.getMaxPathLength()*len(evidence.Digest{}) + packetOverhead
	return 2*(memberCount-1)*messageSize < shape.Depth*shape.Fanout*blockSize
}

// ReplacesCopies reports whether a forwarder whose link carries a byte in byteTime omits the copies of arrival. They
// would block its uplink for long. If the root's links are slow too, it sends shards, and otherwise it repairs the loss.
func (c *Code) ReplacesCopies(arrival *dissemination.Arrival, byteTime time.Duration) bool {
	transferTime := time.Duration(len(arrival.Children)*len(arrival.Message)) * byteTime
	return transferTime > dissemination.ComputeStallTime(c.roster) && wire.Kind(arrival.Message[0]) == wire.KindBlock &&
		c.IsFasterThanTree(len(arrival.Message))
}

// SplitBlock returns the message for each member. It requires IsFasterThanTree(len(block)).
//
//	KindShard | root u16 | block size u32 | path length u32 | hash [32] for each step of the Merkle path | shard
func (c *Code) SplitBlock(root int, block []byte) (messages [][]byte) {
	// Split would overwrite the spare capacity of block.
	shards, err := c.encoder.Split(slices.Clip(block))
	if err == nil {
		err = c.encoder.Encode(shards)
	}
	if err != nil {
		panic(fmt.Sprintf("dispersal: split a block of %d bytes: %v", len(block), err))
	}
	var leaves []evidence.Digest
	for _, shard := range shards {
		leaves = append(leaves, merkle.HashLeaf(shard))
	}
	for member, path := range merkle.ComputePaths(leaves) {
		header := codec.AppendUint32(evidence.AppendMember([]byte{byte(KindShard)}, root), uint32(len(block)))
		messages = append(messages, append(codec.AppendList(header, path, evidence.AppendDigest), shards[member]...))
	}
	return messages
}

// blockID is the same for all shards of one block.
type blockID struct {
	root, size int
	merkleRoot evidence.Digest
}

// Shard is the part of a block that one member, its owner, passes on.
type Shard struct {
	blockID
	owner int
	data  []byte
}

// GetRoot returns the member that is said to have sent the block.
func (s *Shard) GetRoot() int { return s.root }

// ParseShard parses a message of KindShard that member self has got from peer. The result aliases message.
// A root sends each member that member's shard, and any other peer sends its own.
func (c *Code) ParseShard(self, peer int, message []byte) (*Shard, error) {
	reader, memberCount := codec.NewReader(message[1:]), c.roster.GetMemberCount()
	shard := &Shard{blockID: blockID{root: c.roster.ReadMember(reader), size: int(reader.ReadUint32())}, owner: peer}
	if shard.root == peer {
		shard.owner = self
	}
	if shard.root == self || !c.IsFasterThanTree(shard.size) {
		reader.Failf("root is %d and block size is %d, expected another member's block that is worth splitting", shard.root, shard.size)
	}
	path := codec.ReadList(reader, "hash", c.getMaxPathLength(), func() evidence.Digest { return evidence.ReadDigest(reader) })
	shard.data = reader.ReadBytes(c.computeShardSize(shard.size))
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode shard: %w", err)
	}
	merkleRoot, isValid := merkle.ComputeRootFromPath(evidence.Digest(merkle.HashLeaf(shard.data)), shard.owner, memberCount, path)
	if shard.merkleRoot = merkleRoot; !isValid {
		return nil, fmt.Errorf("decode shard: a path of %d hashes does not fit index %d of %d", len(path), shard.owner, memberCount)
	}
	return shard, nil
}

// ListRecipients returns the members to which its owner passes shard. The order differs between owners, so that all downlinks fill evenly.
func (c *Code) ListRecipients(shard *Shard) (members []int) {
	memberCount := c.roster.GetMemberCount()
	for offset := 1; offset < memberCount; offset++ {
		if member := (shard.owner + offset) % memberCount; member != shard.root {
			members = append(members, member)
		}
	}
	return members
}

// JoinShards returns the block for a result of Collector.AddShard. The driver handles it as if the shards' root had sent it.
func (c *Code) JoinShards(shards [][]byte, last *Shard) ([]byte, error) {
	if err := c.encoder.ReconstructData(shards); err != nil {
		return nil, fmt.Errorf("join shards: %w", err)
	}
	block := bytes.Join(shards[:c.requiredCount], nil)[:last.size]
	if kind := wire.Kind(block[0]); !kind.IsBroadcast() {
		return nil, fmt.Errorf("join shards: message kind is %d, expected a block or a certificate", kind)
	}
	return block, nil
}
