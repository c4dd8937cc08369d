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

// ErrNoSyncLog reports an epoch of which the node has no synchronization log, or cannot sign one.
var ErrNoSyncLog = errors.New("this member is not in the roster of that epoch, or its key is in no adopted roster since: ask another")

// WriteSyncLog writes the archived time rounds of epoch that overlap span. Epoch 0 selects the node's own.
func (n *Node) WriteSyncLog(output io.Writer, epoch uint64, span evidence.Interval) error {
	epoch, key := cmp.Or(epoch, n.roster.Epoch), n.settings.NodeKey
	exporterFile, exporter := config.FindNodeKey(n.settings.RosterFile.GetAdopted(), key.GetPublicKey())
	file, isMember := exporterFile.FindEpoch(epoch), false
	if file != nil {
		_, isMember = file.Roster.FindMember(n.roster.Members[n.self].Name)
	}
	if !isMember {
		return fmt.Errorf("epoch is %d: %w", epoch, ErrNoSyncLog)
	}
	// If that epoch has the key, the file needs no later roster.
	if earlier, index := config.FindNodeKey(file, key.GetPublicKey()); earlier == file {
		exporterFile, exporter = file, index
	}
	export := timekeeper.SyncLogExport{
		Roster: file.Roster, Directory: n.getEpochPath(epoch, syncLogName), PinLog: n.pinLogs[epoch], Span: span,
		ExporterFile: exporterFile, Exporter: exporter, Signer: key, Logger: n.logger,
	}
	return export.Write(output)
}
