package node

import (
	"context"

	"github.com/hillcrest-clearing/quorate/internal/epoch"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/reconfig"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// WaitForUpgrade is staging.Monitor.WaitForUpgrade for the epochs that the node has entered. The caller then ends Run.
func (s *Service) WaitForUpgrade(ctx context.Context) error {
	return s.staged.WaitForUpgrade(ctx, func() (uint64, <-chan struct{}) {
		current := s.GetNode()
		return current.settings.GetGroupProtocol(), current.publisher.GetReplacedSignal()
	})
}

// buildUpgradeReport consents only while the member votes and gives time, so that the threshold counts the margin of the upgraded group.
func (n *Node) buildUpgradeReport() reconfig.UpgradeReport {
	report := reconfig.NewUpgradeReport(n.service.staged.GetState())
	if !report.IsUsable || n.settings.IsIdle {
		return report
	}
	if status := n.timekeeper.GetStatus(); status.SourceError == nil &&
		isContributing(ComputeServiceState(n.GetHealth(), n.getStorageState(), &status, n.self)) {
		report.Consent = new(n.settings.NodeKey.Sign(epoch.BuildUpgradeMessage(n.roster, report.Protocol)))
	}
	return report
}

// CollectUpgradeReports asks each connected member what it has staged.
func (n *Node) CollectUpgradeReports(ctx context.Context) reconfig.UpgradeReports {
	n.service.staged.Refresh(ctx, n.settings.GetGroupProtocol())
	return reconfig.CollectUpgradeReports(n.roster, func(member int) []byte {
		if member == n.self {
			return n.buildUpgradeReport().Encode()
		}
		return n.queries.fetchAnswer(ctx, member, kindUpgradeQuery, nil)
	})
}

// ApplyUpgrade makes the group adopt protocol, and returns once it has. Its errors are like those of ApplyRoster.
func (n *Node) ApplyUpgrade(ctx context.Context, protocol uint64) error {
	isAdopted := func() bool { return n.service.getAdopted().Roster.GetProtocol() >= protocol }
	for ; !isAdopted(); n = n.service.GetNode() {
		if err := n.proposeUpgrade(ctx, protocol); err != nil && !isAdopted() {
			return err
		}
		if _, ok := wait.ForValue(ctx, n.publisher.GetReplacedSignal()); !ok && !isAdopted() {
			return errClosingUnfinished
		}
	}
	return nil
}

// proposeUpgrade succeeds if the epoch is sealed already, since the closer then decides.
func (n *Node) proposeUpgrade(ctx context.Context, protocol uint64) (err error) {
	switch {
	case n.settings.IsIdle:
		return nodeerror.ErrIdle
	case n.driver.isSealed.Load():
		return nil
	case !n.GetHealth().HasQuorum:
		return nodeerror.ErrNoQuorum
	}
	var statements []epoch.Statement
	err = n.repeatCheck(ctx, func() (err error) {
		statements, err = n.CollectUpgradeReports(ctx).SelectStatements(protocol)
		return err
	})
	if err == nil && !n.driver.isSealed.Load() {
		n.closer.applyInput(func(closer *epoch.Closer, now epoch.Now) { err = closer.ProposeUpgrade(now, protocol, statements) })
	}
	return err
}
