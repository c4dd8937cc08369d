package epoch

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// runMixedRecovery restores four members, and gives the last two lockCount locks. Members from currentCount on stand for the fourth
// release, which takes no proposal whose head is below its locks. Its own proposals cover those, so this release refuses them.
func runMixedRecovery(t *testing.T, currentCount, lockCount int) *simulation {
	t.Helper()
	s := newSimulation(t, 0, 4, 0)
	for _, p := range s.processes[2:] {
		p.locks = s.links[:lockCount]
	}
	isRefused := func(next transfer) bool {
		message, err := s.decoder.Decode(next.from.member, next.data)
		if err != nil {
			t.Fatal(err)
		}
		proposal, isProposal := message.(*Proposal)
		return isProposal && proposal.Certificate == nil && proposal.Terms.Heads[0].Height < uint64(lockCount) &&
			max(next.from.member, next.to.member) >= currentCount
	}
	for s.restoreAll(); s.decidedTerms == nil && s.now < time.Minute; s.runTick() {
		s.transfers = slices.DeleteFunc(s.transfers, isRefused)
	}
	return s
}

func TestRecoveryWithLocksEndsInAGroupOfTwoReleases(t *testing.T) {
	t.Parallel()
	if runMixedRecovery(t, 2, 0).decidedTerms == nil {
		t.Fatal("no recovery without locks, expected one")
	} else if runMixedRecovery(t, 3, 1).decidedTerms == nil {
		t.Fatal("no recovery with a quorum on this release, expected one")
	}
	var violation error
	if s := runMixedRecovery(t, 2, 1); s.decidedTerms == nil {
		if !s.processes[2].MayAwaitOtherRelease() {
			t.Fatalf("the blockers are %v, expected a wait for only the other release", s.processes[2].ListRecoveryBlockers())
		}
		violation = fmt.Errorf("no recovery after %s with two members of each release, expected one", s.now)
	}
	knownbug.ExpectFailure(t, "F545", violation)
}
