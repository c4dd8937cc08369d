package node

import (
	"errors"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/pinlog"
)

// openPinLogs returns the log of each epoch of file, by epoch.
func openPinLogs(file *evidence.RosterFile, getEpochPath func(epoch uint64, name string) string) map[uint64]*pinlog.Log {
	logs := map[uint64]*pinlog.Log{}
	for _, each := range file.ListEpochs() {
		epoch := each.Roster.Epoch
		logs[epoch] = pinlog.Open(getEpochPath(epoch, "pinlog"), file, epoch)
	}
	return logs
}

// storeCheckpoint adds signed, a genuine checkpoint of roster's epoch, to that epoch's logs.
func (n *Node) storeCheckpoint(roster *evidence.Roster, signed *evidence.Checkpoint) error {
	return errors.Join(n.pinLogs[roster.Epoch].AddEntries(pinlog.NewCheckpointEntry(signed)), n.getCheckpointLog(roster).Append(signed))
}
