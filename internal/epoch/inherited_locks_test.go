package epoch

import (
	"testing"
	"time"
)

// Members 0 and 1 are liars. They cast no vote, and tell each member of other claims.
func TestClosingHasALockThatAllClaimAndNoneThatOnlyLiarsClaim(t *testing.T) {
	t.Parallel()
	const memberCount, liarCount = 7, 2
	for seed := range *seedCount {
		s := newSimulation(t, seed, memberCount, liarCount)
		var locks []Lock
		for _, position := range s.listChains(maxHeight)[0][1:] {
			locks = append(locks, Lock{Position: position})
		}
		minHeight, maxHonestHeight := maxHeight, 0
		for _, p := range s.processes {
			if height := seed%2 + s.random.IntN(maxHeight-2); !p.isLiar {
				p.SetInheritedLocks(locks[:height])
				minHeight, maxHonestHeight = min(minHeight, height), max(maxHonestHeight, height)
			}
			if err := p.ProposeSuccessor(s.getNow(), s.successors[0]); err != nil {
				t.Fatal(err)
			}
		}
		for s.decidedTerms == nil {
			for _, p := range s.processes {
				if p.isLiar {
					p.SetInheritedLocks(locks[:s.random.IntN(maxHeight+1)])
					clear(p.deniedLocks)
					s.sendLiarStatus(p)
				}
			}
			if s.runTick(); s.now > 15*time.Second {
				t.Fatalf("seed %d: no decision after %s", seed, s.now)
			}
		}
		if height := int(s.decidedTerms.Heads[0].Height); height < minHeight || height > maxHonestHeight {
			t.Errorf("seed %d: the closing has height %d, expected %d to %d", seed, height, minHeight, maxHonestHeight)
		}
	}
}

// sendLiarStatus gives one random honest member a status of liar, which offers no proposal.
func (s *simulation) sendLiarStatus(liar *process) {
	if receiver := s.processes[s.random.IntN(len(s.processes))]; !receiver.isLiar {
		status := &Status{Ballot: receiver.ballot.expiry, Heights: make([]uint64, s.epoch.GetMemberCount()), Locks: liar.inheritedLocks}
		decoded, err := s.decoder.Decode(liar.member, status.Append(nil))
		if err != nil {
			s.t.Fatal(err)
		}
		receiver.Step(s.getNow(), liar.member, decoded)
		s.finishInput(receiver)
	}
}
