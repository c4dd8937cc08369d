package clock

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

const (
	// stateFormat is the first byte of the result of ExportState.
	stateFormat = 1
	// statePeriod is how often the state is stored while only the envelope changes.
	statePeriod = time.Minute
	// maxStoredCheckpoints is more than appendCheckpoint keeps in evidence.MaxCounter.
	maxStoredCheckpoints = 4096
)

// hostState is what a node knows about its host's source and counter. It belongs to no roster, and is never served.
type hostState struct {
	known    knownTime
	track    sourceTrack
	holdover holdover
}

// dropCounterValues returns what remains of s when the counter's values stop being comparable.
func (s *hostState) dropCounterValues() hostState {
	floor := advancingFloor{rebootFloor: s.known.floor.rebootFloor}
	if s.known.envelope.isSet() {
		// Either the counter or the source may be wrong, and a leap second may follow.
		floor.rebootFloor = max(0, min(s.known.envelope.earliestOrigin.Earliest, s.track.last.Earliest).Add(-time.Second))
	}
	return hostState{known: knownTime{floor: floor}, holdover: s.holdover.dropCounterValues()}
}

// listFields returns pointers to the stored values of fixed size, in the order of the encoding. The checkpoints follow them.
func (s *hostState) listFields() []any {
	known, track, holdover := &s.known, &s.track, &s.holdover
	return append([]any{
		&known.envelope.earliestOrigin, &known.envelope.latestOrigin,
		&known.leapAt, &known.isLeapAnnounced, &known.leapRange, &known.isDisputed, &known.floor.rebootFloor,
		&track.run.earliestOrigin, &track.run.latestOrigin, &track.last, &track.precise,
		&holdover.isActive, &holdover.base, &holdover.offset.low, &holdover.offset.high,
		&holdover.contradictedAt, &holdover.probationEndsAt,
		&holdover.isSingleStep, &holdover.margin, &holdover.leapRange, &holdover.steppedUntil, &holdover.isStepUnreported,
		&holdover.faultyUntil, &holdover.hasLeftRun, &holdover.blamesCounter, &holdover.isCommon,
		&holdover.isVouched, &holdover.isWitnessed, &holdover.isConfirmed, &holdover.isOutvoted,
		&holdover.hasCanceledOffset, &holdover.settledAt, &holdover.previousOffset, &holdover.hasReturnedToLine, &holdover.originGap,
	}, holdover.origin.listFields()...)
}

func (c *checkpoint) listFields() []any { return []any{&c.interval, &c.at} }

func appendFields(buffer []byte, fields []any) []byte {
	for _, field := range fields {
		buffer, _ = binary.Append(buffer, binary.BigEndian, field) // It fails only for a type of variable size.
	}
	return buffer
}

func readFields(reader *codec.Reader, fields []any) {
	for _, field := range fields {
		if _, err := binary.Decode(reader.ReadBytes(binary.Size(field)), binary.BigEndian, field); err != nil {
			reader.Failf("%v", err)
		}
	}
}

// stateSummary has the values whose change requires a write of the state.
type stateSummary struct {
	hasEnvelope, isDisputed, isActive, isOnProbation, isCommon, isSuspect bool
	period                                                                time.Duration
}

func (n *Node) updateStateVersion(now time.Duration) {
	summary := stateSummary{
		hasEnvelope: n.trusted.envelope.isSet(), isDisputed: n.trusted.isDisputed, isSuspect: n.source.isSuspect,
		isActive: n.holdover.isActive, isOnProbation: n.holdover.isOnProbation(now), isCommon: n.holdover.isCommon,
	}
	if summary.hasEnvelope || summary.isActive {
		summary.period = now / statePeriod
	}
	if summary != n.stateSummary {
		n.stateSummary = summary
		n.stateVersion++
	}
}

// GetStateVersion returns a number that increases whenever the driver must store the result of ExportState.
func (n *Node) GetStateVersion() uint64 { return n.stateVersion }

func (n *Node) getHostState() hostState {
	return hostState{known: n.trusted.knownTime, track: n.track, holdover: n.holdover}
}

func (n *Node) setHostState(state hostState, now time.Duration) {
	n.trusted.knownTime, n.track, n.holdover = state.known, state.track, state.holdover
	n.finishLeap(now)
	n.updateSuspectState(now)
}

// ExportState encodes the envelope and the holdover. They belong to no roster.
func (n *Node) ExportState() []byte {
	state := n.getHostState()
	return codec.AppendList(appendFields([]byte{stateFormat}, state.listFields()), state.known.checkpoints,
		func(buffer []byte, stored checkpoint) []byte { return appendFields(buffer, stored.listFields()) })
}

// ImportState gives a new node the result of ExportState. Unless isSameCounter, the counter values of the
// two nodes are not comparable, and only an offset and a floor remain. An error leaves the node unchanged.
func (n *Node) ImportState(data []byte, isSameCounter bool, now time.Duration) error {
	var state hostState
	reader := codec.NewReader(data)
	if format := reader.ReadUint8(); format != stateFormat {
		reader.Failf("format is %d, expected %d", format, stateFormat)
	}
	readFields(reader, state.listFields())
	state.known.checkpoints = codec.ReadList(reader, "checkpoints", maxStoredCheckpoints, func() (stored checkpoint) {
		readFields(reader, stored.listFields())
		return stored
	})
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode the time state: %w", err)
	}
	// A counter that has gone back belongs to a restored snapshot of the machine.
	if !isSameCounter || state.track.last.EarliestAt > now {
		state = state.dropCounterValues()
	}
	n.setHostState(state, now)
	return nil
}

// ResetTime discards the envelope and the holdover, so that the node believes its source. The archive's time floor remains.
func (n *Node) ResetTime(now time.Duration) { n.replaceState(hostState{}, now) }

// HandleSuspend discards all that is tied to counter values, because the counter stopped at some point before now.
func (n *Node) HandleSuspend(now time.Duration) {
	state := n.getHostState()
	n.replaceState(state.dropCounterValues(), now)
}

func (n *Node) replaceState(state hostState, now time.Duration) {
	n.dropTimeState(now)
	n.setHostState(state, now)
	n.stateVersion++
}
