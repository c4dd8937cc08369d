package dispersal

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const root, self, blockSize = 0, 1, 100_001

// receiver is the member self.
type receiver struct {
	*Code
	t         *testing.T
	collector *Collector
	// blocks are those that it has joined.
	blocks [][]byte
}

func newReceiver(t *testing.T, memberCount int) *receiver {
	t.Helper()
	code := NewCode(testroster.NewGroup(memberCount).Roster)
	return &receiver{Code: code, t: t, collector: NewCollector(code)}
}

func buildBlock(seed byte, size int) []byte {
	block := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(block)
	block[0] = byte(wire.KindBlock)
	return block
}

// receiveShard handles message as that of owner. It ignores an invalid one.
func (r *receiver) receiveShard(owner int, message []byte) {
	r.t.Helper()
	peer := owner
	if owner == self {
		peer = root
	}
	shard, err := r.ParseShard(self, peer, message)
	if err != nil {
		return
	}
	if shards := r.collector.AddShard(shard); shards != nil {
		block, err := r.JoinShards(shards, shard)
		if err != nil {
			r.t.Fatal(err)
		}
		r.blocks = append(r.blocks, block)
	}
}

func (r *receiver) requireBlocks(expected ...[]byte) {
	r.t.Helper()
	if !slices.EqualFunc(r.blocks, expected, bytes.Equal) {
		r.t.Fatalf("the receiver has joined %d blocks or other bytes, expected %d", len(r.blocks), len(expected))
	}
}

func TestShardsOfTheHonestMembersGiveTheBlockOnce(t *testing.T) {
	for _, memberCount := range []int{7, 8, 9, 24, 61, maxMemberCount} {
		r, block := newReceiver(t, memberCount), buildBlock(0, blockSize)
		messages, owners := r.SplitBlock(root, block), rand.New(rand.NewPCG(1, 1)).Perm(memberCount)
		owners = slices.DeleteFunc(owners, func(owner int) bool { return owner == root })
		faultBound := r.roster.GetFaultBound()
		for _, owner := range owners[:faultBound] {
			altered := bytes.Clone(messages[owner])
			altered[len(altered)-1] ^= 1
			r.receiveShard(owner, altered)
			r.receiveShard(owner, messages[owners[faultBound]])
		}
		for _, owner := range owners[faultBound:] {
			r.receiveShard(owner, messages[owner])
		}
		r.requireBlocks(block)
		for _, owner := range owners {
			r.receiveShard(owner, messages[owner])
		}
		r.requireBlocks(block)
	}
}

func TestFaultyMembersCannotForgeOrEvictABlock(t *testing.T) {
	const memberCount, firstFaulty = 13, 9
	r, block := newReceiver(t, memberCount), buildBlock(0, blockSize)
	messages := r.SplitBlock(root, block)
	for owner := self + 1; owner < firstFaulty; owner++ {
		r.receiveShard(owner, messages[owner])
	}
	for index := range 2 * maxHeldCount {
		forged := r.SplitBlock(root, buildBlock(byte(1+index), 20_000))
		for owner := range memberCount {
			r.receiveShard(firstFaulty+owner%(memberCount-firstFaulty), forged[owner])
		}
	}
	r.requireBlocks()
	if count, limit := len(r.collector.blocks), 1+(memberCount-firstFaulty)*maxHeldCount; count > limit {
		t.Errorf("the collector holds shards of %d blocks, expected at most %d", count, limit)
	}
	r.receiveShard(self, messages[self])
	r.requireBlocks(block)
}

func TestCollectorHoldsFewOfTheLargestShards(t *testing.T) {
	r := newReceiver(t, 7)
	for seed := range byte(2 * minHeldCount) {
		r.receiveShard(self, r.SplitBlock(root, buildBlock(seed, maxBlockSize))[self])
	}
	if count := len(r.collector.blocks); count != minHeldCount {
		t.Errorf("the collector holds shards of %d blocks, expected %d", count, minHeldCount)
	}
}

func TestMalformedShardsAreErrors(t *testing.T) {
	r := newReceiver(t, 7)
	valid := r.SplitBlock(root, buildBlock(0, blockSize))[self]
	for name, message := range map[string][]byte{
		"only the kind": valid[:1],
		"truncated":     valid[:len(valid)-1],
		"extended":      append(bytes.Clone(valid), 0),
		"own root":      r.SplitBlock(self, buildBlock(0, blockSize))[self],
		"short path":    r.SplitBlock(root, buildBlock(0, blockSize))[6],
		"small block":   r.SplitBlock(root, buildBlock(0, 10))[self],
		"large block":   r.SplitBlock(root, buildBlock(0, maxBlockSize+1))[self],
	} {
		if _, err := r.ParseShard(self, root, message); err == nil {
			t.Errorf("%s: ParseShard succeeds, expected an error", name)
		}
	}
}

func TestShardsCarryOnlyMessagesOfARelay(t *testing.T) {
	r, message := newReceiver(t, 7), buildBlock(0, blockSize)
	message[0] = byte(KindShard)
	shards, _ := r.encoder.Split(message)
	if _, err := r.JoinShards(shards, &Shard{blockID: blockID{size: blockSize}}); err == nil {
		t.Error("JoinShards accepts a nested shard, expected an error")
	}
}

func TestShardsReplaceCopiesOnlyWhereTheyAreFaster(t *testing.T) {
	for _, test := range []struct {
		memberCount, size int
		byteTime          time.Duration
		expected          bool
	}{
		{61, blockSize, time.Microsecond, true},
		{61, blockSize, 0, false},
		{61, 10_000, time.Microsecond, false},
		{61, 2000, time.Millisecond, false},
		{3, blockSize, time.Microsecond, false},
		{4, blockSize, time.Microsecond, false},
		{maxMemberCount + 1, blockSize, time.Microsecond, false},
	} {
		arrival := &dissemination.Arrival{Envelope: &dissemination.Envelope{Message: buildBlock(0, test.size)}, Children: make([]int, 7)}
		if result := newReceiver(t, test.memberCount).ReplacesCopies(arrival, test.byteTime); result != test.expected {
			t.Errorf("ReplacesCopies is %t for %+v", result, test)
		}
	}
}

func TestGroupWithoutAFaultBoundSendsNoShards(t *testing.T) {
	for memberCount := 1; memberCount <= 3; memberCount++ {
		if NewCode(testroster.NewGroup(memberCount).Roster).IsFasterThanTree(64 << 10) {
			t.Errorf("shards are faster at %d members, expected no code", memberCount)
		}
	}
}
