package clock

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

var movingFaultSeedCount = flag.Uint64("moving-faults", 24, "number of seeds for each test of random clock faults")

// startRandomClockFault gives h a fault of its counter, source or node. It returns a description and the repair.
func (h *host) startRandomClockFault() (description string, repair func()) {
	sign, startAt := float64(2*h.random.IntN(2)-1), h.elapsed
	rateError, getOffset := h.rateError, h.getSourceOffset
	size := time.Duration([]int{1, 4, 30, 300, 2000}[h.random.IntN(5)]) * time.Millisecond
	rate := sign * []float64{400e-6, 1500e-6, 0.04}[h.random.IntN(3)]
	offset := time.Duration(sign) * size
	switch h.isFaulty = true; h.random.IntN(8) {
	case 0:
		description = fmt.Sprint("freeze for ", size)
		h.freezeProcess(size)
	case 1:
		description = fmt.Sprint("counter rate error ", rate)
		h.setRateError(rate)
	case 2:
		description, h.getSourceOffset = fmt.Sprint("source offset ", offset), func() time.Duration { return offset }
	case 3:
		description = fmt.Sprint("source drift ", rate)
		h.getSourceOffset = func() time.Duration { return time.Duration(rate * float64(h.elapsed-startAt)) }
	case 4:
		description, h.isSourceSilent = "silent source", true
	case 5:
		description = "reboot"
		h.stopHosts([]*host{h})
	case 6:
		description = fmt.Sprint("false flags and offset ", offset)
		h.claimCommonFault(offset)
	case 7:
		description = fmt.Sprint("source offset ", offset, " and counter rate error ", rate)
		h.getSourceOffset = func() time.Duration { return offset }
		h.setRateError(rate)
	}
	return description, func() {
		h.setRateError(rateError)
		if h.getSourceOffset, h.isSourceSilent, h.tamper = getOffset, false, nil; description == "reboot" {
			h.rebootCount++
			h.startHosts([]*host{h})
		}
	}
}

// claimCommonFault makes h sign readings with the flags of a step and a drift, and with offset.
func (h *host) claimCommonFault(offset time.Duration) {
	h.tamper = func(_ int, message Message) (Message, time.Duration) {
		if original, isReading := message.(*ReadingMessage); isReading && original.Reading.HasInterval() {
			reading := original.Reading
			reading.State, reading.Interval = evidence.SourceValid, shiftInterval(reading.Interval, offset)
			reading.Anchor.CounterID |= flagHoldover | flagStepped | flagDrifting
			reading.Signature = fakeSigner(h.index).Sign(h.roster.GetReadingCheck(original.RoundID, &reading).Message)
			return &ReadingMessage{RoundID: original.RoundID, Reading: reading}, 0
		}
		return message, 0
	}
}

// startRandomGroup returns a group with random counter rates, source errors and delays. A third of the sources are noisy.
func startRandomGroup(t *testing.T, seed uint64) *simulation {
	t.Helper()
	s := newSimulation(t, []int{4, 4, 4, 5, 7, 7, 10, 13}[seed%8], seed)
	delay := []time.Duration{0, 0, 10 * time.Millisecond}[s.random.IntN(3)]
	for _, host := range s.hosts {
		host.claimedError = []time.Duration{testSourceError, 5 * time.Millisecond, 20 * time.Millisecond}[s.random.IntN(3)]
		host.rateError, host.extraDelay = (2*s.random.Float64()-1)*testDriftPPM/1e6, delay
		isNoisy := s.random.IntN(3) == 0
		if isNoisy {
			host.sourceBias = 0
			host.getSourceOffset = func() time.Duration { return s.drawDuration(2*host.claimedError) - host.claimedError }
		}
		t.Logf("member %d: claimedError %s, isNoisy %t, rateError %.6f, extraDelay %s",
			host.index, host.claimedError, isNoisy, host.rateError, delay)
	}
	s.startHosts(s.hosts)
	s.runForDuration(10 * time.Second)
	return s
}

