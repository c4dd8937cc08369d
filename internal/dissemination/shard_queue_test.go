package dissemination

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestShardsLeaveInOrderAtTheRateOfTheLinks(t *testing.T) {
	const shardCount, shardSize = 60, 5000
	roster := testroster.NewGroup(shardCount + 1).Roster
	for byteTime, expectedDuration := range map[time.Duration]time.Duration{
		0:                0,
		time.Microsecond: (shardCount-1)*shardSize*time.Microsecond - shardBurst,
		time.Millisecond: roster.Limits.BlockLifetime/4 - shardBurst,
	} {
		tree := NewTree(roster, 0, [32]byte{})
		tree.SetByteTime(byteTime, false)
		var shards []Transfer
		for member := range shardCount {
			shards = append(shards, Transfer{To: member + 1, Data: make([]byte, shardSize)})
		}
		tree.SendShards(0, shards)
		sent, now := tree.TakeTransfers(), time.Duration(0)
		for tree.GetDeadline() != Never {
			now = tree.GetDeadline()
			tree.HandleTimer(now)
			sent = append(sent, tree.TakeTransfers()...)
		}
		if !slices.EqualFunc(sent, shards, func(first, second Transfer) bool { return first.To == second.To }) || now != expectedDuration {
			t.Errorf("at %s a byte, %d shards leave in %s, expected %d in order in %s",
				byteTime, len(sent), now, shardCount, expectedDuration)
		}
	}
}
