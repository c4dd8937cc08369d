package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// requireNoViolation runs a directed schedule.
func (s *simulation) requireNoViolation(t *testing.T, run func()) {
	t.Helper()
	if err := s.catchViolation(run); err != nil {
		t.Fatal(err)
	}
}

// runConcealment has the last member of seven attack holders one after another, and then fall silent.
func runConcealment(t *testing.T, plan concealment, holders ...int) {
	t.Helper()
	s := newSimulation(buildHealthySettings(7), rand.New(rand.NewPCG(0, 0)), nil)
	sender := s.hosts[len(s.hosts)-1]
	s.adversary.faultyMembers.addIndex(sender.member)
	sender.liar = &liar{host: sender}
	attacker := addConcealer(sender)
	s.requireNoViolation(t, func() {
		s.startHosts()
		for _, holder := range holders {
			s.runFor(3 * time.Second)
			plan.holder = s.hosts[holder]
			attacker.startAttack(plan)
			s.runFor(plan.delay + 50*time.Millisecond)
		}
		if attacker.completedCount != len(holders) {
			t.Fatalf("%d attacks lost their holder, expected %d", attacker.completedCount, len(holders))
		}
		if height := s.checker.deliveredHeights[sender.member]; plan.hidesConfirmation && height != attacker.getHead().Height {
			t.Fatalf("the holder delivered height %d, expected %d", height, attacker.getHead().Height)
		}
		sender.hiddenFrom = computeComplement(indexSet{})
		s.repairEnvironment()
		s.requireConvergence()
	})
}

func TestHiddenCertificateSurvivesTheLossOfItsHolder(t *testing.T) {
	for variant := range 8 {
		plan := concealment{usesTwoStamps: variant&1 != 0, isPermanent: variant&2 != 0, hidesConfirmation: variant&4 != 0}
		name := fmt.Sprintf("two stamps %t, permanent %t, confirmation %t", plan.usesTwoStamps, plan.isPermanent, plan.hidesConfirmation)
		t.Run(name, func(t *testing.T) { runConcealment(t, plan, 3) })
	}
}

func TestHiddenCertificatesSurviveWipesThatMoveBetweenMembers(t *testing.T) {
	runConcealment(t, concealment{hidesConfirmation: true}, 0, 1, 2, 3, 4, 5)
	runConcealment(t, concealment{}, 0, 1, 2, 3, 4, 5)
}

func TestWithheldEchoCertificateGivesNoEarlyReleaseTime(t *testing.T) {
	runConcealment(t, concealment{delay: 2 * time.Second}, 0, 1)
}
