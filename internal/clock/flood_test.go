//go:build !race

package clock

import (
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/knownbug"
)

// startFlood makes the first f members each open a round every period. Their rounds exclude the last member.
func (s *simulation) startFlood(period time.Duration) {
	makeFaulty(s.hosts[:s.roster.GetFaultBound()], func(h *host) {
		h.disableForwarders()
		h.tamper = dropIf(func(peer int, _ Message) bool { return peer == len(h.hosts)-1 })
		h.scheduleEvent(time.Duration(h.index)*37*time.Millisecond, func() { h.scheduleRepeatedly(period, h.forceRound) })
	})
}

// findRefusal runs for at most duration, and describes the first second in which an honest node refuses.
func (s *simulation) findRefusal(duration time.Duration) error {
	for range duration / time.Second {
		if s.runForDuration(time.Second); s.refusalCount > 0 {
			return fmt.Errorf("by %s, honest nodes refused %d requests, expected 0", s.elapsed, s.refusalCount)
		}
	}
	return nil
}

func TestBusyLargeGroupKeepsTimeUnderAFloodOfRounds(t *testing.T) {
	const memberCount = 130
	s := newSimulation(t, memberCount, 1)
	for _, host := range s.hosts {
		host.signatureTime = 2 * time.Second * 3 / (7 * memberCount)
	}
	s.startHosts(s.hosts)
	s.expectRecovery(time.Minute)
	s.runForDuration(20 * time.Second)
	s.startFlood(4 * time.Second)
	knownbug.ExpectFailure(t, "F232", s.findRefusal(time.Minute))
}

func TestExcludedMemberOfALargeGroupKeepsTimeUnderAFloodOfRounds(t *testing.T) {
	s := startGroup(t, 130)
	s.startFlood(4 * time.Second)
	knownbug.ExpectFailure(t, "F232", s.findRefusal(2*time.Minute))
}
