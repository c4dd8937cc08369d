package node

import (
	"context"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/origin"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// originRenewalInterval bounds the age of a backup that passes for the directory itself after a crash.
const originRenewalInterval = time.Second

// AdmitDataDirectory must precede every write of a process to the data directory. It refuses an incompatible one without a change,
// and otherwise returns the result of origin.DetectRestore. fileSystem is nil for the operating system's.
func AdmitDataDirectory(settings *config.Node, fileSystem disk.FS) (hasRestoreTimestamps bool, err error) {
	options := store.Options{Directory: settings.DataDirectory, FS: fileSystem}
	err = history.CheckCompatibility(options, settings.Roster.Members[settings.Self].Name, settings.RosterFile.GetAdopted())
	return err == nil && fileSystem == nil && origin.DetectRestore(settings.DataDirectory), err
}

// readOrigin precedes every write of this node to a store, so that a new directory is not later taken for an intact one.
func (n *Node) readOrigin() *origin.Record {
	isEmpty := !slices.ContainsFunc(n.history.ListParts(), func(part *history.Part) bool { return !part.Store.IsEmpty() })
	record := origin.ReadRecord(n.service.environment.FS, n.settings.DataDirectory, isEmpty)
	record.SetEpoch(n.roster.Epoch)
	if n.service.hasRestoreTimestamps && n.service.GetNode() == nil {
		record.MarkRestored()
	}
	_ = record.StoreState(false) // The node starts on a full or read-only disk, and commitWrite tries again.
	return record
}

// runOriginRenewals keeps the syncs of the renewal off the path of the votes.
func (n *Node) runOriginRenewals(ctx context.Context) {
	for wait.ForDuration(ctx, originRenewalInterval) {
		n.renewOrigin()
	}
}

func (n *Node) renewOrigin() {
	if err := n.origin.RenewFile(); err != nil {
		n.logger.Debug("cannot renew the origin of data_dir", "error", err) // The commits report a failed disk.
	}
}

// listSkippedPeers returns the members of restore_without.
func (n *Node) listSkippedPeers() (peers []int) {
	for _, name := range n.settings.RestoreWithout {
		if peer, isMember := n.roster.FindMember(name); isMember {
			peers = append(peers, peer)
		}
	}
	return peers
}
