package node

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/admission"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/election"
	"github.com/hillcrest-clearing/quorate/internal/epoch"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/reconfig"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// closerTickInterval is well below a quarter of the shortest ballot.
const closerTickInterval = 5 * time.Millisecond

// closerDriver serializes the inputs of the protocol that closes the epoch, and carries out its effects.
// It has no work until a successor is signed, or the engine needs a recovery.
type closerDriver struct {
	node    *Node
	decoder *epoch.Decoder
	// path is the file of the closer's report.
	path string
	// workSignal starts the ticks.
	workSignal chan struct{}
	lossBounds *lossBoundFetcher
	// recoveryWaits is nil, or has the closer's results of the last tick.
	recoveryWaits atomic.Pointer[RestoreWaits]

	// The engine's driver sends nothing while mutex is held, because wrapAnswer takes it.
	mutex  sync.Mutex
	closer *epoch.Closer
	stored *epoch.Report
	// hasFailed is true from a failed write until the next successful one.
	hasFailed bool
	// readyLocks are those of a three-phase epoch, until the closer has them.
	readyLocks []*evidence.Link
	// keptTips has the last ready digest of each chain in unretained/, so that only one ballot waits for its syncs.
	keptTips []evidence.Digest
	// These are the last logged results of the closer's ListAwaitedMembers, ListRecoveryBlockers and ListLossClaimants.
	awaitedMembers, recoveryBlockers, lossClaimants []int
	hasLoggedReleases                               bool
}

