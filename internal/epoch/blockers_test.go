package epoch

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// runRecoveryWithLiar restores three members that lack a link, and calls sendStatuses for each at each tick. Member 3 casts no vote.
func runRecoveryWithLiar(t *testing.T, sendStatuses func(s *simulation, p *process, trueStatus Status)) *simulation {
	t.Helper()
	s, missing := newSimulation(t, 0, 4, 0), []evidence.Loss{{Epoch: 1, Sender: "node-0", LastHeight: 1}}
	s.processes = s.processes[:3]
	for _, p := range s.processes {
		p.missingLinks = missing
	}
	for s.restoreAll(); s.now < 15*time.Second && s.decidedTerms == nil; s.runTick() {
		for _, p := range s.processes {
			sendStatuses(s, p, Status{Ballot: p.ballot.expiry, Reason: ReasonRecovery, MissingLinks: missing})
		}
	}
	return s
}

func TestMemberThatBlocksARecoveryIsNamed(t *testing.T) {
	t.Parallel()
	for name, alterStatus := range map[string]func(p *process, status *Status){
		"a search without end":           func(_ *process, status *Status) { status.IsSearching = true },
		"a search after each inspection": func(p *process, status *Status) { status.IsSearching = p.ballot.hasRequestedTips },
		"an invalid ticket":              func(_ *process, status *Status) { status.Ticket = &wire.Ticket{Member: 3} },
		"a claim to one member": func(p *process, status *Status) {
			if p.member == 0 {
				status.MissingLinks = nil
			}
		},
	} {
		s := runRecoveryWithLiar(t, func(s *simulation, p *process, status Status) {
			alterStatus(p, &status)
			p.Step(s.getNow(), 3, &status)
		})
		if blockers := s.processes[0].ListRecoveryBlockers(); s.decidedTerms != nil || !slices.Equal(blockers, []int{3}) {
			t.Errorf("%s: the terms are %v and the blockers %v, expected no terms and member 3", name, s.decidedTerms, blockers)
		}
	}
}

// A faulty member keeps the lists of all others provisional, and its own status is final.
func TestSearchingMemberNamesNoPeerForSearching(t *testing.T) {
	t.Parallel()
	s := runRecoveryWithLiar(t, func(s *simulation, p *process, status Status) {
		p.ListMissingLinks = func(bool) ([]evidence.Loss, bool) { return p.missingLinks, true }
		p.Step(s.getNow(), 3, &status)
	})
	if blockers := s.processes[0].ListRecoveryBlockers(); s.decidedTerms != nil || blockers != nil {
		t.Errorf("the terms are %v and the blockers %v, expected neither", s.decidedTerms, blockers)
	}
}

func TestMemberThatKeepsALossUndeclaredIsNamed(t *testing.T) {
	t.Parallel()
	for _, expected := range [][]int{nil, {3}} {
		s := runRecoveryWithLiar(t, func(s *simulation, p *process, status Status) {
			if expected != nil {
				status.MissingLinks = nil
			}
			p.Step(s.getNow(), 3, &status)
		})
		if claimants := s.processes[0].ListLossClaimants(); s.decidedTerms == nil || !slices.Equal(claimants, expected) {
			t.Errorf("the terms are %v and the claimants %v, expected a decision and %v", s.decidedTerms, claimants, expected)
		}
	}
}

// Members 2 and 3 report, and prepare no recovery that gives up the lock, as the previous release does.
func TestRecoveryThatGivesUpALockReportsAnotherRelease(t *testing.T) {
	t.Parallel()
	for lockCount, expected := range []bool{false, true} {
		s := newSimulation(t, 0, 4, 0)
		s.processes = s.processes[:2]
		s.processes[0].locks = s.links[:lockCount]
		for s.restoreAll(); s.now < 15*time.Second; s.runTick() {
			for _, peer := range []int{2, 3} {
				s.processes[0].Step(s.getNow(), peer, &Status{Reason: ReasonRecovery, Heights: make([]uint64, 4)})
			}
		}
		if actual := s.processes[0].MayAwaitOtherRelease(); actual != expected {
			t.Errorf("MayAwaitOtherRelease is %t with %d locks, expected %t", actual, lockCount, expected)
		}
	}
}
