package clock

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

var repairCount = flag.Uint64("repairs", 12, "number of seeds for each random test of repairs")

// driftCase is a common fault of all sources but healthyCount. After leadTime they drift at rate for duration. They then
// jump further, and stay there for hold. After an outage they are finalOffset from true time, or are slewed there.
type driftCase struct {
	claimedError, leadTime, duration, jump, hold, outage, finalOffset time.Duration
	// slewRate is 0 for a repair by a step.
	rate, slewRate float64
	healthyCount   int
}

// runDrift returns a group whose sources reached finalOffset repairDelay ago. Until then it checks intervals only if rate is 0.
func (c driftCase) runDrift(t *testing.T, seed uint64) *simulation {
	t.Helper()
	t.Logf("%+v", c)
	s := startGroupWithSources(t, 4, seed, sourceState{claimedError: c.claimedError})
	// The counters get a steady rate inside the drift bound, which the nodes have from their start.
	s.stopHosts(s.hosts)
	for _, host := range s.hosts {
		host.setRateError((s.random.Float64() - 0.5) * testDriftPPM / 1e6)
	}
	s.startHosts(s.hosts)
	s.runForDuration(time.Second + c.leadTime)
	faultyHosts := s.hosts[c.healthyCount:]
	moveSources := func(offset time.Duration, rate float64, duration time.Duration) time.Duration {
		startAt := s.elapsed
		getOffset := func() time.Duration { return offset + time.Duration(rate*float64(s.elapsed-startAt)) }
		for _, host := range faultyHosts {
			host.getSourceOffset = getOffset
		}
		s.runForDuration(duration)
		return getOffset()
	}
	setFaulty(s.hosts, c.rate != 0)
	offset := moveSources(moveSources(0, c.rate, c.duration)+c.jump, 0, c.hold)
	setSources(faultyHosts, sourceState{isSilent: true})
	s.runForDuration(c.outage)
	setSources(faultyHosts, sourceState{claimedError: c.claimedError})
	if distance := float64(c.finalOffset - offset); c.slewRate > 0 {
		moveSources(offset, math.Copysign(c.slewRate, distance), time.Duration(math.Abs(distance)/c.slewRate))
	}
	moveSources(c.finalOffset, 0, repairDelay)
	setFaulty(s.hosts, false)
	return s
}

// expectLastingRecovery fails unless the group serves for 10 s on end within timeout.
func (s *simulation) expectLastingRecovery(timeout time.Duration) {
	s.t.Helper()
	start := s.elapsed
	for s.runForDuration(10 * time.Second); s.refusalCount > 0; s.runForDuration(10 * time.Second) {
		if s.elapsed-start > timeout {
			s.logHoldovers()
			s.t.Fatalf("%d refusals %s after the repair, expected 0", s.refusalCount, timeout)
		}
	}
	s.t.Logf("resumed within %s", s.elapsed-start-10*time.Second)
}

func TestSourcesThatDriftAndStepToTrueTimeCount(t *testing.T) {
	for name, drift := range map[string]driftCase{
		"wide":      {claimedError: 5 * time.Millisecond, rate: 500e-6, duration: 80 * time.Second},
		"wide late": {claimedError: 5 * time.Millisecond, leadTime: 2 * time.Minute, rate: 500e-6, duration: 80 * time.Second},
		"wide fast": {claimedError: 5 * time.Millisecond, rate: 1000e-6, duration: 40 * time.Second},
		"no jump":   {claimedError: testSourceError, leadTime: time.Minute, rate: 90e-6, duration: time.Minute},
		"jump": {
			claimedError: testSourceError, rate: 150e-6, duration: 20 * time.Second,
			jump: 100 * time.Millisecond, hold: 20 * time.Second,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(2) {
				s := drift.runDrift(t, seed)
				deadline := s.elapsed + 5*time.Minute
				s.expectLastingRecovery(5 * time.Minute)
				s.runForDuration(max(0, deadline-s.elapsed))
				s.expectService(time.Second)
				drift.rate = -drift.rate
			}
		})
	}
}

