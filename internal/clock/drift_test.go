package clock

import (
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/knownbug"
)

// driftCase is a drift of all sources at rate for duration. It begins after leadTime, and a jump that lasts for hold follows it.
type driftCase struct {
	claimedError, leadTime, duration, jump, hold time.Duration
	rate                                         float64
}

// runDrift returns a group whose sources have just stepped to the true time.
func (c driftCase) runDrift(t *testing.T, seed uint64) *simulation {
	t.Helper()
	s := startGroupWithSources(t, 4, seed, sourceState{claimedError: c.claimedError})
	for _, host := range s.hosts {
		host.setRateError(host.rateError / 10)
	}
	s.runForDuration(c.leadTime)
	setFaulty(s.hosts, true)
	s.slewSources(0, c.rate, 0)
	s.runForDuration(c.duration)
	setSourceOffsets(s.hosts, c.jump)
	s.runForDuration(c.hold)
	setSourceOffsets(s.hosts, 0)
	s.runForDuration(repairDelay)
	setFaulty(s.hosts, false)
	return s
}

func TestSourcesThatDriftAndStepToTrueTimeCount(t *testing.T) {
	for name, drift := range map[string]driftCase{
		"wide": {claimedError: 5 * time.Millisecond, rate: 500e-6, duration: 80 * time.Second},
		"jump": {
			claimedError: testSourceError, rate: 150e-6, duration: 20 * time.Second,
			jump: 100 * time.Millisecond, hold: 20 * time.Second,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := drift.runDrift(t, 1)
			s.runForDuration(5 * time.Minute)
			var violation error
			if s.runForDuration(time.Second); s.refusalCount > 0 {
				violation = fmt.Errorf("%d refusals 5 minutes after the repair of all sources, expected 0", s.refusalCount)
			}
			knownbug.ExpectFailure(t, "F213", violation)
		})
	}
}
