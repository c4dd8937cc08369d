package dissemination

import (
	"testing"
	"time"
)

func TestOnlyABlockThatMeetsSlowLinksStalls(t *testing.T) {
	s := newSimulation(t, 61, 1)
	s.blockSize = 100_000
	tree, stallTime := s.hosts[root].tree, ComputeStallTime(s.roster)
	requireStalled := func(now time.Duration, expectedCount int) {
		t.Helper()
		if count := len(tree.HandleTimer(now)); count != expectedCount {
			t.Fatalf("%d blocks have stalled at %s, expected %d", count, now, expectedCount)
		}
	}
	s.sendBlocks(1)
	tree.Broadcast(s.now, s.buildBlock(2))
	requireStalled(s.now+stallTime, 0)
	tree.SetByteTime(time.Microsecond, true)
	requireStalled(s.now+stallTime, 0)
	tree.SetByteTime(time.Microsecond, false)
	if deadline := tree.GetDeadline(); deadline != s.now+stallTime {
		t.Errorf("the deadline is %s, expected %s", deadline, s.now+stallTime)
	}
	requireStalled(s.now+stallTime, 1)
	tree.Broadcast(s.now+stallTime, s.buildBlock(3))
	requireStalled(s.now+3*stallTime, 0)
	tree.SetByteTime(0, false)
	tree.Broadcast(s.now+3*stallTime, s.buildBlock(4))
	tree.SetByteTime(time.Microsecond, false)
	requireStalled(s.now+7*stallTime, 0)
}
