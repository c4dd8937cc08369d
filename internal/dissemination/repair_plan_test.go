package dissemination

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// A new root's first blocks are large, and its cold connections make some copies several times slower than others.
func TestRepairsSpareASlowRoot(t *testing.T) {
	const seedCount, blockCount, maxCopies = 10, 5, 8.7
	for name, applied := range map[string]fault{"none": nil, "drop": faults["drop"]} {
		for _, byteTime := range []time.Duration{10 * time.Nanosecond, time.Microsecond} {
			var copies float64
			var quorumTime time.Duration
			for seed := range uint64(seedCount) {
				s := newSimulation(t, 61, seed)
				s.byteTime, s.blockSize, s.meanJitter = byteTime, int(min(150<<10, 16*time.Millisecond/byteTime)), 1500*time.Microsecond
				s.coldDelay = 40 * time.Millisecond
				if applied != nil {
					s.corruptMembers(applied, 0)
				}
				result := s.sendBlocks(blockCount)
				copies, quorumTime = copies+result.rootCopies/seedCount, quorumTime+result.getQuantile(0.5)/seedCount
			}
			t.Logf("fault %s, %s a byte: %.1f copies, a quorum after %s", name, byteTime, copies, quorumTime)
			if copies > maxCopies {
				t.Errorf("fault %s, %s a byte: the root sends %.1f copies, expected at most %.1f", name, byteTime, copies, maxCopies)
			}
		}
	}
}

func TestReplacedRelaySendsNoMoreCopiesOfItsBlocks(t *testing.T) {
	for kind, expected := range map[wire.Kind]uint64{wire.KindBlock: 0, wire.KindCertificate: 1} {
		s := newSimulation(t, 61, 1)
		tree := s.hosts[root].tree
		tree.Broadcast(s.now, []byte{byte(kind), 0})
		tree.RetireBlocks()
		if tree.HandleTimer(tree.GetDeadline()); tree.GetRepairCount() != expected {
			t.Errorf("a message of kind %d gets %d repairs, expected %d", kind, tree.GetRepairCount(), expected)
		}
	}
}

func TestForwarderResolvesAReferenceOnlyWithinLimits(t *testing.T) {
	roster, block := getRoster(61), append([]byte{byte(wire.KindBlock)}, make([]byte, maxCacheBytes/2)...)
	tree, routes := NewTree(roster, 1, [32]byte{}), []Route(nil)
	for member := range tree.shape.Fanout {
		routes = append(routes, Route{Member: 2 + member, Parent: 1})
	}
	countForwardedBytes := func(from int, sequence uint64, message []byte) (count int) {
		data := EncodeEnvelope(&Envelope{Root: from, Sequence: sequence, Routes: routes, Message: message})
		if arrival, _ := handleData(roster, tree, 0, from, data); arrival != nil {
			tree.TakeTransfers()
			tree.Forward(arrival)
			count = len(tree.TakeTransfers()[0].Data)
		}
		return count
	}
	size := 0
	for sequence := range uint64(4) {
		size = countForwardedBytes(root, sequence, block)
	}
	for index, step := range []struct {
		root     int
		sequence uint64
		expected int
	}{{root, 0, 0}, {root, 4, 0}, {50, 3, 0}, {root, 3, size}, {root, 3, size}, {root, 3, size}, {root, 3, size}, {root, 3, 0}} {
		if count := countForwardedBytes(step.root, step.sequence, block[:1]); count != step.expected {
			t.Errorf("step %d: the forwarder sends %d bytes, expected %d", index, count, step.expected)
		}
	}
}

func TestFirstBlockPassesTwoFaultyForwardersWithoutARepair(t *testing.T) {
	s := newSimulation(t, 61, 1)
	tree := s.hosts[root].tree
	s.fault, s.faultyMembers = faults["drop"], map[int]bool{}
	for _, child := range tree.topology.listBranches()[:2] {
		s.faultyMembers[child.member] = true
	}
	if s.sendBlocks(3); tree.GetRepairCount() > 0 {
		t.Errorf("the root sends %d repairs, expected none", tree.GetRepairCount())
	}
}
