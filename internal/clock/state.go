package clock

import (
	"encoding/binary"
	"fmt"
	"time"
)

// stateFormat is the first byte of the result of ExportState.
const stateFormat = 0

// listStateFields returns pointers to the values of fixed size that ExportState encodes.
func listStateFields(known *knownTime) []any {
	return []any{&known.hasReference, &known.reference, &known.leapAt, &known.isLeapAnnounced, &known.leapRange}
}

// GetStateVersion returns a number that changes whenever the driver must store the result of ExportState.
func (n *Node) GetStateVersion() uint64 {
	return uint64(time.Duration(n.trusted.reference.Earliest) / time.Minute)
}

// ExportState encodes what the node knows about the true time. It belongs to no roster.
func (n *Node) ExportState() []byte {
	data := []byte{stateFormat}
	for _, field := range listStateFields(&n.trusted.knownTime) {
		data, _ = binary.Append(data, binary.BigEndian, field) // It fails only for a type of variable size.
	}
	return data
}

// ImportState gives a new node the result of ExportState. If isSameCounter, the counter values of both nodes are comparable.
func (n *Node) ImportState(data []byte, isSameCounter bool, now time.Duration) error {
	if len(data) == 0 || data[0] != stateFormat {
		return fmt.Errorf("decode the time state: the first byte is not the format %d", stateFormat)
	}
	var known knownTime
	data = data[1:]
	for _, field := range listStateFields(&known) {
		size, err := binary.Decode(data, binary.BigEndian, field)
		if err != nil {
			return fmt.Errorf("decode the time state: %w", err)
		}
		data = data[size:]
	}
	if isSameCounter {
		n.trusted.knownTime = known
		n.finishLeap(now)
	}
	return nil
}

// ResetTime discards all that the node knows about the true time, except the archive's time floor.
func (n *Node) ResetTime(now time.Duration) {
	n.counterCheck = counterCheck{}
	n.dropTimeState(now)
}