// The nodes see the same shape as in the case "at the start" of TestSourcesThatJumpAndThenDriftStaySuspect.
func TestSourcesThatDriftSinceStartCountAfterRepair(t *testing.T) {
	s := driftCase{claimedError: testSourceError, rate: -50e-6, duration: 80 * time.Second}.runDrift(t, 1)
	s.expectServiceAfterReset()
}

// The line through the samples meets the true time of crossingAge before the jump.
func TestSourcesThatJumpAndThenDriftStaySuspect(t *testing.T) {
	const rate = 50e-6
	for name, crossingAge := range map[string]time.Duration{"at the start": 80 * time.Second, "later": time.Minute} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := driftCase{claimedError: testSourceError, duration: 80*time.Second - repairDelay}.runDrift(t, 1)
			s.slewSources(time.Duration(rate*float64(crossingAge)), rate, 0)
			s.runForDuration(refusalDelay)
			s.expectRefusal(10 * time.Minute)
		})
	}
}

// The sources drift to an offset and stay there, are repaired, and jump to that offset.
func TestJumpToOffsetOfRepairedDriftIsRefused(t *testing.T) {
	const rate, duration = 80e-6, 50 * time.Second
	s := driftCase{claimedError: testSourceError, leadTime: time.Minute, rate: rate, duration: duration, hold: time.Minute}.runDrift(t, 1)
	s.expectLastingRecovery(5 * time.Minute)
	setSourceOffsets(s.hosts, 4*time.Millisecond)
	s.runForDuration(refusalDelay)
	s.expectRefusal(5 * time.Minute)
}

// The counters' rates over leadTime refute the step that ends the slew.
func TestStepThatEndsSlewOffTrueTimeIsRefusedAfterLongService(t *testing.T) {
	drift := driftCase{
		claimedError: testSourceError, leadTime: time.Minute, rate: 0.01, duration: 50 * time.Second,
		hold: 90 * time.Second, finalOffset: 10 * time.Millisecond,
	}
	for seed := range uint64(4) {
		drift.runDrift(t, seed).expectRefusal(3 * time.Minute)
	}
}

func TestCommonDriftAboveBoundIsRefused(t *testing.T) {
	s := startGroupWithSources(t, 4, 1, sourceState{claimedError: 5 * time.Millisecond})
	for _, host := range s.hosts {
		host.setRateError(float64(host.index) * 30e-6)
	}
	setFaulty(s.hosts, true)
	s.slewSources(0, 500e-6, 0)
	s.runForDuration(90 * time.Second)
	setSourceOffsets(s.hosts, 45*time.Millisecond)
	s.runForDuration(30 * time.Second)
	if err := s.findWrongAnswer(5 * time.Minute); err != nil {
		t.Fatal(err)
	}
}

// The counters' rates vary with a period of 20 minutes, so the line through the jumped samples is tangent to earlier trusted time.
func TestVaryingCounterRateMakesNoJumpLookLikeRepairedDrift(t *testing.T) {
	const amplitude, period = 20e-6, 20 * time.Minute
	for _, jumpAt := range []time.Duration{7 * time.Minute, 8 * time.Minute, 9 * time.Minute, 10 * time.Minute} {
		t.Run(jumpAt.String(), func(t *testing.T) {
			t.Parallel()
			s := startGroupWithSources(t, 4, 1, narrowSource)
			s.scheduleRepeatedly(time.Second, func() {
				for _, host := range s.hosts {
					host.setRateError(amplitude * math.Sin(2*math.Pi*float64(s.elapsed)/float64(period)))
				}
			})
			s.runForDuration(period + jumpAt)
			setSourceOffsets(s.hosts, 2*smallStep)
			s.runForDuration(refusalDelay)
			s.expectRefusal(3 * time.Minute)
		})
	}
}

