package clock

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// startWithState starts a process that imports state. After a reboot, the counter has a new origin.
func (h *host) startWithState(state []byte, isReboot bool) {
	h.t.Helper()
	counter := h.readCounter()
	if h.startNode(); !isReboot {
		h.counterBase = counter
		h.node = NewNode(h.node.config, counter)
		h.scheduleCall(0, h.pollSource)
	}
	if err := h.node.ImportState(state, !isReboot, h.readCounter()); err != nil {
		h.t.Fatal(err)
	}
	h.updateConnections()
}

func restartHosts(hosts []*host, isReboot bool) {
	for _, host := range hosts {
		host.startWithState(host.node.ExportState(), isReboot)
	}
}

func resetHosts(hosts []*host) {
	for _, host := range hosts {
		host.scheduleCall(0, host.node.ResetTime)
	}
}

// expectServiceAfterReset allows a refusal for 10 minutes after a repair. A reset must then end it.
func (s *simulation) expectServiceAfterReset() {
	s.t.Helper()
	s.runForDuration(10 * time.Minute)
	resetHosts(s.hosts)
	s.expectRecovery(2 * time.Second)
	s.expectService(time.Minute)
}

// expectAllVerdicts fails unless node 0 has the verdict expected on every member.
func (s *simulation) expectAllVerdicts(expected Verdict) {
	s.t.Helper()
	for member, source := range s.hosts[0].getStatus().Sources {
		if source.Verdict != expected {
			s.t.Fatalf("at %s, the verdict on member %d is %q, expected %q", s.elapsed, member, source.Verdict, expected)
		}
	}
}

func TestRestartDoesNotLegitimizeCommonJump(t *testing.T) {
	for _, offset := range []time.Duration{smallStep, -100 * time.Millisecond, time.Hour} {
		for _, isReboot := range []bool{false, true} {
			t.Run(fmt.Sprintf("offset %s/isReboot=%t", offset, isReboot), func(t *testing.T) {
				t.Parallel()
				s := startGroupWithRates(t, 4, narrowSource, 10e-6)
				setSourceOffsets(s.hosts, offset)
				s.runForDuration(refusalDelay)
				for index := range s.hosts {
					restartHosts(s.hosts[:index+1], isReboot)
					s.expectRefusal(time.Minute)
				}
				setSourceOffsets(s.hosts, 0)
				s.expectRecovery(2 * time.Second)
				s.expectService(10 * time.Second)
				s.expectAllVerdicts(VerdictAgrees)
			})
		}
	}
}

func TestJumpWhileProcessesAreStoppedIsRefused(t *testing.T) {
	s := startGroupWithRates(t, 4, narrowSource, 10e-6)
	for _, host := range s.hosts {
		state := host.node.ExportState()
		s.scheduleEvent(time.Minute, func() { host.startWithState(state, false) })
	}
	s.stopHosts(s.hosts)
	setSourceOffsets(s.hosts, 100*time.Millisecond)
	s.expectRefusal(15 * time.Minute)
	setSourceOffsets(s.hosts, 0)
	s.expectRecovery(2 * time.Second)
}

// The drift allowance covers the jump after 20 s, and exceeds max_reading_width after 21 minutes.
func TestNoTimerLegitimizesCommonJump(t *testing.T) {
	t.Parallel()
	startGroupWithSteppedSources(t, 1, 4).expectRefusal(time.Hour)
}

// The sources are wrong from the start, so their repair is a common jump.
func TestResetAcceptsSourcesThatJumpedToTrueTime(t *testing.T) {
	s := newSimulation(t, 4, 1)
	setFaulty(s.hosts, true)
	setSourceOffsets(s.hosts, -time.Hour)
	s.startHosts(s.hosts)
	s.runForDuration(5 * time.Second)
	setSourceOffsets(s.hosts, 0)
	s.runForDuration(refusalDelay)
	setFaulty(s.hosts, false)
	resetHosts(s.hosts[:2])
	s.expectRefusal(time.Minute)
	resetHosts(s.hosts[2:])
	s.expectRecovery(2 * time.Second)
	s.expectService(10 * time.Second)
	s.expectAllVerdicts(VerdictAgrees)
}

