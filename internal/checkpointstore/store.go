// Package checkpointstore keeps the checkpoints of all epochs of a history, with their pins, and checks those that another node offers.
package checkpointstore

import (
	"errors"
	"path/filepath"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/pinlog"
)

// Store is safe for concurrent use.
type Store struct {
	DataDirectory string
	History       *history.History
	// PinLogs is a result of OpenPinLogs. The Store has only its epochs.
	PinLogs map[uint64]*pinlog.Log
	// GetTimeLimit returns an upper bound of the true time.
	GetTimeLimit func() evidence.Time
}

// OpenPinLogs returns the log of each epoch of file, by epoch.
func OpenPinLogs(dataDirectory string, file *evidence.RosterFile) map[uint64]*pinlog.Log {
	logs := map[uint64]*pinlog.Log{}
	for _, each := range file.ListEpochs() {
		epoch := each.Roster.Epoch
		logs[epoch] = pinlog.Open(filepath.Join(history.GetEpochDirectory(dataDirectory, epoch), "pinlog"), file, epoch)
	}
	return logs
}

// GetLog returns the stored checkpoints of roster's epoch.
func (s *Store) GetLog(roster *evidence.Roster) *checkpoint.Log {
	return checkpoint.NewLog(roster, filepath.Join(history.GetEpochDirectory(s.DataDirectory, roster.Epoch), "checkpoints"))
}

// AddCheckpoint adds signed, a genuine checkpoint of roster's epoch, to that epoch's logs.
func (s *Store) AddCheckpoint(roster *evidence.Roster, signed *evidence.Checkpoint) error {
	return errors.Join(s.PinLogs[roster.Epoch].AddEntries(pinlog.NewCheckpointEntry(signed)), s.GetLog(roster).Append(signed))
}

// FindCheckpoint returns the result of search in the epochs up to lastEpoch, or nil.
func (s *Store) FindCheckpoint(search checkpoint.Search, lastEpoch uint64) (*evidence.Checkpoint, *history.Part) {
	parts := s.History.ListParts()
	if parts = slices.Clone(parts[:min(len(parts), int(lastEpoch))]); !search.IsForward {
		slices.Reverse(parts)
	}
	for _, part := range parts {
		isAccepted := func(signed *evidence.Checkpoint) bool { return s.isPlausible(part, signed) }
		if found := s.GetLog(part.File.Roster).FindAccepted(search, isAccepted); found != nil {
			found.PinProof = s.PinLogs[part.File.Roster.Epoch].FindProofs(pinlog.NewCheckpointEntry(found))[0]
			return found, part
		}
	}
	return nil, nil
}

// isPlausible reports whether signed, a checkpoint of part's epoch, agrees with the time limit, the delivered links and the closings.
// A log can have one that does not, if the node stored it before it knew of the closing.
func (s *Store) isPlausible(part *history.Part, signed *evidence.Checkpoint) bool {
	file, roster := s.History.GetLastPart().File, part.File.Roster
	delivered := evidence.NewCheckpointStatement(evidence.Interval{}, part.Store.GetHeads())
	return signed.Earliest <= s.GetTimeLimit() && (part.IsClosed() || checkpoint.IsCovered(signed, delivered.Lengths)) &&
		file.CheckCheckpointBounds(roster, signed) == nil && !file.HasLostHead(roster, signed)
}

// IsGenuine checks offered, another node's checkpoint of part's epoch.
func (s *Store) IsGenuine(part *history.Part, offered *evidence.Checkpoint) bool {
	roster := part.File.Roster
	return s.isPlausible(part, offered) && s.PinLogs[roster.Epoch].AcceptsEntry(pinlog.NewCheckpointEntry(offered)) &&
		roster.VerifyCheckpoint(offered) == nil
}