func (s *simulation) logHoldovers() {
	for _, host := range s.hosts {
		if node := host.node; node != nil && node.holdover.isActive {
			s.t.Logf("member %d: isSuspect %t, isCommon %t, offset %s to %s, %+v", host.index,
				node.source.isSuspect, node.holdover.isCommon, node.holdover.offset.low, node.holdover.offset.high, node.holdover.support)
		}
	}
}

// expectBoundedRefusals runs for duration, and fails if a member without a fault refuses for longer than repairDelay.
// servedAt has the time at which each member last answered or was faulty. The result is the longest refusal.
func (s *simulation) expectBoundedRefusals(duration time.Duration, servedAt []time.Duration) (longest time.Duration) {
	s.t.Helper()
	const period = 50 * time.Millisecond
	for range duration / period {
		s.runForDuration(period)
		for _, host := range s.hosts {
			if host.isFaulty {
				servedAt[host.index] = s.elapsed
			} else if _, err := host.checkTime(); err == nil {
				servedAt[host.index] = s.elapsed
			} else if longest = max(longest, s.elapsed-servedAt[host.index]); longest > repairDelay {
				s.logHoldovers()
				s.t.Fatalf("at %s, node %d has refused for %s, expected at most %s: %v", s.elapsed, host.index, longest, repairDelay, err)
			}
		}
	}
	return longest
}

// startRandomClockFaults gives f members a random fault each.
func (s *simulation) startRandomClockFaults() (repairAll func()) {
	var repairs []func()
	for _, host := range s.drawHosts(s.roster.GetFaultBound()) {
		description, repair := host.startRandomClockFault()
		s.t.Logf("at %s, member %d: %s", s.elapsed, host.index, description)
		repairs = append(repairs, repair)
	}
	return func() {
		for _, repair := range repairs {
			repair()
		}
	}
}

// A failing seed replays with: go test ./internal/clock -run 'TEST/^seed=N$' -moving-faults N+1
func runMovingFaultSeeds(t *testing.T, runSeed func(s *simulation)) {
	t.Helper()
	for seed := range *movingFaultSeedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runSeed(startRandomGroup(t, seed))
		})
	}
}

// runMovingFaults gives f members at a time a random fault, and starts the next faults repairDelay after the repair.
func (s *simulation) runMovingFaults() {
	servedAt, longest := slices.Repeat([]time.Duration{s.elapsed}, len(s.hosts)), time.Duration(0)
	for range 8 {
		repair := s.startRandomClockFaults()
		longest = max(longest, s.expectBoundedRefusals(3*time.Second+s.drawDuration(40*time.Second), servedAt))
		repair()
		longest = max(longest, s.expectBoundedRefusals(repairDelay, servedAt))
		setFaulty(s.hosts, false)
	}
	s.t.Logf("longest refusal: %s", max(longest, s.expectBoundedRefusals(5*time.Second, servedAt)))
}

// The simulation checks every interval.
func TestTimeIsCorrectAndLiveWithinFaultBound(t *testing.T) {
	runMovingFaultSeeds(t, (*simulation).runMovingFaults)
}

func (s *simulation) moveSourcesTogether() {
	period, movesInSteps := 6*time.Second+s.drawDuration(2*time.Minute), s.random.IntN(2) == 0
	for _, host := range s.hosts {
		host.sourceBias, host.getSourceOffset = 0, func() time.Duration {
			fraction := math.Sin(2 * math.Pi * float64(s.elapsed) / float64(period))
			if movesInSteps {
				fraction = math.Copysign(1, fraction)
			}
			return time.Duration(fraction * float64(host.claimedError))
		}
	}
}

// Correct sources with one upstream move together within their claimed errors, gradually or in steps. That is no common fault.
func TestSourcesThatMoveTogetherKeepTimeLiveWithinFaultBound(t *testing.T) {
	runMovingFaultSeeds(t, func(s *simulation) {
		s.moveSourcesTogether()
		s.runMovingFaults()
	})
}

