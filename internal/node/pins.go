package node

import (
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpointstore"
)

func (n *Node) getCheckpointStore() *checkpointstore.Store {
	return &checkpointstore.Store{
		DataDirectory: n.settings.DataDirectory, History: n.history, PinLogs: n.pinLogs, GetTimeLimit: n.readTimeLimit,
	}
}

func (n *Node) storeCheckpoint(roster *evidence.Roster, signed *evidence.Checkpoint) error {
	return n.getCheckpointStore().AddCheckpoint(roster, signed)
}
