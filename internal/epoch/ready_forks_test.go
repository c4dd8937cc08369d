package epoch

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/election"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// forkSimulation has a sender 0 that has signed two links at height 2. Each branch has a further link.
type forkSimulation struct {
	*simulation
	// branches has the locks for each character of a layout.
	branches map[rune][]evidence.Delivery
}

// newForkSimulation has one member for each character of layout: a or b holds the first link of that branch, A or B both links,
// x both branches, and 0 neither. The member of - is absent. The seed decides which branch has the lower digest.
func newForkSimulation(t *testing.T, seed int, layout string) forkSimulation {
	t.Helper()
	group := testroster.NewThreePhaseGroup(len(layout))
	s := forkSimulation{simulation: newSimulationOf(t, seed, testroster.Epoch{Group: group, File: group.NewRosterFile()}, 0)}
	opening := extendLocks(group, nil, 1)
	first := extendLocks(group, extendLocks(group, opening, evidence.Time(2+seed%2)), 4)
	second := extendLocks(group, extendLocks(group, opening, evidence.Time(3-seed%2)), 4)
	s.branches = map[rune][]evidence.Delivery{
		'0': opening, 'a': first[:2], 'A': first, 'b': second[:2], 'B': second, 'x': slices.Concat(first[:2], second[1:2]),
	}
	for member, character := range layout {
		s.processes[member].locks = s.branches[character]
	}
	s.processes = slices.DeleteFunc(s.processes, func(p *process) bool { return p.locks == nil })
	return s
}

func (s forkSimulation) requireBranch(layout string, expected rune) {
	s.t.Helper()
	if s.runUntilDecided(s.now + 30*time.Second); !(Chain{Locks: s.branches[expected]}).hasPosition(s.decidedTerms.Heads[0]) ||
		s.decidedTerms.Heads[0].Height < 2 {
		s.t.Errorf("%s: the closing has the head %v, expected one of branch %c", layout, s.decidedTerms.Heads[0], expected)
	}
}

// An absent member may have delivered a. The other branch is refuted, whether liars or honest members show it.
func TestUpgradeKeepsTheOnlyReadyEntryThatMayBeDelivered(t *testing.T) {
	t.Parallel()
	for _, layout := range []string{"Baa-", "BBaaAA-", "B0aa0B-", "-Baa00-", "-xaa00-", "BBBaa00A0-"} {
		for seed := range *seedCount {
			newForkSimulation(t, seed, layout).requireBranch(layout, 'A')
		}
	}
}

func TestUndecidedForkAwaitsTheAbsentMemberUnlessItIsSkipped(t *testing.T) {
	t.Parallel()
	for _, layout := range []string{"bab-", "-aaBB0-", "axx-", "axa-", "bxb-", "baaabb-"} {
		for seed := range 2 {
			s, absent := newForkSimulation(t, seed, layout), []int{len(layout) - 1}
			for s.now < 15*time.Second {
				s.runTick()
			}
			if awaited := s.processes[1].ListAwaitedMembers(); s.decidedTerms != nil || !slices.Equal(awaited, absent) {
				t.Fatalf("%s: the terms are %v and %v is awaited, expected no terms and %v", layout, s.decidedTerms, awaited, absent)
			}
			for _, p := range s.processes {
				p.SkippedPeers = absent
			}
			if decision := s.runUntilDecided(s.now + 15*time.Second); !decision.Roster.IsRecovery() || s.decidedTerms.Heads[0].Height > 0 {
				t.Errorf("%s: the closing has the head %v and the floor %d, expected neither branch and a floor",
					layout, s.decidedTerms.Heads[0], decision.Roster.SequenceFloor)
			}
		}
	}
}

