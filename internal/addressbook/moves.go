package addressbook

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// Move is one run of `roster set-address`. It is logged beside the roster, which a successor may replace before a node has read it.
// A node applies each move once, so an outdated one never overrides a later address.
type Move struct {
	ID      string `json:"id"`
	Epoch   uint64 `json:"epoch"`
	Name    string `json:"name"`
	Address string `json:"address"`
}

// MoveLog is the content of the file beside a roster.
type MoveLog struct {
	// ReleasedAddresses has the addresses that release 837759b has set, by the name of the member. They are only candidates.
	ReleasedAddresses map[string]string `json:"addresses,omitempty"`
	// Moves has the last move of each member in each epoch. The latest is last.
	Moves []Move `json:"moves"`
}

func getMoveLogPath(rosterPath string) string { return rosterPath + ".addresses" }

// ReadMoveLog returns the log of the roster at rosterPath. It is empty if its file is missing, and with an error.
func ReadMoveLog(rosterPath string) (log MoveLog, _ error) {
	text, err := textfile.Read(getMoveLogPath(rosterPath))
	if err == nil {
		err = json.Unmarshal(text, &log)
	}
	for _, move := range log.Moves {
		err = errors.Join(err, evidence.ValidateAddress(move.Address))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return MoveLog{}, fmt.Errorf("cannot read %s: %w: give it the owner and mode of the roster, "+
			"or delete it and repeat `quorate roster set-address`", getMoveLogPath(rosterPath), err)
	}
	return log, nil
}

// LogMove records that the operator has set the address of the member with name in file, the roster at rosterPath.
// In a successor, that concerns the adopted epoch too only if the file has the same address there.
func LogMove(rosterPath string, file *evidence.RosterFile, name string) error {
	log, err := ReadMoveLog(rosterPath)
	if err != nil {
		return err
	}
	move := Move{ID: rand.Text(), Epoch: file.Roster.Epoch, Name: name, Address: GetRosterAddresses(file).ByName[name]}
	if adopted := GetRosterAddresses(file.GetAdopted()); adopted.ByName[name] == move.Address {
		move.Epoch = adopted.Epoch
	}
	log.Moves = append(slices.DeleteFunc(log.Moves, func(other Move) bool { return other.Name == name && other.Epoch == move.Epoch }), move)
	text, err := json.Marshal(log, json.Deterministic(true))
	if err != nil {
		return err
	}
	return textfile.StoreWithPermissions(getMoveLogPath(rosterPath), text, rosterPath)
}

// ListIDs returns the ID of each move.
func (l MoveLog) ListIDs() (ids []string) {
	for _, move := range l.Moves {
		ids = append(ids, move.ID)
	}
	return ids
}

// SelectAddresses returns, by name, the latest address among the moves of firstEpoch to lastEpoch that are not in appliedIDs.
func (l MoveLog) SelectAddresses(appliedIDs []string, firstEpoch, lastEpoch uint64) map[string]string {
	addresses := map[string]string{}
	for _, move := range l.Moves {
		if firstEpoch <= move.Epoch && move.Epoch <= lastEpoch && !slices.Contains(appliedIDs, move.ID) {
			addresses[move.Name] = move.Address
		}
	}
	return addresses
}