// Two members in turn had a wrong source, which their later samples contradict once all correct sources move. A third claims a drift too.
func TestRepairedMembersWithMovingSourcesAndALiarKeepTime(t *testing.T) {
	const claimedError, maxOffset, rampDivisor = 20 * time.Millisecond, 19 * time.Millisecond, 400
	for seed := range uint64(8) {
		s := startGroupWithSources(t, 4, seed, sourceState{offset: -maxOffset, claimedError: claimedError})
		for _, host := range s.hosts[:2] {
			host.isFaulty = true
			host.setSourceOffset(-maxOffset - claimedError)
			s.runForDuration(time.Second)
			host.setSourceOffset(-maxOffset)
			s.runForDuration(repairDelay)
			host.isFaulty = false
		}
		liar, startAt := s.hosts[2], s.elapsed
		liar.isFaulty = true
		liar.claimCommonFault(2 * time.Second)
		for _, host := range s.hosts {
			host.getSourceOffset = func() time.Duration { return min((s.elapsed-startAt)/rampDivisor-maxOffset, maxOffset) }
		}
		s.expectService(20 * time.Second)
	}
}

// interruptHost pauses, cuts off or stops the process of h for up to duration.
func (h *host) interruptHost(duration time.Duration) {
	duration = h.drawDuration(duration)
	kind := []string{"pause", "partition", "restart"}[h.random.IntN(3)]
	if h.node == nil || h.elapsed < h.pausedUntil {
		return
	}
	switch h.t.Logf("at %s, member %d: %s for %s", h.elapsed, h.index, kind, duration); kind {
	case "pause":
		h.pausedUntil = h.elapsed + duration
	case "partition":
		setSide := func(side int) {
			h.sides[h.index] = side
			h.updateConnections()
		}
		setSide(1)
		h.scheduleEvent(duration, func() { setSide(0) })
	default:
		state, rebootCount := h.node.ExportState(), h.rebootCount
		h.stopHosts([]*host{h})
		h.scheduleEvent(duration, func() { h.startWithState(state, h.rebootCount != rebootCount) })
	}
}

// Besides f clock faults at a time, any number of members are interrupted, so faults start and end while there are no rounds.
func TestTimeResumesAfterClockFaultsDuringOutages(t *testing.T) {
	runMovingFaultSeeds(t, func(s *simulation) {
		for range 4 {
			duration := 3*time.Second + s.drawDuration(30*time.Second)
			repair := s.startRandomClockFaults()
			for _, host := range s.drawHosts(s.random.IntN(len(s.hosts) + 1)) {
				s.scheduleEvent(s.drawDuration(duration), func() { host.interruptHost(20 * time.Second) })
			}
			s.runForDuration(duration)
			repair()
			s.runForDuration(repairDelay)
			setFaulty(s.hosts, false)
		}
		s.runForDuration(20*time.Second + repairDelay)
		s.expectBoundedRefusals(10*time.Second, make([]time.Duration, len(s.hosts)))
	})
}

// More than f sources jump by more than twice the widest sample, and step back.
func TestCommonJumpIsRefusedUntilRepair(t *testing.T) {
	runMovingFaultSeeds(t, func(s *simulation) {
		offset := time.Duration(1-2*s.random.IntN(2)) * []time.Duration{200 * time.Millisecond, time.Second, time.Hour}[s.random.IntN(3)]
		duration := refusalDelay + s.drawDuration(2*time.Minute)
		repairAt := s.elapsed + duration
		for _, host := range s.drawHosts(len(s.hosts) - s.random.IntN(s.roster.GetAgreementSize())) {
			s.t.Logf("member %d: source offset %s until %s", host.index, offset, repairAt)
			getOffset := host.getSourceOffset
			host.getSourceOffset = func() time.Duration { return getOffset() + offset }
			s.scheduleEvent(duration, func() { host.getSourceOffset = getOffset })
		}
		s.runForDuration(refusalDelay)
		s.expectRefusal(repairAt - s.elapsed)
		s.expectBoundedRefusals(20*time.Second, slices.Repeat([]time.Duration{repairAt}, len(s.hosts)))
	})
}
