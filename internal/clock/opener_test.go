package clock

import (
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// startGroupWithFastLiars returns a group whose first f members are faulty, and respond before any honest one.
func startGroupWithFastLiars(t *testing.T, memberCount int, honestDelay time.Duration, apply func(h *host)) *simulation {
	t.Helper()
	s := startGroup(t, memberCount)
	for _, host := range s.hosts[s.roster.GetFaultBound():] {
		host.extraDelay = honestDelay
	}
	makeFaulty(s.hosts[:s.roster.GetFaultBound()], apply)
	return s
}

func TestNonceOfUnreachableMemberDoesNotEndPhase(t *testing.T) {
	s := startGroupWithFastLiars(t, 4, time.Millisecond, func(h *host) {
		h.tamper = func(peer int, message Message) (Message, time.Duration) {
			if !isKind[*NonceMessage](message) {
				return nil, 0
			}
			opener := h.hosts[peer]
			opener.scheduleCall(0, func(now time.Duration) { opener.node.HandleReachability(h.index, false, now) })
			opener.scheduleCall(10*time.Millisecond, func(now time.Duration) { opener.node.HandleReachability(h.index, true, now) })
			return message, 0
		}
	})
	s.expectService(10 * time.Second)
}

func TestReadingWithoutNonceDoesNotEndPhase(t *testing.T) {
	s := startGroupWithFastLiars(t, 7, time.Millisecond, func(h *host) { h.tamper = dropIf(func(int, Message) bool { return true }) })
	participant, outsider := s.hosts[0], s.hosts[1]
	participant.isSourceSilent = true
	participant.tamper = func(peer int, message Message) (Message, time.Duration) {
		if original, isReading := message.(*ReadingMessage); isReading {
			reading := evidence.Reading{Member: outsider.index, State: evidence.SourceUnavailable}
			reading.Signature = fakeSigner(outsider.index).Sign(s.roster.GetReadingCheck(original.RoundID, &reading).Message)
			outsider.sendMessage(peer, &ReadingMessage{RoundID: original.RoundID, Reading: reading}, 0)
		} else if !isKind[*NonceMessage](message) {
			return nil, 0
		}
		return message, 0
	}
	s.expectService(10 * time.Second)
}

// claimTooWide gives half of the attempts no nonce, and the others a reading that is too wide.
func claimTooWide(h *host) {
	lie := h.lieInReadings(false, 0, h.roster.Limits.MaxReadingWidth/2+50*time.Millisecond)
	h.tamper = func(peer int, message Message) (Message, time.Duration) {
		if isKind[*OpenMessage](message) || isKind[*NonceMessage](message) && h.random.IntN(2) == 0 {
			return nil, 0
		}
		return lie(peer, message)
	}
}

func TestWideSourcesResumeDespiteStraggler(t *testing.T) {
	for name, apply := range map[string]func(h *host){
		"silent":          func(h *host) { h.tamper = dropIf(func(int, Message) bool { return true }) },
		"claims too wide": claimTooWide,
	} {
		for _, claimedError := range []time.Duration{70 * time.Millisecond, 220 * time.Millisecond} {
			t.Run(fmt.Sprintf("%s/±%s", name, claimedError), func(t *testing.T) {
				for seed := range uint64(10) {
					s := startGroupWithSources(t, 4, seed, sourceState{claimedError: claimedError})
					makeFaulty(s.hosts[:1], apply)
					setSources(s.hosts, sourceState{isSilent: true})
					s.runForDuration(5 * time.Second)
					setSources(s.hosts, sourceState{claimedError: claimedError})
					s.expectRecovery(3 * time.Second)
					s.expectService(20 * time.Second)
				}
			})
		}
	}
}

// The faulty members withhold their readings, so each honest round needs a member that is slower than stragglerTimeout.
// Their own rounds are delivered when they have expired.
func TestRoundsOfOthersDoNotShortenNonceWait(t *testing.T) {
	const period = testMaxRoundAge + 100*time.Millisecond
	s := startGroupWithFastLiars(t, 31, 0, func(h *host) {
		h.disableForwarders()
		h.tamper = func(peer int, message Message) (Message, time.Duration) {
			switch {
			case h.hosts[peer].isFaulty:
			case isReadyCertificate(message):
				h.scheduleEvent(testMaxRoundAge, func() { h.sendMessage(peer, message, 0) })
				return nil, 0
			case isKind[*OpenMessage](message) && h.elapsed%period/time.Millisecond != time.Duration(h.index)*200,
				isKind[*ReadingMessage](message), isKind[*InventoryMessage](message):
				return nil, 0
			}
			return message, 0
		}
		h.isIgnored = func(peer int, message Message) bool { return isReadyCertificate(message) && h.hosts[peer].isFaulty }
		h.scheduleEvent(period-h.elapsed%period+time.Duration(h.index)*200*time.Millisecond, func() {
			h.scheduleRepeatedly(period, h.forceRound)
		})
	})
	s.hosts[30].extraDelay = 80 * time.Millisecond
	s.runForDuration(5 * time.Second)
	s.expectService(30 * time.Second)
}

func TestStalledPollsDoNotMakeSourceTooWide(t *testing.T) {
	s := startGroup(t, 4)
	s.expectService(time.Second)
	stalled := s.hosts[0]
	stalled.isSourceSilent = true
	s.runForDuration(testPollInterval)
	for count := 1; count <= minTooWideSamples; count++ {
		stalled.scheduleCall(0, func(now time.Duration) {
			interval := evidence.Interval{Earliest: s.getTrueTime().Add(-testSourceError), Latest: s.getTrueTime().Add(testSourceError)}
			stalled.node.HandleSample(Sample{Estimate: NewEstimate(interval, now-600*time.Millisecond, now)}, now)
		})
		s.hosts[1].forceRound()
		s.expectService(100 * time.Millisecond)
		verdict := s.hosts[1].getStatus().Sources[0].Verdict
		if isPersistent := count == minTooWideSamples; (verdict == VerdictTooWide) != isPersistent {
			t.Fatalf("after %d slow polls the verdict is %q, expected %q only after %d", count, verdict, VerdictTooWide, minTooWideSamples)
		}
	}
}
