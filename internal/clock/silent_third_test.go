//go:build !race

package clock

import (
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// checkWidthAfterFailedRounds has f of 151 members silent or stopped, and stops one more for 10 s, so that rounds fail.
// It returns an error if time is wide after that member's return.
func checkWidthAfterFailedRounds(t *testing.T, areSilent bool) error {
	t.Helper()
	const maxWidth = 500 * time.Millisecond
	s := newSimulation(t, 151, 1)
	s.pollInterval = time.Second
	faulty, honest := s.hosts[:s.roster.GetFaultBound()], s.hosts[s.roster.GetFaultBound():]
	if makeFaulty(faulty, func(h *host) { h.tamper = dropIf(func(int, Message) bool { return true }) }); areSilent {
		s.startHosts(s.hosts)
	} else {
		s.startHosts(honest)
	}
	s.expectRecovery(time.Minute)
	s.runForDuration(3 * time.Second)
	restarted := honest[len(honest)-1:]
	s.stopHosts(restarted)
	s.runForDuration(10 * time.Second)
	s.startHosts(restarted)
	s.expectRecovery(time.Minute)
	if s.runForDuration(20 * time.Second); s.getWidthPercentile(100) > maxWidth {
		return fmt.Errorf("the greatest width is %s, expected at most %s", s.getWidthPercentile(100), maxWidth)
	}
	return nil
}

func TestSilentThirdOfALargeGroupDoesNotWidenTime(t *testing.T) {
	t.Parallel()
	if err := checkWidthAfterFailedRounds(t, false); err != nil {
		t.Fatalf("with f stopped members: %v", err)
	}
	knownbug.ExpectFailure(t, "F473", checkWidthAfterFailedRounds(t, true))
}
