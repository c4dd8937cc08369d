package epoch

import (
	"errors"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// selfSuccessorMarker starts no JSON text.
const selfSuccessorMarker = 0

// encodeSuccessor returns the JSON of a signed successor, and for a self-successor: selfSuccessorMarker u8 | recovery.
func encodeSuccessor(successor *evidence.RosterFile) []byte {
	if successor.Roster.IsSelfSuccessor {
		return evidence.AppendRecovery([]byte{selfSuccessorMarker}, successor.Roster.Recovery)
	}
	return successor.EncodeLastEpoch()
}

func isSelfSuccessor(data []byte) bool { return len(data) > 0 && data[0] == selfSuccessorMarker }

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
	recovery := evidence.ReadRecovery(reader)
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	return file.NewSelfSuccessor(recovery)
}
