package epoch

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// The liars propose terms without the others' pins, and each member's log grows during the closing.
func TestClosingHasThePinsOfItsHonestPreparers(t *testing.T) {
	t.Parallel()
	const memberCount, liarCount = 4, 1
	for seed := range *seedCount {
		s := newSimulation(t, seed, memberCount, liarCount)
		s.faultsEndAt = 3 * time.Second
		_ = s.processes[1].ProposeSuccessor(s.getNow(), s.successors[0]) // The member is not sealed.
		var decision *evidence.RosterFile
		for decision == nil && s.now < time.Minute {
			for _, p := range s.processes {
				p.GetPin = func() evidence.Digest { return evidence.Digest{byte(p.member + 1), byte(s.now / tickInterval)} }
				for member := 0; p.isLiar && member < memberCount; member++ {
					p.peers[member].pin = evidence.Digest{}
				}
				if !p.isLiar && p.GetDecision() != nil {
					decision = p.GetDecision()
				}
			}
			s.runTick()
		}
		if decision == nil {
			t.Fatalf("seed %d: no decision after %s", seed, s.now)
		}
		honestCount := 0
		for member, pin := range decision.PreviousClosing.Pins {
			if member >= liarCount && pin[0] == byte(member+1) {
				honestCount++
			}
		}
		if expected := s.epoch.GetQuorumSize() - liarCount; honestCount < expected {
			t.Errorf("seed %d: the closing has %d honest pins, expected at least %d", seed, honestCount, expected)
		}
	}
}
