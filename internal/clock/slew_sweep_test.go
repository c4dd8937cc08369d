package clock

import (
	"cmp"
	"fmt"
	"testing"
	"time"
)

// slewCase is a jump of all sources, which claim claimedError. After hold they are slewed back to finalOffset at rate.
type slewCase struct {
	claimedError, jump, hold, finalOffset time.Duration
	rate                                  float64
	// initialError, if not 0, is the error that the sources claim before the jump.
	initialError time.Duration
	// finalStep is the last part of the way, which the sources take in one step.
	finalStep time.Duration
}

// runSlew returns by how much a served interval missed true time at most, and whether all nodes serve within timeout of the slew's end.
func (c slewCase) runSlew(t *testing.T, seed uint64, timeout time.Duration) (maxMiss time.Duration, hasResumed bool) {
	t.Helper()
	s := startGroupWithSources(t, 4, seed, sourceState{claimedError: cmp.Or(c.initialError, c.claimedError)})
	setFaulty(s.hosts, true)
	sign, startAt := time.Duration(1-2*int(seed%2)), s.elapsed+c.hold
	endAt := startAt + time.Duration(float64(c.jump-c.finalOffset-c.finalStep)/c.rate)
	for _, host := range s.hosts {
		host.setRateError(host.rateError / 3)
		host.claimedError = c.claimedError
		host.getSourceOffset = func() time.Duration {
			if s.elapsed >= endAt {
				return sign * c.finalOffset
			}
			return sign * (c.jump - time.Duration(c.rate*float64(max(s.elapsed-startAt, 0))))
		}
	}
	s.runForDuration(refusalDelay)
	for (!hasResumed || c.finalOffset != 0) && s.elapsed < endAt+timeout {
		s.runForDuration(100 * time.Millisecond)
		hasResumed = s.elapsed > endAt
		for _, host := range s.hosts {
			view, now := host.node.GetView(), s.getTrueTime()
			answer, err := view.ComputeAnswer(host.readCounter())
			miss := time.Duration(max(0, answer.Interval.Earliest-now, now-answer.Interval.Latest))
			if hasResumed = hasResumed && err == nil && miss == 0; err == nil {
				maxMiss = max(maxMiss, miss)
			}
		}
	}
	return maxMiss, hasResumed
}

func TestSlewedSourcesOfAnyWidthGiveNoWrongTimeAndResume(t *testing.T) {
	const millisecond, timeout = time.Millisecond, 10 * time.Minute
	for _, test := range []struct{ claimedError, jump time.Duration }{
		{millisecond / 10, 20 * millisecond},
		{millisecond, 20 * millisecond},
		{5 * millisecond, 60 * millisecond},
		{25 * millisecond, 100 * millisecond},
	} {
		for _, rate := range []float64{0.004, 0.03, 0.083} {
			for _, hold := range []time.Duration{20 * time.Second, 90 * time.Second} {
				t.Run(fmt.Sprintf("error %s/jump %s/rate %g/hold %s", test.claimedError, test.jump, rate, hold), func(t *testing.T) {
					t.Parallel()
					for seed := range uint64(2) {
						slew := slewCase{claimedError: test.claimedError, jump: test.jump, hold: hold, rate: rate}
						if maxMiss, hasResumed := slew.runSlew(t, seed, timeout); maxMiss > 0 || !hasResumed {
							t.Errorf("seed %d: maxMiss is %s and hasResumed %t, expected 0s and true", seed, maxMiss, hasResumed)
						}
					}
				})
			}
		}
	}
}

// The rate makes the repair one step. It ends within the drift allowance of 18 ms.
func TestSourcesThatStepPartOfTheWayBackStaySuspect(t *testing.T) {
	for seed := range uint64(4) {
		step := slewCase{
			claimedError: testSourceError, jump: 20 * time.Millisecond,
			hold: 90 * time.Second, finalOffset: 5 * time.Millisecond, rate: 1000,
		}
		if maxMiss, _ := step.runSlew(t, seed, 3*time.Minute); maxMiss > 0 {
			t.Errorf("seed %d: an interval misses true time by %s, expected a refusal", seed, maxMiss)
		}
	}
}

// The slew stops 4 ms from true time, which is less than half of the drift allowance.
func TestSourcesThatAreSlewedPartOfTheWayBackStaySuspect(t *testing.T) {
	for seed := range uint64(4) {
		slew := slewCase{
			claimedError: testSourceError, jump: 100 * time.Millisecond,
			hold: 90 * time.Second, finalOffset: 4 * time.Millisecond, rate: 0.01,
		}
		if maxMiss, _ := slew.runSlew(t, seed, 3*time.Minute); maxMiss > 0 {
			t.Errorf("seed %d: an interval misses true time by %s, expected a refusal", seed, maxMiss)
		}
	}
}

// The repaired sources' intervals overlap the jumped ones, so the repair is no visible step.
func TestSourcesThatWidenWithTheirJumpCountAfterRepair(t *testing.T) {
	for seed := range uint64(4) {
		step := slewCase{
			initialError: testSourceError, claimedError: 5 * time.Millisecond, jump: 9 * time.Millisecond,
			hold: 40 * time.Second, rate: 1000,
		}
		if maxMiss, hasResumed := step.runSlew(t, seed, 10*time.Minute); maxMiss > 0 || !hasResumed {
			t.Errorf("seed %d: maxMiss is %s and hasResumed %t, expected 0s and true", seed, maxMiss, hasResumed)
		}
	}
}

func TestSlewThatEndsWithinFitToleranceGivesNoWrongTime(t *testing.T) {
	for name, slew := range map[string]slewCase{
		"small remainder": {jump: 100 * time.Millisecond, finalOffset: 2 * time.Millisecond},
		"final step":      {jump: time.Second, finalStep: 500 * time.Millisecond, finalOffset: 10 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			slew.claimedError, slew.hold, slew.rate = testSourceError, 90*time.Second, 0.01
			var violation error
			if maxMiss, _ := slew.runSlew(t, 1, time.Minute); maxMiss > 0 {
				violation = fmt.Errorf("an interval misses true time by %s, expected a refusal", maxMiss)
			}
			expectNoViolation(t, violation)
		})
	}
}

// A remainder ends the holdover only if it is about as small as a jump that no node notices.
func TestRemainderOfRepairGivesBoundedError(t *testing.T) {
	const maxError = time.Millisecond
	for remainder := 250 * time.Microsecond; remainder <= 16*time.Millisecond; remainder *= 2 {
		for _, rate := range []float64{0.01, 0.08, 1000} {
			t.Run(fmt.Sprintf("remainder %s/rate %g", remainder, rate), func(t *testing.T) {
				t.Parallel()
				slew := slewCase{
					claimedError: testSourceError, jump: 100 * time.Millisecond, hold: time.Minute, finalOffset: remainder, rate: rate,
				}
				if maxMiss, _ := slew.runSlew(t, 1, time.Minute); maxMiss > maxError {
					t.Errorf("an interval misses true time by %s, expected at most %s", maxMiss, maxError)
				}
			})
		}
	}
}
