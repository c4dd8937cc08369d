package upstream

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// The upstream at index 1 alternates between turns with and without an attestation, and that at index 0 is slow.
func TestUpstreamResetsTheTimeoutsOnceUntilTheReaderIsLive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timeouts := NewTimeouts(2)
		for round, isReset := range []bool{true, false, false, true} {
			if round == 3 {
				timeouts.RecordLive()
			}
			timeouts.EndTurn(1)
			timeouts.EndTurn(1)
			timeouts.DoubleTimeout(0)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			isEnded := timeouts.WaitForReturn(ctx, 0, time.Second, func(context.Context, int) error { return nil })
			timeouts.RecordAttestation(1)
			if cancel(); isEnded != isReset || (timeouts.GetShift(0) == 0) != isReset {
				t.Errorf("round %d has isEnded %t and shift %d, expected isReset %t", round, isEnded, timeouts.GetShift(0), isReset)
			}
		}
	})
}
