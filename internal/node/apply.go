package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/epoch"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/publish"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

var errClosingUnfinished = nodeerror.NewCaused(nodeerror.ErrOutcomeUnknown,
	"the group is closing its epoch, and has not finished: run the same command again")

// ApplyRoster makes the group adopt file, and returns once this node has stored that. It succeeds at once if the
// group has adopted file before. With any error but ErrOutcomeUnknown, the group does not adopt file because of this call.
func (n *Node) ApplyRoster(ctx context.Context, file *evidence.RosterFile) error {
	for ; ; n = n.service.GetNode() {
		// The peers get only the last epoch of file, and would take an outdated address in it for a move.
		present := n.collectPresentAddresses()
		current, file := config.CopyWithAddresses(n.history.GetLastPart().File, present), config.CopyWithAddresses(file, present)
		_, err := current.MergeEpochs(file)
		cause, isRestored := "an upgrade", current.GetSequenceFloor() != file.GetSequenceFloor()
		if isRestored {
			cause = "a restore"
		}
		if errors.Is(err, evidence.ErrTwoSuccessors) && (isRestored || current.Roster.IsSelfSuccessor) {
			return fmt.Errorf("%w; %s has begun a new epoch: run `quorate roster fetch`, and draft from its result", err, cause)
		} else if err != nil || file.Roster.Epoch <= current.Roster.Epoch {
			return err
		}
		successor, err := current.ParseSuccessor(file.EncodeLastEpoch())
		// The history has an epoch before its node has replaced n, and only that node can close it.
		if err == nil && n.getAdoptedEpoch() == current.Roster.Epoch {
			err = n.proposeSuccessor(ctx, successor, file)
		}
		if err != nil {
			return err
		}
		if _, ok := wait.ForValue(ctx, n.publisher.GetReplacedSignal()); !ok {
			return errClosingUnfinished
		}
	}
}

func (n *Node) proposeSuccessor(ctx context.Context, successor, applied *evidence.RosterFile) (err error) {
	var statements []epoch.KeyStatement
	// A seal cannot be undone, so the node first checks that both epochs can go on.
	switch health := n.GetHealth(); {
	case n.settings.IsIdle:
		return fmt.Errorf("%w: apply the roster at a current member", nodeerror.ErrIdle)
	case n.driver.isSealed.Load():
	case !health.HasStorage:
		return nodeerror.ErrStorageUnavailable
	case !health.HasQuorum:
		return nodeerror.ErrNoQuorum
	case !health.HasTime:
		return nodeerror.ErrTimeUnavailable
	default:
		if err := n.repeatCheck(ctx, func() (err error) {
			statements, err = n.checkSuccessor(ctx, successor, applied)
			return err
		}); err != nil {
			return err
		}
	}
	if !n.isClosed.Load() {
		n.closer.applyInput(func(closer *epoch.Closer, now epoch.Now) {
			err = closer.ProposeSuccessor(now, successor, statements...)
		})
	}
	return err
}

const minProbeTimeout = 2 * time.Second

// extendProbeTimeout leaves at least minProbeTimeout: a caller that does not wait for the closing must still get the members' reports.
func extendProbeTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Until(deadline) < minProbeTimeout {
		return context.WithTimeout(context.WithoutCancel(ctx), minProbeTimeout)
	}
	return context.WithCancel(ctx)
}

// repeatCheck repeats a failed check until the peers' heartbeats are newer than the call: a member that has just
// become ready still counts as catching up. It succeeds if the epoch is sealed meanwhile, since the closer then decides.
func (n *Node) repeatCheck(ctx context.Context, check func() error) (err error) {
	const pollInterval = 100 * time.Millisecond
	polls, cancel := context.WithTimeout(ctx, min(max(minProbeTimeout, n.roster.Limits.BlockLifetime), publish.ComputeSendTimeout(ctx)))
	defer cancel()
	wait.ForCondition(polls, pollInterval, func() bool {
		if err = check(); n.driver.isSealed.Load() {
			err = nil
		}
		return err == nil
	})
	return err
}
