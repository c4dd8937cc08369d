package timekeeper

import (
	"encoding/binary"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func TestFewQueriesOfOnePeerWaitForASample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const floodingPeer, otherPeer, expectedCount = 1, 2, 16 + 1
		member := startMachines(t, 4)[0]
		// Each reply has two bounds.
		var boundCount atomic.Int64
		member.updateState(func() {
			member.sourceDelay, member.forgeTime = 20*time.Millisecond, func() evidence.Time { return evidence.Time(boundCount.Add(1)) }
		})
		sendQueries := func(peer int, count uint64) {
			for nonce := range count {
				query := binary.BigEndian.AppendUint64([]byte{kindTimeQuery}, nonce|nonceFlagQuerySource)
				if err := member.keeper.HandleMessage(peer, query); err != nil {
					t.Fatal(err)
				}
			}
		}
		for range 2 {
			sendQueries(floodingPeer, 1000)
			sendQueries(otherPeer, 1)
			time.Sleep(time.Second)
			if count := boundCount.Swap(0) / 2; count != expectedCount {
				t.Errorf("%d replies, expected %d", count, expectedCount)
			}
		}
	})
}
