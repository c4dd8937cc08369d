package epoch

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// runTickWithBandwidth adds the transmission time at bytesPerSecond to each message that the tick sends.
// If isOrdered, a message also waits for the earlier ones of its connection.
func (s *simulation) runTickWithBandwidth(bytesPerSecond int, isOrdered bool) {
	busyUntil := map[[2]*process]time.Duration{}
	oldData := map[*byte]bool{}
	for _, pending := range s.transfers {
		oldData[&pending.data[0]] = true
	}
	s.runTick()
	for index, sent := range s.transfers {
		connection := [2]*process{sent.from, sent.to}
		if !oldData[&sent.data[0]] {
			transmissionTime := time.Duration(len(sent.data)) * time.Second / time.Duration(bytesPerSecond)
			s.transfers[index].arrivesAt = max(sent.arrivesAt, busyUntil[connection]) + transmissionTime
		}
		if isOrdered {
			busyUntil[connection] = s.transfers[index].arrivesAt
		}
	}
}

// hiddenChainAttack lets the faulty sender 0 reveal a new chain to the proposer of each ballot. No faulty member votes.
type hiddenChainAttack struct {
	memberCount, chainCount, bytesPerSecond int
	isOrdered                               bool
}

// runClosing returns the number of chains revealed before the decision, which is at most chainCount.
// Only the last member has sealed a delivered link, which the hidden chains extend.
func (a hiddenChainAttack) runClosing(t *testing.T, seed, chainCount int) (revealedCount int) {
	t.Helper()
	const payloadSize = 256 << 10
	s := newSimulation(t, seed, a.memberCount, 0)
	liar, delivered := s.processes[0], s.links[:2]
	s.now, s.processes = time.Duration(seed)*7919*time.Millisecond, s.processes[s.epoch.GetFaultBound():]
	for _, p := range s.processes {
		if p.locks = delivered[:1]; p.member == a.memberCount-1 {
			p.locks = delivered
		}
		if err := p.ProposeSuccessor(s.getNow(), s.successors[0]); err != nil {
			t.Fatal(err)
		}
	}
	for lastBallot, deadline := evidence.Time(0), s.now+2*time.Minute; s.decidedTerms == nil; {
		if s.runTickWithBandwidth(a.bytesPerSecond, a.isOrdered); s.now > deadline {
			t.Fatalf("seed %d: no decision after %d chains", seed, revealedCount)
		}
		for _, p := range s.processes {
			isProposer := p.ballot.hasRequestedTips && p.findProposer() == &p.peers[p.member]
			if isProposer && revealedCount < chainCount && p.ballot.expiry > lastBallot {
				lastBallot, revealedCount = p.ballot.expiry, revealedCount+1
				content := evidence.Content{ID: fmt.Sprint(revealedCount), Body: make([]byte, payloadSize)}
				batch := s.epoch.SignBatch(0, delivered[1].GetHead(), startTime+maxHeight, content)
				s.sendLocks(liar, p, appendLock(s.epoch.Group, delivered, batch, maxHeight+evidence.Time(revealedCount)))
			}
		}
	}
	s.requireStoredChain(delivered)
	return revealedCount
}

func TestClosingEndsBeforeAFaultySenderHasRevealedAllHiddenChains(t *testing.T) {
	t.Parallel()
	const lowBytesPerSecond, highBytesPerSecond = 125_000, 125_000_000 // At the low rate, one chain takes longer than a ballot.
	for _, attack := range []hiddenChainAttack{
		{4, 30, highBytesPerSecond, false}, {4, 30, lowBytesPerSecond, false},
		{4, 60, lowBytesPerSecond, true}, {7, 60, lowBytesPerSecond, true},
	} {
		t.Run(fmt.Sprintf("%+v", attack), func(t *testing.T) {
			t.Parallel()
			attack.runClosing(t, 0, 0)
			var counts []int
			for seed := range *seedCount / 6 {
				counts = append(counts, attack.runClosing(t, seed, attack.chainCount))
			}
			if slices.Contains(counts, attack.chainCount) {
				t.Errorf("the closings have ended after %v hidden chains, expected fewer than all %d", counts, attack.chainCount)
			}
		})
	}
}

// Member 0 is down. Member 3 returns in each stage of the longest cycle, with a lock that no proposal has covered.
func TestRetainedProposalExcludesNoLockForLongerThanACycle(t *testing.T) {
	t.Parallel()
	for quarter := range time.Duration(4) {
		s := newSimulation(t, int(quarter), 4, 0)
		cycleLength, returning := 64*s.epoch.Limits.BlockLifetime, s.processes[3]
		s.processes, returning.locks = s.processes[1:3], s.links[:2]
		for _, p := range s.processes {
			if err := p.ProposeSuccessor(s.getNow(), s.successors[0]); err != nil {
				t.Fatal(err)
			}
		}
		s.runTick()
		for _, p := range s.processes {
			p.senders[0].replacedCount = minReplacedCount
		}
		for s.now < 2*cycleLength+quarter*cycleLength/4 {
			s.runTick()
		}
		if cycle := s.processes[0].cycle; cycle.stage != min(stage(quarter), stageRetain) || cycle.end-cycle.start != 64 {
			t.Fatalf("the cycle in quarter %d is %+v, expected that stage of the longest one", quarter, cycle)
		}
		s.processes = append(s.processes, returning)
		s.runUntilDecided(s.now + cycleLength)
		s.requireStoredChain(returning.locks)
	}
}
