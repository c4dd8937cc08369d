package clock

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// signPreciseLie makes h a Byzantine member whose readings have offset and no flag, also after a restart.
func (h *host) signPreciseLie(offset time.Duration) {
	h.isFaulty, h.tamper = true, h.lieInReadings(false, offset, testSourceError)
}

// runRandomAction calls one of actions, and logs its name.
func (h *host) runRandomAction(actions map[string]func()) {
	name := slices.Sorted(maps.Keys(actions))[h.random.IntN(len(actions))]
	h.t.Logf("at %s, member %d: %s", h.elapsed, h.index, name)
	actions[name]()
}

// scheduleFaultSequence gives h up to four overlapping faults of about size, and repairs them after duration.
func (h *host) scheduleFaultSequence(duration, size time.Duration) {
	rateError, getOffset, claimedError, repairAt := h.rateError, h.getSourceOffset, h.claimedError, h.elapsed+duration
	h.isFaulty = true
	startFault := func() {
		if h.elapsed < h.pausedUntil {
			return
		}
		offset, freezeLength := size*time.Duration([]int{1, 1, 1, -1, 2}[h.random.IntN(5)]), min(size, repairAt-h.elapsed-1)
		h.runRandomAction(map[string]func(){
			"freeze":        func() { h.freezeProcess(freezeLength) },
			"rate error":    func() { h.setRateError([]float64{250e-6, -400e-6, 1500e-6, -1500e-6, 0.04}[h.random.IntN(5)]) },
			"source offset": func() { h.setSourceOffset(offset) },
			"precise lie":   func() { setSources([]*host{h}, sourceState{offset: offset, claimedError: time.Microsecond}) },
			"silent source": func() { h.isSourceSilent = true },
			"false witness": func() { h.signPreciseLie(offset) },
			"reboot":        func() { restartHosts([]*host{h}, true) },
			"restart":       func() { restartHosts([]*host{h}, false) },
			"reset":         func() { resetHosts([]*host{h}) },
			"freeze with the source": func() {
				h.freezeProcess(freezeLength)
				h.getSourceOffset = func() time.Duration { return getOffset() - freezeLength }
			},
		})
	}
	for index := range 1 + h.random.IntN(4) {
		h.scheduleEvent(time.Duration(min(index, 1))*h.drawDuration(duration), startFault)
	}
	sourceBias := h.sourceBias
	h.scheduleEvent(duration, func() {
		h.setRateError(rateError)
		h.getSourceOffset, h.sourceBias, h.claimedError, h.isSourceSilent, h.tamper = getOffset, sourceBias, claimedError, false, nil
	})
}

// All faults have about the same size, so that one can look like the repair or the confirmation of another.
func TestFaultSequencesWithinFaultBoundKeepTimeCorrectAndLive(t *testing.T) {
	runMovingFaultSeeds(t, func(s *simulation) {
		size := time.Duration([]int{1, 4, 15, 30, 300, 2000}[s.random.IntN(6)]) * time.Millisecond
		servedAt := slices.Repeat([]time.Duration{s.elapsed}, len(s.hosts))
		for range 6 {
			duration := time.Duration(1+s.random.IntN(20)) * time.Second
			for _, host := range s.drawHosts(s.roster.GetFaultBound()) {
				host.scheduleFaultSequence(duration, size)
			}
			s.expectBoundedRefusals(duration+repairDelay, servedAt)
			setFaulty(s.hosts, false)
		}
	})
}

// Any number of sources jump to one lie and back, in any order, beside f members that sign that lie.
func TestLargeLieOfAnyNumberOfSourcesIsNeverServed(t *testing.T) {
	runSeed := func(s *simulation) {
		offset := []time.Duration{200 * time.Millisecond, -400 * time.Millisecond, time.Second, -time.Hour}[s.random.IntN(4)]
		offsets := make([]time.Duration, len(s.hosts))
		for _, host := range s.hosts {
			getOffset := host.getSourceOffset
			host.getSourceOffset = func() time.Duration { return getOffset() + offsets[host.index] }
		}
		for _, host := range s.drawHosts(s.random.IntN(2) * s.roster.GetFaultBound()) {
			host.signPreciseLie(offset)
		}
		for range 10 {
			for _, host := range s.drawHosts(1 + s.random.IntN(len(s.hosts))) {
				host.runRandomAction(map[string]func(){
					"jump":       func() { offsets[host.index] = offset },
					"repair":     func() { offsets[host.index] = 0 },
					"restart":    func() { restartHosts(s.hosts[host.index:][:1], false) },
					"disconnect": func() { s.sides[host.index] = 1 },
					"reconnect":  func() { clear(s.sides) },
				})
			}
			s.updateConnections()
			s.runForDuration(s.drawDuration(time.Second << s.random.IntN(5)))
		}
		clear(s.sides)
		clear(offsets)
		s.updateConnections()
		s.runForDuration(repairDelay)
		s.expectBoundedRefusals(5*time.Second, slices.Repeat([]time.Duration{s.elapsed}, len(s.hosts)))
	}
	runMovingFaultSeeds(t, runSeed)
	t.Run("a slow round supports f+1 wrong sources", func(t *testing.T) { runSeed(startRandomGroup(t, 383)) })
}