func TestSkippingAMemberKeepsTheOnlyReadyEntryThatItMayHaveDelivered(t *testing.T) {
	t.Parallel()
	for _, layout := range []string{"Baa-", "BBaaAA-", "-xaa00-"} {
		for seed := range *seedCount / 4 {
			s := newForkSimulation(t, seed, layout)
			for _, p := range s.processes {
				p.SkippedPeers = []int{len(layout) - 1}
			}
			s.requireBranch(layout, 'A')
		}
	}
}

func TestForkIsDecidedOnceAllButItsSenderAnswer(t *testing.T) {
	t.Parallel()
	for _, layout := range []string{"-abx", "-aaABBb", "-xxxxxx"} {
		for seed := range *seedCount {
			newForkSimulation(t, seed, layout).runUntilDecided(30 * time.Second)
		}
	}
}

func (s forkSimulation) signEmptyInventory(member int) *Inventory {
	inventory := &Inventory{Member: member}
	inventory.Signature = s.epoch.NodeKeys[member].Sign(inventory.buildCheck(s.epoch.Roster, 0).Message)
	return inventory
}

// ticketlessLottery is that of a member that never proposes.
type ticketlessLottery struct{ election.Lottery }

func (ticketlessLottery) DrawTicket(uint64) *wire.Ticket { return nil }

// runWithRivals gives all members new rivals, and denial to those without a lock. It reports whether they decide within 30 s.
func (s forkSimulation) runWithRivals(layout string, denial *InventoryReply) bool {
	for round := evidence.Time(10); s.decidedTerms == nil && s.now < 30*time.Second; round++ {
		rival := &LockReply{Locks: extendLocks(s.epoch.Group, s.branches['0'], round)}
		for range 10 {
			s.runTick()
			for _, p := range s.processes {
				if p.Step(s.getNow(), 1, rival); layout[p.member] == '0' {
					p.Step(s.getNow(), 1, denial)
				}
				s.finishInput(p)
			}
		}
	}
	return s.decidedTerms != nil
}

// Members 0 to 2 are liars, and cast no vote. They show ever new rivals, and deny a to all but its holders, or to nobody.
// No two honest members have conflicting locks. The holders do not propose: with several such senders, no member holds all locks.
func TestLiarsCannotStopTheUpgradeWithRivalsOfTheirOwn(t *testing.T) {
	t.Parallel()
	for _, layout := range []string{"---a000000", "---aa00000", "---aAa0000", "---aaaA000", "---aaaaaa0"} {
		for seed := range *seedCount / 4 {
			s := newForkSimulation(t, seed, layout)
			for _, p := range s.processes {
				if layout[p.member] != '0' {
					p.Lottery = ticketlessLottery{p.Lottery}
				}
			}
			// Once member 2 has answered too, no honest member can have delivered a link, and either branch is correct.
			denial := &InventoryReply{Inventories: []*Inventory{s.signEmptyInventory(1), s.signEmptyInventory(2)}[:seed%3]}
			if !s.runWithRivals(layout, denial) {
				t.Fatalf("%s, seed %d: no decision after %s", layout, seed, s.now)
			}
			if layout[6] != '0' && len(denial.Inventories) < 2 { // With members 0 to 2, the holders are a quorum.
				s.requireBranch(layout, 'A')
			}
		}
	}
}

func TestDecoderRefusesForgedAndRepeatedInventories(t *testing.T) {
	s := newForkSimulation(t, 0, "0000")
	valid, changed := s.signEmptyInventory(1), s.signEmptyInventory(2)
	changed.Height++
	for name, reply := range map[string]InventoryReply{
		"":                  {Inventories: []*Inventory{valid}},
		"a repeated member": {Inventories: []*Inventory{valid, valid}},
		"another height":    {Inventories: []*Inventory{valid, changed}},
		"another sender":    {InventoryRequest{Sender: 3}, []*Inventory{valid}},
	} {
		if _, err := s.decoder.Decode(1, reply.Append(nil)); (err == nil) != (name == "") {
			t.Errorf("the reply with %q has the error %v", name, err)
		}
	}
}
