package dissemination

import (
	"testing"
	"time"
)

// sendBlocksWithForgedReceipts has each faulty member confirm each block as it leaves the root.
// It also returns the mean number of copies that all honest members send of a block.
func (s *simulation) sendBlocksWithForgedReceipts(blockCount int) (result measurement, copyCount int) {
	s.t.Helper()
	for _, h := range s.hosts {
		h.copyCount = 0
	}
	for range blockCount {
		receipt := EncodeReceipt(s.hosts[root].tree.sequence+1, time.Hour, root)
		for member := range s.hosts {
			if s.isFaulty(member) {
				s.schedule(s.now+sendTime, func() { s.receiveMessage(member, root, receipt) })
			}
		}
		result.quorumTimes = append(result.quorumTimes, s.sendBlocks(1).quorumTimes...)
	}
	for _, h := range s.hosts {
		copyCount += h.copyCount
	}
	return result, copyCount / blockCount
}

func TestForgedReceiptsCauseFewRepairsAndLosses(t *testing.T) {
	t.Parallel()
	const memberCount, blockCount, maxCopyCount = 61, 30, 56
	byteTimes, slowCount := []time.Duration{10, 10, 10, 50, 50, 50, 200, 200, 200}, 0
	for seed, byteTime := range byteTimes {
		s := newSimulation(t, memberCount, uint64(seed))
		s.blockSize, s.byteTime = 10<<10, byteTime
		s.corruptMembers(func(*simulation, int, int, []byte) ([]byte, time.Duration) { return nil, 0 }, 3)
		first, _ := s.sendBlocksWithForgedReceipts(blockCount)
		later, copyCount := s.sendBlocksWithForgedReceipts(blockCount)
		slowCount += first.countSlowBlocks(later.getQuantile(0.5) * 5 / 4)
		if copyCount > maxCopyCount {
			t.Errorf("seed %d: honest members send %d copies of a block, expected at most %d", seed, copyCount, maxCopyCount)
		}
	}
	if maxSlowCount := len(byteTimes) * blockCount / 4; slowCount > maxSlowCount {
		t.Errorf("new trees have %d slow blocks, expected at most %d", slowCount, maxSlowCount)
	}
}
