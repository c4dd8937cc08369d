package checkpoint

import (
	"errors"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/attestation"
)

// attestDuringLocks returns an error if no attestation results while a faulty sender replaces its lock at each step for duration.
func attestDuringLocks(t *testing.T, duration time.Duration) error {
	t.Helper()
	s := newSimulation(t, 4, 1)
	s.outrankedAt = s.now + duration
	result := s.members[len(s.members)-1].StartAttestation(s.now, startTime.Add(s.now), attestation.Nonce{1})
	for end := s.now + 30*time.Second; len(result) == 0 && s.now < end; s.runFor(stepDuration) {
		s.lockedAt = s.now
	}
	if len(result) == 0 || <-result == nil {
		return errors.New("the collection has no result, expected an attestation that omits the replaced locks")
	}
	return nil
}

func TestReplacedLocksPreventNoAttestation(t *testing.T) {
	if err := attestDuringLocks(t, 200*time.Millisecond); err != nil {
		t.Fatalf("after the last replacement: %v", err)
	}
	if err := attestDuringLocks(t, time.Hour); err != nil {
		t.Fatalf("during the replacements: %v", err)
	}
}
