package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestCrashedRelaysDoNotMaximizeTimeouts(t *testing.T) {
	const memberCount, crashCount = 10, 6
	s := newSimulation(buildHealthySettings(memberCount), rand.New(rand.NewPCG(0, 0)), nil)
	s.startHosts()
	s.runFor(time.Second)
	ranking := broadcast.RankRelays(s.roster)
	sender := s.hosts[ranking[memberCount-2]]
	for _, relay := range ranking[:crashCount] {
		s.hosts[relay].crash()
		s.runFor(200 * time.Millisecond)
		s.hosts[relay].start()
		s.runFor(time.Second)
	}
	engine := sender.process.engine
	if changeCount := engine.GetCounters().TermChanges; changeCount < crashCount {
		t.Fatalf("%d crashes caused %d changes of term, expected one each", crashCount, changeCount)
	}

	// The next relay stays reachable and answers nothing, so only the sender's timeout can help.
	s.hosts[engine.GetRelay()].pausedUntil = s.elapsed + time.Minute
	sender.publish([]byte("halt"))
	// A change of term that arrives before the sender notices the crash still counts, so the timeout is
	// not the minimum. If all changes counted, the sender would wait two maximal timeouts, 960 ms.
	const simulatedLimit = 750 * time.Millisecond
	if !s.runUntil(simulatedLimit, func() bool { return engine.GetStreamStatus(sender.member).Head.LastSequence == 1 }) {
		t.Errorf("the bulletin is undelivered after %s of simulated time, expected shorter timeouts", simulatedLimit)
	}
}

func TestPauseDuringAMeasurementDoesNotPostponeCatchUp(t *testing.T) {
	const pause = time.Minute
	for name, pauseNode := range map[string]func(*testedNode){
		"sync": func(node *testedNode) {
			node.engine.TakeWrite(node.readNow(), false)
			node.elapsed += pause
			node.engine.ConfirmSync(node.readNow())
		},
		"verification": func(node *testedNode) { node.engine.RecordVerifyTime(pause, time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			node := startRejoinedNode(t)
			node.advanceTime(time.Second)
			pauseNode(node)
			heights := make([]uint64, node.GetMemberCount())
			heights[senderMember] = 1
			node.receive(otherMember, &wire.Heads{Heights: heights})
			for range 2 {
				node.advanceTime(node.Limits.BlockLifetime)
			}
			takeMessage[*wire.Fetch](node)
		})
	}
}
