package node

import (
	"context"
	"errors"
	"io/fs"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// A restore replaces data_dir, and would undo a later change of members or keys. So a node keeps a copy of the adopted rosters
// beside its key, without which it cannot run. The copy is optional: the node also works where it cannot write one.

// adoptRosterCopy adopts the signed changes of the copy that continue the rosters of s. It omits the recoveries and upgrades
// after the last one, so that the members can repeat a restore from the same backups.
func (s *Service) adoptRosterCopy(settings *config.Node) {
	copied, err := config.ReadSignedRoster(settings.GetRosterCopyPath())
	if err == nil {
		s.adoptEpoch(findLastSignedEpoch(copied.GetAdopted()))
	} else if !errors.Is(err, fs.ErrNotExist) {
		s.environment.Logger.Warn("cannot read the copy of the adopted rosters", "error", err)
	}
}

// updateRosterCopy stores the adopted rosters of node, unless the copy has them. If a restore separates the two, and the copy has
// the higher floor, either may be undone: time sources can be ahead. The copy then stays until node is live, or ctx ends.
func (s *Service) updateRosterCopy(ctx context.Context, node *Node) {
	adopted, path := node.settings.RosterFile.GetAdopted(), node.settings.GetRosterCopyPath()
	if adopted.Predecessor == nil || path == "" {
		return
	}
	if copied, err := config.ReadSignedRoster(path); err == nil {
		digest, isLive := adopted.Roster.GetDigest(), func() bool { return node.GetHealth().Live }
		if copied.FindRoster(digest).GetDigest() == digest ||
			copied.GetSequenceFloor() > adopted.GetSequenceFloor() && !wait.ForCondition(ctx, storageRetryInterval, isLive) {
			return
		}
	}
	text, err := adopted.Encode()
	if err == nil {
		err = textfile.Store(path, text)
	}
	if err != nil {
		s.environment.Logger.Warn("cannot copy the adopted rosters: let the node write that directory, or update roster_file, "+
			"since a restore of the group may otherwise undo a roster change", "path", path, "error", err)
	}
}