func newCloserDriver(node *Node, part *history.Part) *closerDriver {
	d := &closerDriver{
		node: node, decoder: epoch.NewDecoder(part.File), path: filepath.Join(part.Directory, "seal"), workSignal: make(chan struct{}, 1),
		lossBounds: newLossBoundFetcher(node),
	}
	data, err := os.ReadFile(d.path)
	if err == nil && !node.settings.IsIdle {
		d.stored, err = d.decoder.DecodeReport(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		node.logger.Error("the seal of the epoch is unreadable: the rejoin restores it from the peers", "path", d.path, "error", err)
	}
	if d.stored == nil && !node.settings.IsIdle {
		node.superblock.ReportMissingSeal(node.roster.Epoch)
	}
	key := node.settings.NodeKey
	config := epoch.Config{RosterFile: part.File, Self: node.self, Signer: key, Lottery: election.NewLottery(node.roster, node.self, key)}
	config.GetPin = node.pinLogs[node.roster.Epoch].GetRoot
	config.SkippedPeers, config.SkippedNames = node.listSkippedPeers(), node.settings.RestoreWithout
	config.FindLinkBounds = d.lossBounds.findLinkBounds
	config.ListMissingLinks = func(isBehind bool) ([]evidence.Loss, bool) {
		isPending := node.repairs.RequestAdoption()
		missing, isProvisional := reconfig.ListMissingLinks(node.history, isBehind, !node.repairs.HasCheckedLinks())
		return missing, isPending || isProvisional || node.repairs.RequestAdoption() // A read may have found damage meanwhile.
	}
	config.HasPostdatedLinks = func() bool { // A group needs the setting to run below its floor, also if no backup shows that.
		return node.settings.IgnoreArchivedTime || reconfig.HasPostdatedLinks(context.Background(), node.history)
	}
	config.KeepAbandonedLocks = d.keepAbandonedLocks
	config.StoreLinks = func(links []evidence.Delivery) bool {
		err := part.StorePreparedLinks(links)
		if err != nil {
			node.logger.Error("cannot store the links of a proposed closing: the node does not vote for it", "error", err)
		}
		return err == nil
	}
	rand.Read(config.Seed[:])
	d.closer = epoch.NewCloser(config, d.stored, epoch.Now{Counter: node.counter.Read()})
	d.sealIfDue()
	return d
}

func (d *closerDriver) keepAbandonedLocks(locks []evidence.Delivery) bool {
	tip := locks[len(locks)-1].Ready.Digest
	if slices.Contains(d.keptTips, tip) {
		return true
	}
	var path string
	locks, err := d.node.store.GetOffloadPool().LoadLinks(locks)
	if err == nil {
		path, err = reconfig.Unretained{DataDirectory: d.node.settings.DataDirectory}.WriteLocks(d.node.roster, locks)
	}
	if err != nil {
		d.node.logger.Error("cannot keep the unconfirmed bulletins that a recovery gives up: the node does not vote for it", "error", err)
	} else if d.keptTips = append(d.keptTips, tip); path != "" {
		d.node.logger.Warn("a recovery gives up bulletins that no member knows to be confirmed: keep their copy", "path", path)
	}
	return err == nil
}

func (d *closerDriver) sealIfDue() {
	if report := d.closer.GetReport(); report != nil && !d.node.driver.isSealed.Load() {
		d.node.driver.sealEngines()
		d.node.logger.Info("sealed the epoch", "epoch", d.node.roster.Epoch, "successor", report.Successor.Roster.GetDigest())
		wait.SendSignal(d.workSignal)
	}
}

// applyInput gives the closer one input and carries out the effects. It reports whether the closer's state is on disk.
func (d *closerDriver) applyInput(input func(closer *epoch.Closer, now epoch.Now)) (isStored bool) {
	d.mutex.Lock()
	now := epoch.Now{Counter: d.node.counter.Read()}
	now.Time, now.HasTime = d.node.timekeeper.GetInterval()
	input(d.closer, now)
	d.sealIfDue()
	output, decision := d.closer.TakeOutput(), d.closer.GetDecision()
	if decision != nil {
		d.node.logChangedMembers(&d.lossClaimants, d.closer.ListLossClaimants(), "the recovery has not declared links lost that only "+
			"these members claim: if they never supply them, write ORIGIN again, and name them in restore_without")
	}
	if isStored = d.storeReport(); isStored {
		d.sendMessages(output.Messages)
	}
	d.mutex.Unlock()
	if isStored && decision != nil {
		d.node.service.adoptEpoch(decision)
	}
	for _, claim := range output.Claims {
		d.node.driver.applyInput(func(engine *broadcast.Engine, now broadcast.Now) {
			engine.FetchHeads(now, claim.Peer, claim.Heights)
		})
	}
	return isStored
}

func (d *closerDriver) storeReport() bool {
	report := d.closer.GetReport()
	if report == nil {
		return true
	}
	var err error
	if report != d.stored {
		err = textfile.Store(d.path, report.Append(nil))
	}
	if err == nil {
		d.stored, err = report, d.node.superblock.RecordSeal(d.node.roster.Epoch)
	}
	// A member that rejoins a sealed epoch may commit nothing in it, and would begin the next one as if it had lost state.
	if err == nil && d.node.driver.state.Load().isRejoined {
		err = d.node.superblock.PrepareCommit(d.node.roster.Epoch, true)
	}
	if err != nil && !d.hasFailed {
		d.node.logger.Error("cannot store the seal of the epoch: the node takes no part in the closing until it can", "error", err)
	}
	d.hasFailed = err != nil
	return err == nil
}

func (d *closerDriver) sendMessages(messages []epoch.Outgoing) {
	for _, outgoing := range messages {
		if reply, isReply := outgoing.Message.(*epoch.LockReply); isReply {
			locks, err := d.node.store.GetOffloadPool().LoadLinks(reply.Locks)
			if err != nil {
				d.node.logger.Error("a message with locks is not sent", "error", err)
				continue
			}
			outgoing.Message = &epoch.LockReply{Locks: locks}
		}
		data := outgoing.Message.Append(nil)
		for peer := range d.node.roster.Members {
			if peer == outgoing.To || outgoing.To == epoch.AllPeers && peer != d.node.self {
				d.node.send(peer, data)
			}
		}
	}
}

func (d *closerDriver) handleMessage(peer int, data []byte) error {
	// A ticket costs about ticketCheckCount signature checks.
	const ticketCheckCount = 16
	message, signatureCount, err := d.decoder.DecodeWithCost(peer, data)
	work := admission.Work{SignatureCount: ticketCheckCount + signatureCount, IsInvalid: err != nil}
	d.node.inboxes.updateBudgets(func(budgets *admission.Controller, now time.Duration) {
		budgets.ChargeMessage(now, peer, wire.Kind(data[0]), len(data), work)
	})
	if err != nil {
		return err
	}
	if reply, isReply := message.(*epoch.LockReply); isReply {
		// The closer can keep three chains of each sender besides that of the engine.
		reply.Locks = d.node.store.GetOffloadPool().OffloadLinks(reply.Locks)
		if d.node.roster.IsTwoPhase() {
			d.node.driver.applyInput(func(engine *broadcast.Engine, now broadcast.Now) {
				engine.Step(now, peer, &wire.Supply{Purpose: wire.PurposePush, Locks: reply.Locks})
			})
		}
	}
	var isSealed bool
	isStored := d.applyInput(func(closer *epoch.Closer, now epoch.Now) {
		closer.Step(now, peer, message)
		isSealed = closer.GetReport() != nil
	})
	if answer, isAnswer := message.(*epoch.Answer); isAnswer && isSealed && isStored {
		return d.node.inboxes.handleMessage(peer, answer.Content)
	}
	return nil
}

// wrapAnswer returns what to send in place of an encoded wire.Answer.
func (d *closerDriver) wrapAnswer(answer []byte) []byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if report := d.closer.GetReport(); report != nil {
		return (&epoch.Answer{Report: report, Content: answer}).Append(nil)
	}
	return answer
}