func TestUnrepairedSourcesGiveNoWrongTimeAfterRateChange(t *testing.T) {
	s := startGroupWithSteppedSources(t, 1, 4)
	s.expectRefusal(100 * time.Second)
	setFaulty(s.hosts, true)
	for _, host := range s.hosts {
		host.setRateError(host.rateError - 40e-6)
	}
	expectNoViolation(t, s.findWrongAnswer(5*time.Minute))
}

func TestCheckpointsCoverEveryAgeInBoundedSpace(t *testing.T) {
	var checkpoints []checkpoint
	const period, end = time.Second, 24 * time.Hour
	for at := time.Duration(0); at <= end; at += period {
		checkpoints = appendCheckpoint(checkpoints, checkpoint{at: at})
	}
	if len(checkpoints) > 200 || checkpoints[0].at != 0 {
		t.Fatalf("%d checkpoints from %s on, expected at most 200 from 0s on", len(checkpoints), checkpoints[0].at)
	}
	for index, current := range checkpoints[1:] {
		previous := checkpoints[index]
		if gap, limit := current.at-previous.at, max(period, (end-previous.at)/checkpointDensity); gap > limit {
			t.Errorf("the gap after %s is %s, expected at most %s", previous.at, gap, limit)
		}
	}
}

func drawDriftCase(random *rand.Rand) driftCase {
	drawSeconds := func(low, high float64) time.Duration {
		return time.Duration(low * math.Pow(high/low, random.Float64()) * float64(time.Second))
	}
	drawSign := func() time.Duration { return time.Duration(1 - 2*random.IntN(2)) }
	claimedError := []time.Duration{testSourceError, time.Millisecond, 5 * time.Millisecond}[random.IntN(3)]
	return driftCase{
		claimedError: claimedError, leadTime: drawSeconds(1, 300), healthyCount: random.IntN(5) / 2,
		rate: (drawSign() * drawSeconds(30e-6, 2000e-6)).Seconds(), duration: drawSeconds(5, 60),
		jump: drawSign() * (10*claimedError + drawSeconds(0.02, 0.5)), hold: drawSeconds(3, 60),
		outage: drawSeconds(1, 30) * time.Duration(random.IntN(2)), slewRate: []float64{0, 0, 0.08, 0.01}[random.IntN(4)],
	}
}

func runRandomRepairs(t *testing.T, run func(t *testing.T, drift driftCase, random *rand.Rand)) {
	t.Helper()
	for seed := range *repairCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			run(t, drawDriftCase(random), random)
		})
	}
}

// The simulation checks every interval from repairDelay after the repair on.
func TestRandomCompleteRepairsEndTheRefusal(t *testing.T) {
	runRandomRepairs(t, func(t *testing.T, drift driftCase, random *rand.Rand) {
		t.Helper()
		if random.IntN(4) == 0 {
			drift.jump = 0
		}
		if drift.jump == 0 || drift.slewRate > 0 {
			// Without a step back, the drift shows only against enough correct time before it: the open part of F213.
			drift.leadTime += 10 * time.Minute
		}
		drift.runDrift(t, random.Uint64()).expectLastingRecovery(30 * time.Minute)
	})
}

// The sources end beyond the documented tolerance from the true time, and from every time that their drift has passed.
func TestRandomIncompleteRepairsAreRefused(t *testing.T) {
	runRandomRepairs(t, func(t *testing.T, drift driftCase, random *rand.Rand) {
		t.Helper()
		// TestSourcesThatDriftAboveBoundAreRefusedUntilRepair covers faster drifts.
		drift.rate = math.Mod(drift.rate, testDriftPPM/2e6) * float64(random.IntN(2))
		if drift.healthyCount > 1 {
			// Two correct readings rightly end the holdover of a source that is slewed through the true time. Its next small lie is K2.
			drift.slewRate = 0
		}
		sign := float64(1 - 2*random.IntN(2))
		margin := float64(maxFitTolerance+4*drift.claimedError) * (1 + random.Float64())
		drifted := max(0, sign*drift.rate*float64(drift.duration))
		drift.finalOffset = time.Duration(sign * (drifted + margin))
		drift.runDrift(t, random.Uint64()).expectRefusal(6 * time.Minute)
	})
}
