package epoch

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// The markers start no JSON text.
const (
	selfSuccessorMarker = iota
	upgradeMarker
)

// encodeSuccessor returns the JSON of a signed successor. For a self-successor it returns
// selfSuccessorMarker u8 | recovery, or upgradeMarker u8 | protocol u64.
func encodeSuccessor(successor *evidence.RosterFile) []byte {
	if successor.ChangesProtocol() {
		return codec.AppendUint64([]byte{upgradeMarker}, successor.Roster.Protocol)
	}
	if successor.Roster.IsSelfSuccessor {
		return evidence.AppendRecovery([]byte{selfSuccessorMarker}, successor.Roster.Recovery)
	}
	return successor.EncodeLastEpoch()
}

func isSelfSuccessor(data []byte) bool { return len(data) > 0 && data[0] <= upgradeMarker }

func hasRecoveryField(data []byte) bool { return len(data) > 0 && data[0] == selfSuccessorMarker }

// removeRecovery returns the encoded successor with a zero Recovery. The seal of an earlier release can have any, which nothing proves.
func removeRecovery(data []byte) []byte {
	if hasRecoveryField(data) {
		return evidence.AppendRecovery([]byte{selfSuccessorMarker}, evidence.Recovery{})
	}
	return data
}

// checkLossCount bounds the losses of the encoded successor before they are parsed. An intersection can split the ranges of a status.
func (d *Decoder) checkLossCount(data []byte) error {
	if !hasRecoveryField(data) {
		return nil
	}
	reader := codec.NewReader(data[1:])
	reader.ReadUint64()
	if count, maxCount := int(reader.ReadUint32()), 2*d.computeMaxRangeCount(); count > maxCount {
		return fmt.Errorf("recovery has %d losses, expected at most %d", count, maxCount)
	}
	return nil
}

// decodeSuccessor is the inverse of encodeSuccessor, for a successor of file.
func decodeSuccessor(file *evidence.RosterFile, data []byte) (*evidence.RosterFile, error) {
	if !isSelfSuccessor(data) {
		successor, err := file.ParseSuccessor(data)
		if err == nil && successor.Roster.IsSelfSuccessor {
			return nil, errors.New("a self-successor is in JSON, expected its recovery")
		}
		return successor, err
	}
	reader := codec.NewReader(data[1:])
	var successor *evidence.RosterFile
	var err error
	if data[0] == upgradeMarker {
		successor, err = file.NewUpgradeSuccessor(reader.ReadUint64())
	} else {
		successor, err = file.NewSelfSuccessor(evidence.ReadRecovery(reader))
	}
	return successor, cmp.Or(reader.Finish(), err)
}
