package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast"
)

func TestRelayThatIsBehindResigns(t *testing.T) {
	s := newSimulation(buildHealthySettings(7), rand.New(rand.NewPCG(0, 0)), nil)
	s.startHosts()
	s.runFor(time.Second)
	ranking := broadcast.RankRelays(s.roster)
	successor, sender := s.hosts[ranking[1]], s.hosts[ranking[6]]
	s.partitionHosts(buildSet(successor.member), false)
	for index := range 2000 {
		// A relay resigns only if it is behind more than f senders.
		s.hosts[ranking[4+index%3]].publish([]byte("halt"))
		s.runFor(10 * time.Millisecond)
	}
	s.healPartitions()
	for !successor.process.engine.IsBehind() {
		s.runFor(time.Millisecond)
	}
	s.hosts[ranking[0]].crash()
	s.runFor(2 * time.Second)
	if relay := sender.process.engine.GetRelay(); relay == successor.member || relay == ranking[0] {
		t.Errorf("relay is member %d, expected neither the crashed one nor member %d, which was behind", relay, successor.member)
	}
}
