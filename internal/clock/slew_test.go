package clock

import (
	"fmt"
	"math"
	"testing"
	"time"
)

// All sources jump, and are slewed back after a delay in which the drift allowance grows.
func TestSlewedSourcesCountOnlyOnceTheyAreCorrect(t *testing.T) {
	const delay, maxUndetectedError = 45 * time.Second, 2 * time.Millisecond
	slewLinearly := func(offset, rate float64) func(float64) float64 {
		return func(seconds float64) float64 { return max(0, offset-rate*seconds) }
	}
	// Each function gives the remaining offset from the time since the slew began, both in seconds.
	for name, getOffset := range map[string]func(seconds float64) float64{
		"8%":          slewLinearly(1.5, 0.08),
		"2%":          slewLinearly(1.5, 0.02),
		"0.2%":        slewLinearly(0.1, 0.002),
		"500 ppm":     slewLinearly(0.04, 0.0005),
		"exponential": func(seconds float64) float64 { return 1.5 * math.Exp(-seconds/8) },
	} {
		for _, sign := range []float64{-1, 1} {
			t.Run(fmt.Sprintf("%s/sign %g", name, sign), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(4) {
					s := startGroupWithSources(t, 4, seed, narrowSource)
					startAt := s.elapsed + delay
					getError := func() time.Duration {
						return time.Duration(sign * getOffset(max(s.elapsed-startAt, 0).Seconds()) * float64(time.Second))
					}
					for _, host := range s.hosts {
						host.setRateError(host.rateError / 3)
						host.getSourceOffset = getError
					}
					s.runForDuration(refusalDelay)
					for getError().Abs() > maxUndetectedError {
						s.expectRefusal(observationPeriod)
					}
					setFaulty(s.hosts, true)
					s.runForDuration(30 * time.Second)
					setFaulty(s.hosts, false)
					s.expectService(5 * time.Second)
					s.expectVerdicts(nil)
				}
			})
		}
	}
}

// The first step ends outside the reference, which covers it later.
func TestSourcesThatAreRepairedInTwoStepsCountAfterTheSecond(t *testing.T) {
	for seed := range uint64(4) {
		s := startGroupWithSteppedSources(t, seed, 4)
		setSourceOffsets(s.hosts, time.Second)
		s.expectRefusal(time.Minute)
		setSourceOffsets(s.hosts, 10*smallStep)
		s.expectRefusal(5 * time.Minute)
		setSourceOffsets(s.hosts, 0)
		s.expectRecovery(2 * time.Second)
	}
}
