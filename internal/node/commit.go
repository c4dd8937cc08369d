package node

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/election"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const storageRetryInterval = time.Second

// runEngines runs one engine after another. When a write fails, the engine's memory is
// ahead of the disk, so it is discarded and the node takes the start-up path again.
func (n *Node) runEngines(ctx context.Context) {
	if !n.successors.confirmEpoch(ctx) {
		return
	}
	var intactHeads map[int]evidence.Head
	for lastMessage := ""; ; {
		if len(intactHeads) > 0 {
			n.closer.restartCloser()
		}
		err := n.runEngine(ctx, intactHeads)
		if intactHeads = nil; ctx.Err() != nil {
			return
		} else if errors.Is(err, errForgottenVote) {
			n.logger.Warn("the node repeats its rejoin", "cause", err)
			continue
		} else if hole, isHole := errors.AsType[*holeError](err); isHole {
			if intactHeads = hole.IntactHeads; len(hole.LinksAboveHoles) == 0 {
				continue
			} else if err := n.store.CommitAcrossHoles(hole.LinksAboveHoles, true); err != nil { // The next engine reports a failed disk.
				n.logger.Warn("the links above a hole are not stored", "error", err)
			}
			continue
		}
		n.store.ReportWriteFailure(err) // ORIGIN can need space on a disk on which the store needs none.
		if err.Error() != lastMessage {
			lastMessage = err.Error()
			n.logger.Error("storage is unavailable: the node stops voting and delivering until it can write",
				"error", err)
		}
		if !wait.ForDuration(ctx, storageRetryInterval) {
			return
		}
	}
}

// runEngine starts an engine from the disk, and serves its writes until one fails or ctx ends.
// intactHeads is that of a repair.Restart.
func (n *Node) runEngine(ctx context.Context, intactHeads map[int]evidence.Head) error {
	// No vote leaves from here on, so the wait before a rejoin overlaps the search for a checkpoint.
	startedAt := n.driver.readNow()
	state, err := n.recoverStore(ctx)
	n.driver.hasStorageFailed.Store(err != nil)
	if err != nil {
		return err
	}
	audit := startVoteAudit(n.superblock, n.history.ListParts()[n.roster.Epoch-1].File, n.self, &state, n.closer.getPreparedTerms)
	if !n.getVoterState().HasAllVotes() {
		lowerHeads(&state, intactHeads)
	}
	n.closer.setReadyLocks(state.Links)
	config := broadcast.Config{
		Roster: n.roster, Self: n.self, Signer: n.driver.key, Lottery: election.NewLottery(n.roster, n.self, n.driver.key),
		VoterState: n.getVoterState(), IsCopy: n.superblock.IsCopy(), SkippedPeers: n.listSkippedPeers(),
		SequenceFloor: n.history.ListParts()[n.roster.Epoch-1].File.GetSequenceFloor(), OffloadPool: n.store.GetOffloadPool(),
	}
	if config.VoterState == wire.VoterRestored {
		n.logger.Warn("data_dir may lack votes of this member, and counts as restored until the rejoin", "is_copy", config.IsCopy)
	}
	rand.Read(config.Seed[:])
	n.driver.setEngine(broadcast.NewEngine(config, state.Heads, state.Locks, startedAt))
	defer func() {
		// The closing of an epoch settles the requests that remain.
		hasFailed := !n.isClosed.Load()
		n.driver.hasStorageFailed.Store(hasFailed)
		if n.driver.setEngine(nil); hasFailed {
			n.publisher.FailRequests(nodeerror.ErrStorageUnavailable)
		}
	}()
	return n.runCommits(ctx, audit)
}

// runCommits also probes a disk that gets no commit, since the fault margin must count a member whose next vote would fail.
func (n *Node) runCommits(ctx context.Context, audit *voteAudit) (err error) {
	probeInterval := n.roster.Limits.BlockLifetime
	probes := time.NewTicker(probeInterval)
	defer probes.Stop()
	for err == nil {
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-n.driver.writeSignal:
			err = n.commitWrite(audit)
		case restart := <-n.restarts:
			err = &holeError{restart}
		case <-probes.C:
			if n.counter.Read()-n.writeWatch.endedAt >= probeInterval/2 {
				err = n.writeWatch.timeWrite(n.counter, n.store.ProbeDisk)
			}
		}
	}
	return err
}

// commitWrite stores everything that the engine has accumulated, with one sync.
func (n *Node) commitWrite(audit *voteAudit) error {
	var write broadcast.Write
	var queuedAt, syncedAt time.Duration
	hasWrite, isRejoined, needsSnapshot := false, false, n.store.NeedsSnapshot()
	n.driver.applyInput(func(engine *broadcast.Engine, now broadcast.Now) {
		hasWrite, isRejoined = engine.HasWrite(), engine.IsRejoined()
		if hasWrite {
			write, queuedAt = engine.TakeWrite(now, needsSnapshot), n.driver.writeQueuedAt
		}
	})
	if !hasWrite {
		return nil
	}
	if !isRejoined {
		if err := audit.checkWrite(&write.Write); err != nil {
			return err
		}
	}
	confirmSync := func() {
		// ConfirmSync opens the window of the new incarnation, so the dropped bulletins must be back at the front by then.
		n.publisher.RequeueBatches(write.Dropped)
		propose := n.publisher.PrepareVoteBatch()
		n.driver.applyInput(func(engine *broadcast.Engine, now broadcast.Now) {
			if propose != nil {
				propose(engine, now)
			}
			engine.ConfirmSync(now)
			syncedAt = now.Counter
		})
	}
	err := n.writeWatch.timeWrite(n.counter, func() error {
		// The superblock is durable before the first vote, so the signers of a certificate count as intact after a power loss.
		if err := n.superblock.PrepareCommit(n.roster.Epoch, isRejoined || write.EndsRejoin); err != nil {
			return err
		}
		return n.store.CommitAndNotify([]store.Write{write.Write}, confirmSync)
	})
	if err != nil {
		return err
	}
	n.publisher.SettleDeliveries(write.Deliveries)
	n.checkpoints.pastHeads.AddDeliveries(n.counter.Read(), write.Deliveries)
	if !write.IsSnapshot {
		if len(write.Links)+len(write.Certified) > 0 {
			n.latency.VoteDelays.Observe((syncedAt - queuedAt).Seconds())
		}
		for _, equivocation := range write.Equivocations {
			member := n.roster.Members[equivocation.First.GetHeader().Sender]
			n.logger.Warn("member signed conflicting entries", "member", member.Name)
		}
	}
	return nil
}