func TestStateVersionFollowsHoldoverAndReset(t *testing.T) {
	s := startGroupWithRates(t, 4, narrowSource, 10e-6)
	node := s.hosts[0].node
	version := node.GetStateVersion()
	if s.expectService(3 * statePeriod); node.GetStateVersion() != version+3 {
		t.Errorf("the version is %d after 3 periods without a fault, expected %d", node.GetStateVersion(), version+3)
	}
	for index, changeState := range []func(){func() { s.hosts[0].setSourceOffset(time.Second) }, func() { resetHosts(s.hosts[:1]) }} {
		version = node.GetStateVersion()
		changeState()
		if s.runForDuration(2 * testPollInterval); node.GetStateVersion() <= version {
			t.Errorf("the version is %d after change %d, expected more than %d", node.GetStateVersion(), index, version)
		}
	}
}

func TestImportStateRejectsMalformedData(t *testing.T) {
	exporter := startGroupWithSteppedSources(t, 1, 4).hosts[0]
	state, now := exporter.node.ExportState(), exporter.readCounter()
	node := NewNode(exporter.node.config, now)
	emptyState, inputs := node.ExportState(), [][]byte{append(bytes.Clone(state), 0), append([]byte{stateFormat + 1}, state[1:]...)}
	for size := range state {
		inputs = append(inputs, state[:size])
	}
	for _, input := range inputs {
		if err := node.ImportState(input, true, now); err == nil || !bytes.Equal(node.ExportState(), emptyState) {
			t.Fatalf("the import of %d of %d bytes returns %v, expected an error and an unchanged node", len(input), len(state), err)
		}
	}
	if err := node.ImportState(state, true, now); err != nil || !bytes.Equal(node.ExportState(), state) {
		t.Errorf("the import of a valid state returns %v, expected nil and the same state", err)
	}
}

// runFaultsDuringPartition gives one member after another a fault, while no member reaches another.
func runFaultsDuringPartition(t *testing.T, startFault func(*host)) *simulation {
	t.Helper()
	s := startGroupWithRates(t, 4, narrowSource, 10e-6)
	copy(s.sides, []int{0, 1, 2, 3})
	s.updateConnections()
	for _, host := range s.hosts {
		s.runForDuration(10 * time.Second)
		startFault(host)
	}
	s.runForDuration(10 * time.Second)
	clear(s.sides)
	s.updateConnections()
	return s
}

func TestGroupResumesAfterCounterFaultsDuringPartition(t *testing.T) {
	for _, increment := range []time.Duration{0, time.Second} {
		s := runFaultsDuringPartition(t, func(h *host) { h.freezeProcess(time.Second + time.Duration(h.index)*increment) })
		s.runForDuration(10 * time.Minute)
		_, err := s.hosts[0].checkTime()
		knownbug.ExpectFailure(t, "F268", err)
		s.expectServiceAfterReset()
	}
}

func TestCounterFaultsDoNotLegitimizeCommonJump(t *testing.T) {
	t.Run("one with the jump", func(t *testing.T) {
		runFaultsDuringPartition(t, func(h *host) {
			if h.setSourceOffset(time.Second); h.index == 0 {
				h.freezeProcess(2 * time.Second)
			}
		}).expectRefusal(time.Minute)
	})
	// The nodes see the same as after freezes of 3, 4, 1 and 1 s without a jump.
	t.Run("f+1 with the jump", func(t *testing.T) {
		runFaultsDuringPartition(t, func(h *host) {
			if h.setSourceOffset(time.Second); h.index < 2 {
				h.freezeProcess(time.Duration(2+h.index) * time.Second)
			}
		}).expectRefusal(time.Minute)
	})
	t.Run("all after it", func(t *testing.T) {
		s := startGroupWithRates(t, 4, narrowSource, 10e-6)
		setSourceOffsets(s.hosts, time.Second)
		s.runForDuration(refusalDelay)
		for index, host := range s.hosts {
			host.freezeProcess(time.Duration(1+index) * time.Second)
			s.expectRefusal(20 * time.Second)
		}
	})
}