// getPreparedTerms returns nil unless the stored seal has a prepare certificate.
func (d *closerDriver) getPreparedTerms() *evidence.ClosingTerms {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.stored == nil {
		return nil
	}
	return d.stored.Terms
}

func (d *closerDriver) runTicks(ctx context.Context) {
	if _, ok := wait.ForValue(ctx, d.workSignal); !ok {
		return
	}
	var collector sync.WaitGroup
	defer collector.Wait()
	collector.Go(func() { d.collectKeyStatements(ctx) })
	collector.Go(func() { d.lossBounds.runFetches(ctx) })
	for isRunning := true; isRunning; {
		if d.runTick() {
			isRunning = wait.ForDuration(ctx, closerTickInterval)
		} else {
			isRunning = wait.ForDuration(ctx, storageRetryInterval)
		}
	}
}

// setReadyLocks precedes each engine.
func (d *closerDriver) setReadyLocks(links []*evidence.Link) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.readyLocks = links
}

// runTick reports whether the closer's state is on disk.
func (d *closerDriver) runTick() (isStored bool) {
	if !d.node.driver.isSealed.Load() && !d.node.repairs.HasTriedClosedEpochs() {
		return true // Only a recovery starts the ticks before the seal.
	}
	return d.applyInput(func(closer *epoch.Closer, now epoch.Now) {
		var chains []epoch.Chain
		var needsRecovery bool
		d.node.driver.inspectEngine(func(engine *broadcast.Engine) {
			if needsRecovery = engine.NeedsRecovery(); !d.node.driver.isSealed.Load() {
				return
			} else if stored := engine.TakeStoredChains(); stored != nil {
				for sender, head := range stored.Heads {
					chains = append(chains, epoch.Chain{Head: head, Locks: stored.Locks[sender]})
				}
			}
		})
		if chains != nil {
			epoch.AddReadyLocks(d.node.roster, chains, d.readyLocks)
			d.readyLocks = nil
		}
		closer.SetRecoveryNeed(now, needsRecovery)
		closer.Tick(now, chains)
		d.recoveryWaits.Store(&RestoreWaits{
			Blockers: closer.ListRecoveryBlockers(), MayAwaitOtherRelease: closer.MayAwaitOtherRelease(),
			EarliestRecovery: closer.GetEarliestRecovery(), FormerHolders: closer.ListFormerHolders(),
		})
		d.node.logChangedMembers(&d.awaitedMembers, closer.ListAwaitedMembers(), "a faulty sender has signed conflicting ready entries: "+
			"if the upgrade does not end, start these members, or name them in restore_without")
		d.node.logChangedMembers(&d.recoveryBlockers, closer.ListRecoveryBlockers(), "members take no part in the recovery, still search "+
			"their files, or claim links that they have not supplied: if it does not end, start them, or name them in restore_without")
		if closer.MayAwaitOtherRelease() && !d.hasLoggedReleases {
			d.hasLoggedReleases = true
			d.node.logger.Warn("the recovery gives up unconfirmed links, which earlier releases refuse: " +
				"if it does not end, run this release at all members")
		}
	})
}

// logChangedMembers warns with the names of members, unless there are none or they equal logged, which it sets.
func (n *Node) logChangedMembers(logged *[]int, members []int, message string) {
	if slices.Equal(members, *logged) {
		return
	}
	var names []string
	for _, member := range members {
		names = append(names, n.roster.Members[member].Name)
	}
	if *logged = members; names != nil {
		n.logger.Warn(message, "members", names)
	}
}
