package node

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/timekeeper"
)

// ErrNoSyncLog reports an epoch in which the node's key cannot sign a synchronization log.
var ErrNoSyncLog = errors.New("this node's key is not in the roster of that epoch: ask a member that has kept its key")

// WriteSyncLog writes the archived time rounds of epoch that overlap span. Epoch 0 selects the node's own.
func (n *Node) WriteSyncLog(output io.Writer, epoch uint64, span evidence.Interval) error {
	epoch, key := cmp.Or(epoch, n.roster.Epoch), n.settings.NodeKey
	file, self := config.FindNodeKey(n.settings.RosterFile.FindEpoch(epoch), key.GetPublicKey())
	if file == nil || file.Roster.Epoch != epoch {
		return fmt.Errorf("epoch is %d: %w", epoch, ErrNoSyncLog)
	}
	directory := n.getEpochPath(epoch, syncLogName)
	log := timekeeper.Config{Roster: file.Roster, Self: self, Signer: key, LogDirectory: directory, Logger: n.logger}
	return log.WriteSyncLog(output, span.Earliest, span.Latest)
}