// rebootAllButOne stops all machines for outage, calls change, and starts them without the last.
func (s *simulation) rebootAllButOne(outage time.Duration, change func()) {
	for _, host := range s.hosts[:len(s.hosts)-1] {
		state := host.node.ExportState()
		s.scheduleEvent(outage, func() { host.startWithState(state, true) })
	}
	s.stopHosts(s.hosts)
	change()
	s.runForDuration(outage + time.Millisecond)
}

func startGroupWithOneWrongSource(t *testing.T, offset time.Duration) *simulation {
	t.Helper()
	s := startGroupWithRates(t, 4, narrowSource, 10e-6)
	s.hosts[0].setSourceOffset(offset)
	s.expectService(time.Minute)
	return s
}

func TestSourceThatWasAheadCountsAfterRepairDuringShortOutage(t *testing.T) {
	s := startGroupWithOneWrongSource(t, time.Hour)
	s.rebootAllButOne(10*time.Minute, func() { s.hosts[0].setSourceOffset(0) })
	s.expectRecovery(repairDelay)
	s.expectService(10 * time.Second)
}

// The nodes see the same as if the source had been repaired during an outage of 70 minutes.
func TestSourcesThatJoinAWrongOneDuringARebootAreRefused(t *testing.T) {
	s := startGroupWithOneWrongSource(t, time.Hour)
	s.rebootAllButOne(10*time.Minute, func() { setSourceOffsets(s.hosts, time.Hour) })
	s.expectRefusal(10 * time.Minute)
}

// The nodes see the same as in TestGroupResumesAfterCounterFaultsDuringPartition with equal freezes.
func TestSourcesThatJumpInTurnDuringPartitionAreRefused(t *testing.T) {
	runFaultsDuringPartition(t, func(h *host) { h.setSourceOffset(time.Second) }).expectRefusal(10 * time.Minute)
}

// The freeze and the repair cancel, so no sample contradicts the earlier ones.
func TestDisprovedSourceCountsAfterRepairDuringFreeze(t *testing.T) {
	s := startGroupWithRates(t, 4, narrowSource, 10e-6)
	s.hosts[0].setSourceOffset(time.Second)
	s.expectService(10 * time.Second)
	s.hosts[0].setSourceOffset(0)
	s.runFreeze(s.hosts[:1], time.Second)
	s.expectRecovery(repairDelay)
	s.expectService(10 * time.Second)
	s.expectVerdicts(nil)
}

// No round rules out a leap second, but the sources have passed midnight without one.
func TestStepOfOneSecondAfterMonthEndIsRefused(t *testing.T) {
	s := startGroupBeforeMonthEnd(t, 40*time.Second, 0)
	copy(s.sides, []int{0, 0, 1, 1})
	s.updateConnections()
	s.runForDuration(70 * time.Second)
	setSourceOffsets(s.hosts, -time.Second)
	s.runForDuration(10 * time.Second)
	clear(s.sides)
	s.updateConnections()
	s.expectRefusal(time.Minute)
	setSourceOffsets(s.hosts, 0)
	s.expectRecovery(2 * time.Second)
}

func TestJumpBackDuringRebootIsRefused(t *testing.T) {
	s := startGroupWithRates(t, 4, narrowSource, 10e-6)
	setSourceOffsets(s.hosts, -time.Hour)
	for range 2 {
		restartHosts(s.hosts, true)
		s.expectRefusal(time.Minute)
	}
	setSourceOffsets(s.hosts, 0)
	s.expectRecovery(2 * time.Second)
}

func TestCommonFreezeIsRefusedAfterOnePoll(t *testing.T) {
	s := startGroupWithRates(t, 4, narrowSource, 10e-6)
	setFaulty(s.hosts, true)
	for _, host := range s.hosts {
		host.freezeProcess(5 * time.Second)
	}
	s.runForDuration(5*time.Second + 2*testPollInterval)
	setFaulty(s.hosts, false)
	s.expectRefusal(10 * time.Second)
}