// The last precise sample is from before the freeze, and the wide ones after it contradict nothing.
func TestNodeResumesAfterFreezeWithSourceThatWidens(t *testing.T) {
	const length = 10 * time.Millisecond
	s := startGroupWithRates(t, 4, narrowSource, 10e-6)
	frozen := s.hosts[0]
	frozen.isFaulty = true
	frozen.freezeProcess(length)
	frozen.setSourceOffset(-length)
	s.expectService(3 * time.Second)
	setSources(s.hosts[:1], sourceState{claimedError: 2 * length})
	s.expectService(repairDelay)
	frozen.isFaulty = false
	s.expectService(10 * time.Second)
}

// Wide sources cover each next lie, which one source and one Byzantine member then claim precisely.
func TestRepeatedLiesWithinTheUncertaintyAddOneWidthEach(t *testing.T) {
	for _, step := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond} {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			t.Parallel()
			s := startGroupWithRates(t, 4, narrowSource, 10e-6)
			setFaulty(s.hosts, true)
			for offset := step; offset <= 8*step; offset += step {
				setSources(s.hosts[1:], sourceState{offset: offset - step/2, claimedError: step/2 + time.Millisecond})
				s.runForDuration(3 * time.Second)
				setSources(s.hosts[3:], sourceState{offset: offset, claimedError: time.Millisecond})
				s.hosts[0].signPreciseLie(offset)
				s.runForDuration(10 * time.Second)
			}
			// A step of several widths adds nothing.
			setSourceOffsets(s.hosts, 12*step)
			s.hosts[0].signPreciseLie(12 * step)
			s.expectBoundedError(time.Minute, func() time.Duration { return 8 * step })
		})
	}
}

// findSumOfRepeatedLies lets wide sources cover each of 8 lies for wideTime, and two members then claim
// it for preciseTime. It returns an error if an interval misses true time by more than one lie's step.
func findSumOfRepeatedLies(t *testing.T, wideTime, preciseTime time.Duration) (violation error) {
	t.Helper()
	const step = 400 * time.Millisecond
	s := startGroupWithRates(t, 4, narrowSource, 10e-6)
	setFaulty(s.hosts, true)
	s.scheduleRepeatedly(observationPeriod, func() {
		for _, host := range s.hosts[1:] {
			status, now := host.getStatus(), s.getTrueTime()
			if miss := computeGap(status.Interval, evidence.Interval{Earliest: now, Latest: now}); status.Err == nil && miss > step {
				violation = fmt.Errorf("at %s, node %d misses true time by %s, expected at most %s", s.elapsed, host.index, miss, step)
			}
		}
	})
	for offset := step; offset <= 8*step; offset += step {
		setSources(s.hosts[1:], sourceState{offset: offset - step/2, claimedError: step/2 + time.Millisecond})
		s.runForDuration(wideTime)
		setSources(s.hosts[3:], sourceState{offset: offset, claimedError: time.Millisecond})
		s.hosts[0].signPreciseLie(offset)
		s.runForDuration(preciseTime)
	}
	return violation
}

// Each step would take a fault of all counters within a second, so the nodes know that more than f members are faulty.
func TestFastRepeatedLiesDoNotAddUp(t *testing.T) {
	for _, preciseTime := range []time.Duration{time.Second, 3 * time.Second, 10 * time.Second} {
		if err := findSumOfRepeatedLies(t, 600*time.Millisecond, preciseTime); err != nil {
			t.Error(err)
		}
	}
}

// The refusal starts before the drift has contradicted all members, so each later stage has other members in holdover.
func TestRefusedCommonDriftStaysRefusedAfterLaterFaults(t *testing.T) {
	for name, startFault := range map[string]func(s *simulation){
		"lost state":      func(s *simulation) { s.startHosts(s.hosts[2:3]) },
		"wide reading":    func(s *simulation) { s.hosts[3].claimedError = 30 * time.Millisecond },
		"step ahead":      func(s *simulation) { s.runTemporaryStep(s.hosts[2:3], time.Second) },
		"step back":       func(s *simulation) { s.runTemporaryStep(s.hosts[3:], -time.Second) },
		"small step back": func(s *simulation) { s.runTemporaryStep(s.hosts[2:3], -20*time.Millisecond) },
	} {
		for _, delay := range []time.Duration{5 * time.Second, 20 * time.Second, 45 * time.Second} {
			t.Run(fmt.Sprintf("%s after %s", name, delay), func(t *testing.T) {
				t.Parallel()
				s := startGroupWithRefusedDrift(t)
				s.runForDuration(delay)
				setFaulty(s.hosts, false)
				startFault(s)
				s.expectRefusal(time.Minute)
			})
		}
	}
}
