//go:build !race

package clock

import (
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// startFlood makes the first f members each open a round every period. Their rounds exclude the last member.
func (s *simulation) startFlood(period time.Duration) {
	makeFaulty(s.hosts[:s.roster.GetFaultBound()], func(h *host) {
		h.disableForwarders()
		h.tamper = dropIf(func(peer int, _ Message) bool { return peer == len(h.hosts)-1 })
		h.isIgnored = func(int, Message) bool {
			// A faulty member admits rounds regardless of its backlog.
			h.node.load.backlogEndsAt = 0
			return false
		}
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

// startBusyGroup returns 130 members with time, whose hosts take 2 s to verify a round.
func startBusyGroup(t *testing.T) *simulation {
	t.Helper()
	const memberCount = 130
	s := newSimulation(t, memberCount, 1)
	for _, host := range s.hosts {
		host.signatureTime = 2 * time.Second * 3 / (7 * memberCount)
	}
	s.startHosts(s.hosts)
	s.expectRecovery(time.Minute)
	s.runForDuration(20 * time.Second)
	return s
}

func TestBusyLargeGroupKeepsTimeUnderAFloodOfRounds(t *testing.T) {
	s := startBusyGroup(t)
	s.startFlood(4 * time.Second)
	knownbug.ExpectFailure(t, "F232", s.findRefusal(time.Minute))
}

// The faulty members finish no round, so time lapses when consecutive designated openers are faulty.
func TestBusyLargeGroupAnswersMostRequestsUnderAFloodOfRounds(t *testing.T) {
	s := startBusyGroup(t)
	s.startFlood(4 * time.Second)
	for _, host := range s.hosts[:s.roster.GetFaultBound()] {
		host.tamper = dropIf(func(_ int, message Message) bool {
			return isKind[*NonceMessage](message) || isKind[*InventoryMessage](message) || isReadyCertificate(message)
		})
	}
	s.runForDuration(90 * time.Second)
	if requestCount := s.refusalCount + len(s.widths); s.refusalCount > requestCount/3 {
		t.Errorf("honest nodes refused %d of %d requests, expected at most a third", s.refusalCount, requestCount)
	}
}

func TestExcludedMemberOfALargeGroupKeepsTimeUnderAFloodOfRounds(t *testing.T) {
	s := startGroup(t, 130)
	s.startFlood(4 * time.Second)
	s.expectService(2 * time.Minute)
}

// The faulty members send no nonces, so one honest node without budget fails the excluded member's rounds. No other sees the flood.
func TestExcludedMemberKeepsTimeIfTheFloodReachesOnlyTwoNodes(t *testing.T) {
	s := startGroup(t, 130)
	faultBound, opener, excluded := s.roster.GetFaultBound(), s.hosts[0], len(s.hosts)-1
	makeFaulty(s.hosts[:faultBound], func(h *host) {
		h.disableForwarders()
		h.tamper = dropIf(func(peer int, message Message) bool {
			return peer == excluded || peer >= faultBound && isKind[*NonceMessage](message)
		})
		if h != opener {
			h.scheduleRepeatedly(500*time.Millisecond, func() {
				h.sendMessage(excluded-1, &OpenMessage{}, 0)
				h.sendMessage(excluded, &OpenMessage{}, 0)
			})
		}
	})
	s.scheduleRepeatedly(3*time.Second, opener.forceRound)
	opener.isIgnored = func(peer int, message Message) bool {
		if peer >= faultBound && isKind[*OpenMessage](message) {
			// This ends the honest opener's budget as the leader.
			s.scheduleEvent(20*time.Millisecond, opener.forceRound)
		}
		return false
	}
	s.expectService(75 * time.Second)
}
