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

// The omitted member is one more than the rounds can spare, so only the answers are checked during the faults.
func TestOmittedMemberServesTrueTimeWhileFaultsMove(t *testing.T) {
	runMovingFaultSeeds(t, func(s *simulation) {
		omitted := s.random.IntN(len(s.hosts))
		for _, host := range s.hosts {
			host.isIgnored = func(peer int, message Message) bool {
				return peer == omitted && (isKind[*NonceMessage](message) || isKind[*OpenMessage](message))
			}
		}
		for range 8 {
			host := s.hosts[[]int{omitted, s.random.IntN(len(s.hosts))}[s.random.IntN(2)]]
			description, repair := host.startRandomClockFault()
			s.t.Logf("at %s, member %d: %s", s.elapsed, host.index, description)
			s.runForDuration(3*time.Second + s.drawDuration(10*time.Second))
			repair()
			s.runForDuration(repairDelay)
			setFaulty(s.hosts, false)
			s.runForDuration(s.drawDuration(3 * time.Second))
		}
	})
}

// stallUplink makes the host's messages of the next duration leave at its end.
func (h *host) stallUplink(duration time.Duration) {
	h.bytesPerSecond, h.uplinkIdleAt = 1<<30, h.elapsed+duration
}

func TestTimeOutlastsAShortStallOfUplinksAndResumesAfterALongOne(t *testing.T) {
	const phaseCount = 8
	for phase := range time.Duration(phaseCount) {
		s := startGroup(t, 13)
		s.expectService(time.Second + phase*testMaxRoundAge/3/phaseCount)
		for _, stalledCount := range []int{1, s.roster.GetFaultBound(), len(s.hosts)} {
			for _, host := range s.hosts[:stalledCount] {
				host.stallUplink(testMaxRoundAge / 2)
			}
			s.expectService(2 * testMaxRoundAge)
			for _, host := range s.hosts[:stalledCount] {
				host.stallUplink(2 * testMaxRoundAge)
			}
			s.runForDuration(2*testMaxRoundAge - time.Millisecond)
			if _, err := s.hosts[0].checkTime(); err == nil {
				t.Fatalf("node 0 serves time although none of its messages has left for %s", 2*testMaxRoundAge)
			}
			s.expectRecovery(testMaxRoundAge / 2)
			s.expectService(testMaxRoundAge)
		}
	}
}
