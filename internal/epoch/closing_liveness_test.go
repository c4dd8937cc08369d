package epoch

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// Sender 0 has signed two ready entries of height 2. Only member 3 is absent, which is within the fault bound.
func TestUpgradeWithTwoReadyEntriesEndsWithoutAnAbsentMember(t *testing.T) {
	t.Parallel()
	newForkSimulation(t, 0, "aaa-").runUntilDecided(15 * time.Second)
	s := newForkSimulation(t, 0, "bab-")
	for s.decidedTerms == nil && s.now < 15*time.Second {
		s.runTick()
	}
	var violation error
	if s.decidedTerms == nil {
		if awaited := s.processes[1].ListAwaitedMembers(); !slices.Equal(awaited, []int{3}) {
			t.Fatalf("the awaited members are %v, expected member 3", awaited)
		}
		violation = fmt.Errorf("no closing after %s, expected one without member 3", s.now)
	}
	knownbug.ExpectFailure(t, "K310", violation)
}

// runTickWithBandwidth adds the transmission time at bytesPerSecond to each message that the tick sends.
func (s *simulation) runTickWithBandwidth(bytesPerSecond int) {
	oldData := map[*byte]bool{}
	for _, pending := range s.transfers {
		oldData[&pending.data[0]] = true
	}
	s.runTick()
	for index, sent := range s.transfers {
		if !oldData[&sent.data[0]] {
			s.transfers[index].arrivesAt += time.Duration(len(sent.data)) * time.Second / time.Duration(bytesPerSecond)
		}
	}
}

// runClosingWithHiddenChains lets the faulty sender 0, which casts no vote, reveal a new chain to the proposers of the first
// chainCount ballots. It returns the number of chains revealed before the decision.
func runClosingWithHiddenChains(t *testing.T, chainCount, bytesPerSecond int) (revealedCount int) {
	t.Helper()
	const payloadSize = 256 << 10
	s := newSimulation(t, 0, 4, 0)
	liar, opening := s.processes[0], s.links[:1]
	s.processes = s.processes[1:]
	for _, p := range s.processes {
		p.locks = opening
		if err := p.ProposeSuccessor(s.getNow(), s.successors[0]); err != nil {
			t.Fatal(err)
		}
	}
	for lastBallot := evidence.Time(0); s.decidedTerms == nil; s.runTickWithBandwidth(bytesPerSecond) {
		if s.now > 2*time.Minute {
			t.Fatalf("no decision after %s and %d chains", s.now, revealedCount)
		}
		for _, p := range s.processes {
			isProposer := p.ballot.hasRequestedTips && p.findProposer() == &p.peers[p.member]
			if isProposer && revealedCount < chainCount && p.ballot.expiry > lastBallot {
				lastBallot, revealedCount = p.ballot.expiry, revealedCount+1
				content := evidence.Content{ID: fmt.Sprint(revealedCount), Body: make([]byte, payloadSize)}
				batch := s.epoch.SignBatch(0, opening[0].GetHead(), startTime, content)
				s.sendLocks(liar, p, appendLock(s.epoch.Group, opening, batch, evidence.Time(revealedCount)))
			}
		}
	}
	return revealedCount
}

func TestClosingEndsBeforeAFaultySenderHasRevealedAllHiddenChains(t *testing.T) {
	t.Parallel()
	const chainCount = 30
	const lowBytesPerSecond, highBytesPerSecond = 125_000, 125_000_000 // At the low rate, one chain takes longer than a ballot.
	runClosingWithHiddenChains(t, 0, lowBytesPerSecond)
	if runClosingWithHiddenChains(t, chainCount, highBytesPerSecond) == chainCount {
		t.Fatalf("all %d chains were revealed at %d bytes/s, expected an earlier decision", chainCount, highBytesPerSecond)
	}
	var violation error
	if runClosingWithHiddenChains(t, chainCount, lowBytesPerSecond) == chainCount {
		violation = fmt.Errorf("the closing has ended after all %d hidden chains, expected a bound that is independent of them", chainCount)
	}
	knownbug.ExpectFailure(t, "K317", violation)
}
