package epoch

import (
	"runtime"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testheap"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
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

// buildLargestStatus returns a status with the most locks that a Decoder takes.
func buildLargestStatus(memberCount int) *Status {
	status := &Status{Heights: make([]uint64, memberCount)}
	for index := range memberCount * wire.MaxChainLength {
		position := evidence.Position{Height: uint64(1 + index/memberCount)}
		status.Locks = append(status.Locks, Lock{Sender: index % memberCount, Position: position})
	}
	return status
}

func TestUnsealedMemberKeepsNoClaimedLocks(t *testing.T) {
	closer := NewCloser(Config{RosterFile: testroster.NewFirstEpoch(4).File}, nil, Now{})
	closer.Step(Now{}, 1, &Status{Heights: make([]uint64, 4)})
	closer.Step(Now{}, 1, buildLargestStatus(4))
	// A status without its locks would deny them.
	if peer := closer.peers[1]; peer.status != nil || len(peer.locks) > 0 {
		t.Errorf("the member keeps a status and %d locks, expected neither", len(peer.locks))
	}
	if messages := closer.TakeOutput().Messages; len(messages) != 2 {
		t.Errorf("output is %v, expected a request for the report after each status", messages)
	}
}

func TestStatusOfALaterEpochHasNoLocks(t *testing.T) {
	first := testroster.NewFirstEpoch(4)
	second, data := first.Adopt(first.NewSuccessor(nil, nil), first.GetStartHeads(), startTime), buildLargestStatus(4).Append(nil)
	if _, err := NewDecoder(first.File).Decode(1, data); err != nil {
		t.Errorf("error in epoch 1 is %v, expected none", err)
	}
	if _, err := NewDecoder(second.File).Decode(1, data); err == nil {
		t.Error("epoch 2 takes a status with locks, expected an error")
	}
}

func TestClaimsOfFaultyMembersTakeLittleMemoryDuringAClosing(t *testing.T) {
	const memberCount, maxSize = 301, 8 << 20
	roster := testroster.NewGroup(memberCount).Roster
	closer, startSize := NewCloser(Config{RosterFile: &evidence.RosterFile{Roster: roster}}, &Report{}, Now{}), testheap.MeasureSize()
	for liar := range roster.GetFaultBound() {
		closer.Step(Now{}, 1+liar, buildLargestStatus(memberCount))
	}
	size := testheap.MeasureSize() - startSize
	if t.Logf("the claims take %d bytes", size); size > maxSize {
		t.Errorf("the claims take %d bytes, expected at most %d", size, maxSize)
	}
	runtime.KeepAlive(closer)
}

func TestStatusThatPrecedesAnInheritedLockDeniesItOnlyWithoutLocks(t *testing.T) {
	locks := []Lock{{Position: evidence.Position{Height: 1}}, {Position: evidence.Position{Height: 2}}}
	for name, test := range map[string]struct {
		claims                        []Lock
		isDeniedBefore, isDeniedAfter bool
	}{
		"no claim":       {nil, true, true},
		"another claim":  {locks[1:], false, true},
		"the same claim": {locks, false, false},
	} {
		closer := NewCloser(Config{RosterFile: testroster.NewFirstEpoch(4).File}, &Report{}, Now{})
		for _, expected := range []bool{test.isDeniedBefore, test.isDeniedAfter} {
			for _, peer := range []int{1, 2} {
				closer.Step(Now{}, peer, &Status{Heights: make([]uint64, 4), Locks: test.claims})
			}
			if closer.SetInheritedLocks(locks[:1]); closer.isDenied(locks[0]) != expected {
				t.Errorf("%s: isDenied is %t, expected %t", name, !expected, expected)
			}
		}
	}
}
