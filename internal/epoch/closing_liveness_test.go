package epoch

import (
	"fmt"
	"slices"
	"testing"
	"time"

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
