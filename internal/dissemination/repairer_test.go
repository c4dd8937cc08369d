package dissemination

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Only f members get a first copy, whose receipts wait for the stamp. So each quorum needs a repair.
func TestRepairTimeoutGrowsNeitherWithTheStampNorWithEarlierRepairs(t *testing.T) {
	const transitTime, holdTime, maxTimeout = 10 * time.Millisecond, 190 * time.Millisecond, 450 * time.Millisecond
	s := newSimulation(t, 61, 1)
	tree, now := s.hosts[root].tree, s.now
	for range 10 {
		tree.repairer.flights = nil
		tree.Broadcast(now, []byte{byte(wire.KindBlock), 0})
		tracked := tree.repairer.flights[0]
		confirmMember := func(member, source int) {
			tree.repairer.recordReceipt(now, member, receipt{sequence: tracked.sequence, holdTime: holdTime, source: source})
		}
		now += transitTime + holdTime
		for member := 1; member <= s.roster.GetFaultBound(); member++ {
			confirmMember(member, tracked.recipients[member].parent)
		}
		if now = tree.GetDeadline(); now-tracked.sentAt > maxTimeout {
			t.Fatalf("the first repair is due after %s, expected at most %s", now-tracked.sentAt, maxTimeout)
		}
		tree.HandleTimer(now)
		now += transitTime
		for member := s.roster.GetFaultBound() + 1; member < s.roster.GetQuorumSize(); member++ {
			confirmMember(member, member)
		}
		tree.repairer.recentTransitTime = 0
	}
}
