package clock

import (
	"fmt"
	"testing"
	"time"
)

// omitMember makes every opener omit member, whose own rounds reach nobody.
func omitMember(h *host) {
	h.tamper = dropIf(func(_ int, message Message) bool {
		return isKind[*NonceMessage](message) || isKind[*OpenMessage](message)
	})
}

func TestOmittedMemberTakesTimeFromRoundsOfOthers(t *testing.T) {
	for _, memberCount := range []int{4, 7, 31} {
		s := newSimulation(t, memberCount, 1)
		omitMember(s.hosts[memberCount-1])
		s.startHosts(s.hosts)
		s.expectRecovery(2 * time.Second)
		s.expectService(20 * time.Second)
		if width := s.getWidthPercentile(99); width > 2*time.Millisecond {
			t.Errorf("%d members: p99 width is %s, expected at most 2ms", memberCount, width)
		}
	}
}

// The simulation checks each answer. The pongs of the faulty members claim that each round has just begun.
func TestFalsePongsCannotRenewAnOldRound(t *testing.T) {
	for seed := range uint64(5) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			s := newSimulation(t, 7, seed)
			omitted := s.hosts[6]
			omitMember(omitted)
			makeFaulty(s.hosts[:2], func(h *host) {
				h.tamper = func(peer int, message Message) (Message, time.Duration) {
					if pong, isPong := message.(*PongMessage); isPong && peer == omitted.index {
						pong.Counter -= time.Minute
					}
					return message, 0
				}
			})
			s.startHosts(s.hosts)
			s.expectRecovery(2 * time.Second)
			s.expectService(3 * time.Second)
			// From now on the rounds reach the omitted member only after they have expired.
			for _, h := range s.hosts[:6] {
				lie := h.tamper
				h.tamper = func(peer int, message Message) (Message, time.Duration) {
					if peer == omitted.index && !isKind[*PongMessage](message) && !isKind[*InventoryMessage](message) {
						s.scheduleEvent(testMaxRoundAge, func() { h.sendMessage(peer, message, 0) })
						return nil, 0
					} else if lie != nil {
						return lie(peer, message)
					}
					return message, 0
				}
			}
			s.runForDuration(testMaxRoundAge)
			firstCount := omitted.getStatus().DeliveredRounds
			for range 500 {
				if s.runForDuration(observationPeriod); omitted.getStatus().Err == nil {
					t.Fatalf("at %s the omitted member serves time, expected a refusal", s.elapsed)
				}
			}
			if omitted.getStatus().DeliveredRounds == firstCount {
				t.Error("the omitted member has delivered no late round, expected some")
			}
		})
	}
}

// The bracket must hold for counters at opposite limits of the drift bound, and with lies that stay plausible.
func TestOmittedMemberServesTrueTimeBesideTwoFacedMembers(t *testing.T) {
	for seed := range uint64(20) {
		s := newSimulation(t, 7, seed)
		s.minDelay, s.meanJitter = time.Microsecond, time.Microsecond
		omitted := s.hosts[6]
		omitMember(omitted)
		makeFaulty(s.hosts[:2], func(h *host) { h.tamper = h.lieInReadings(true, -time.Duration(seed)*time.Millisecond, 0) })
		s.startHosts(s.hosts)
		s.expectRecovery(2 * time.Second)
		s.expectService(10 * time.Second)
	}
}
