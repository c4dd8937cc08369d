package node

import (
	"context"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/reconfig"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// laterRecoveryFlag plus a sequence floor, as the epoch of a request for a successor,
// asks for all adopted rosters if their floor is higher.
const laterRecoveryFlag = 1 << 63

// serveLaterRecovery answers such a request of key.
func serveLaterRecovery(adopted *evidence.RosterFile, key evidence.PublicKey, sequenceFloor uint64) []byte {
	if last, _ := config.FindNodeKey(adopted, key); last != adopted || adopted.GetSequenceFloor() <= sequenceFloor {
		return nil
	}
	text, _ := adopted.Encode() // An empty answer means none.
	return text
}

// fetchLaterRecovery finds out whether peer, at address, refuses connections because the group has rolled back this node's epoch.
func (f *successorFetcher) fetchLaterRecovery(ctx context.Context, peer int, address string) {
	service := f.node.service
	own := service.getAdopted()
	text, peerKey, _ := f.node.network.FetchSuccessor(ctx, address, laterRecoveryFlag+own.GetSequenceFloor())
	if len(text) == 0 { // The answer may be incomplete. It only shows that the peer has a later recovery.
		return
	}
	hasFailed := false
	rival := reconfig.FetchRival(own, func(epoch uint64) []byte {
		data, key, err := f.node.network.FetchSuccessor(ctx, address, epoch)
		if hasFailed = hasFailed || err != nil || key != peerKey; hasFailed {
			return nil
		}
		return data
	})
	last := f.node.history.GetLastPart()
	if _, err := own.MergeEpochs(rival); hasFailed || err == nil || last.File.Roster.Epoch != own.Roster.Epoch {
		return
	}
	err := f.rivals.ConfirmRollback(ctx, last, rival, peerKey)
	f.hasLaterRecovery[peer].Store(err != nil && last.File.IsRolledBackBy(rival) && reconfig.CheckLastDeliveries(ctx, last, rival) == nil)
	if err == nil {
		service.rival.Store(rival)
		wait.SendSignal(service.rollbackSignal)
	} else if !f.hasReportedRival.Swap(true) {
		f.node.logger.Warn("a peer has a recovery without this node's epoch: if the node stays without a quorum, and the members confirm "+
			"that restore, start with their roster_file and an empty data_dir", "peer", f.node.roster.Members[peer].Name, "error", err)
	}
}

// WaitForRollback returns once the node has found its epoch rolled back, or ctx has ended. The caller then ends Run.
func (s *Service) WaitForRollback(ctx context.Context) { wait.ForValue(ctx, s.rollbackSignal) }

// adoptRival follows the stop of the node with settings. After a failure, the next Service finds the rollback again.
func (s *Service) adoptRival(settings *config.Node, rival *evidence.RosterFile) error {
	if err := reconfig.ReplaceEpochs(settings, s.history.ListParts(), rival, s.environment.Logger); err != nil {
		s.environment.Logger.Error("cannot set the rolled-back epochs aside: the node tries again", "error", err)
	}
	return nodeerror.ErrRolledBack
}

func (s *Service) exportUnretainedLinks(settings *config.Node) {
	unretained := reconfig.Unretained{DataDirectory: settings.DataDirectory, NodeKey: settings.NodeKey}
	unretained.ExportTails(s.history.ListParts(), s.environment.Logger)
}
