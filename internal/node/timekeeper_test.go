package node

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/timekeeper"
)

func TestTimekeeperContinuesInNextEpoch(t *testing.T) {
	c := startEpochCluster(t, evidence.ComputeDefaultLimits(4).SenderBytesPerSecond/2)
	service := c.hosts[0].service
	var served timekeeper.Answer
	c.waitUntil("trusted time", func() bool {
		served, _ = service.GetNode().timekeeper.GetTime()
		return served.Round != nil
	})
	c.changeEpoch()
	if _, roster, isFound := service.GetNode().timekeeper.FindRound(served.Round.ID); !isFound || roster.Epoch != 1 {
		t.Errorf("the timekeeper of epoch 2 has round %s: %t, expected true, with the roster of epoch 1", served.Round.ID, isFound)
	}
}

func TestFloodOfTimeMessagesPausesItsPeer(t *testing.T) {
	const peer, maxCount = 1, 1_000_000
	group := testroster.NewGroup(61)
	node := newStoppedNode(group)
	node.timekeeper = timekeeper.New(timekeeper.Config{
		Roster: group.Roster, Counter: node.counter, MaxRoundAge: time.Second, GetTimeFloor: func() evidence.Time { return 0 },
	})
	message := clock.EncodeMessage(&clock.FetchMessage{})
	for count := 0; !node.inboxes.budgets.IsPaused(node.counter.Read(), peer); count++ {
		if requireError(t, node.inboxes.handleMessage(peer, message), nil); count == maxCount {
			t.Fatalf("member %d is not paused after %d messages", peer, count)
		}
	}
}
