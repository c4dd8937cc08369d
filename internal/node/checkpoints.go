package node

import (
	"context"
	"crypto/rand"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/admission"
	"github.com/hillcrest-clearing/quorate/internal/attestation"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// checkpointTickInterval is the least time between two ticks, so that a flood of requests cannot keep the engine's mutex busy.
const checkpointTickInterval = 5 * time.Millisecond

// checkpointDriver serializes the inputs of the checkpoint protocol and carries out its effects.
type checkpointDriver struct {
	node      *Node
	log       *checkpoint.Log
	pastHeads *checkpoint.PastHeads
	signal    chan struct{}
	// unsampledViews has no buffer, and takes a view to runSignatures if that is idle.
	unsampledViews chan checkpoint.View
	// isHistoryLarge is the IsLarge of the last survey.
	isHistoryLarge atomic.Bool
	// isLogChecked is false while the logs may have a postdated checkpoint.
	isLogChecked atomic.Bool
	attestations attestation.Batcher
	// nextAttestationAt belongs to collectAttestation.
	nextAttestationAt time.Duration

	// The engine's mutex may be acquired under mutex.
	mutex  sync.Mutex
	member *checkpoint.Member
	// unstored is the checkpoint that waits for the log, or for the links that it covers. It may be nil.
	unstored *evidence.Checkpoint
}

func newCheckpointDriver(node *Node, signer evidence.Signer) *checkpointDriver {
	var seed [32]byte
	rand.Read(seed[:])
	log := node.getCheckpointLog(node.roster)
	member := checkpoint.NewMember(node.roster, node.self, signer, seed, log.Find(checkpoint.Search{Limit: math.MaxInt64}))
	epochStart, _ := node.history.GetLastPart().File.GetStartTime()
	member.SetEpochStart(epochStart)
	if !node.settings.IsIdle { // Otherwise node.store can be of another epoch than node.roster.
		member.SetDelivered(listLengths(node.store.GetHeads()))
		member.DiscardUncovered()
	}
	created := &checkpointDriver{
		node: node, log: log, pastHeads: checkpoint.NewPastHeads(node.roster), signal: make(chan struct{}, 1), member: member,
		unsampledViews: make(chan checkpoint.View),
	}
	created.attestations.Collect = created.collectAttestation
	return created
}

func (d *checkpointDriver) applyInput(input func(member *checkpoint.Member, now time.Duration)) {
	d.mutex.Lock()
	if d.member.SetTimeLimit(d.node.readTimeLimit()) {
		d.isLogChecked.Store(false)
	}
	input(d.member, d.node.counter.Read())
	output := d.member.TakeOutput()
	if output.Kept != nil {
		d.unstored = output.Kept
	}
	d.mutex.Unlock()
	for _, transfer := range output.Transfers {
		d.node.send(transfer.To, transfer.Data)
	}
}

func (d *checkpointDriver) handleMessage(peer int, data []byte) (err error) {
	var work admission.Work
	d.applyInput(func(member *checkpoint.Member, now time.Duration) {
		work.SignatureCount, err = member.HandleMessage(now, peer, data)
	})
	work.IsInvalid = err != nil
	d.node.inboxes.updateBudgets(func(budgets *admission.Controller, now time.Duration) {
		budgets.ChargeMessage(now, peer, wire.Kind(data[0]), len(data), work)
	})
	if checkpoint.NeedsTick(data[0]) {
		wait.SendSignal(d.signal)
	}
	return err
}

// readView returns nil unless the node is live. Only then do its locks cover its earlier ready votes.
func (d *checkpointDriver) readView() *checkpoint.View {
	if !d.node.GetHealth().Live {
		return nil
	}
	delivered := evidence.NewCheckpointStatement(evidence.Interval{}, d.node.store.GetHeads())
	now, hasTime := d.node.timekeeper.GetInterval()
	if !hasTime {
		return nil
	}
	return &checkpoint.View{
		Delivered: delivered.Lengths, Digests: delivered.Digests, PastHeads: d.pastHeads, Time: now, ListLockedHeights: d.listLockedHeights,
		MayBeStale: true,
	}
}

// runSignatures widens views to a new sample, and signs checkpoints with them. So the ticks, and the attestations, wait for no source.
func (d *checkpointDriver) runSignatures(ctx context.Context) {
	for {
		view, ok := wait.ForValue(ctx, d.unsampledViews)
		if !ok {
			return
		}
		getLatest := d.node.timekeeper.QuerySource()
		d.applyInput(func(member *checkpoint.Member, now time.Duration) {
			// PastHeads has gained the deliveries during the query, so Latest must be after those.
			if current, hasTime := d.node.timekeeper.GetInterval(); hasTime {
				view.Time.Latest, view.MayBeStale = max(current.Latest, getLatest(now)), false
				member.DecideRequests(&view)
			}
		})
		wait.SendSignal(d.signal)
	}
}

func (d *checkpointDriver) listLockedHeights(lockedBy evidence.Time) (heights []uint64) {
	var heads []evidence.Head
	isRejoined := false
	d.node.driver.inspectEngine(func(engine *broadcast.Engine) { heads, isRejoined = engine.GetCertifiedHeads(lockedBy) })
	if !isRejoined || !d.node.GetHealth().Live {
		return nil
	}
	for _, head := range heads {
		heights = append(heights, head.Height)
	}
	return heights
}

func listLengths(heads []evidence.Head) []evidence.ChainLength {
	lengths := make([]evidence.ChainLength, len(heads))
	for sender, head := range heads {
		lengths[sender] = head.GetLength()
	}
	return lengths
}

func (d *checkpointDriver) runTicks(ctx context.Context) {
	// A view takes time in proportion to the member count.
	idleInterval := max(250*time.Millisecond, time.Duration(d.node.roster.GetMemberCount())*time.Millisecond)
	idleTimer := time.AfterFunc(0, func() { wait.SendSignal(d.signal) })
	defer idleTimer.Stop()
	for endedAt := time.Now(); ; endedAt = time.Now() {
		if _, ok := wait.ForValue(ctx, d.signal); !ok || !wait.ForDuration(ctx, checkpointTickInterval-time.Since(endedAt)) {
			return
		}
		var unstored *evidence.Checkpoint
		view, historyBytes := d.readView(), d.node.history.CountHistoryBytes()
		delivered, hasQuorum := listLengths(d.node.store.GetHeads()), d.node.GetHealth().HasQuorum
		d.applyInput(func(member *checkpoint.Member, now time.Duration) {
			member.SetDelivered(delivered)
			if member.SetHistoryBytes(historyBytes); member.Tick(now, view) {
				wait.SendSignal(d.signal)
			}
			if view != nil && member.HasRequest() {
				select {
				case d.unsampledViews <- *view:
				default:
				}
			}
			if d.unstored != nil && checkpoint.IsCovered(d.unstored, delivered) {
				unstored, d.unstored = d.unstored, nil
			}
			if !hasQuorum { // The peers may return with their backups.
				member.DiscardUncovered()
				d.unstored = nil
			}
		})
		if unstored != nil {
			d.node.service.writeFailures.RecordResult(d.node.logger, "a checkpoint", d.node.storeCheckpoint(d.node.roster, unstored))
		}
		if _, hasTime := d.node.timekeeper.GetInterval(); hasTime && !d.isLogChecked.Swap(true) && !d.node.removePostdatedCheckpoints() {
			d.isLogChecked.Store(false)
		}
		idleTimer.Reset(wait.ComputePeriodDelay(idleInterval))
	}
}

// getCheckpointLog returns the stored checkpoints of roster's epoch.
func (n *Node) getCheckpointLog(roster *evidence.Roster) *checkpoint.Log {
	return n.getCheckpointStore().GetLog(roster)
}

// CollectCheckpoint returns a checkpoint whose Earliest is not before the call, or why the node is not live.
// Its Latest is not before the start of the epoch.
func (n *Node) CollectCheckpoint(ctx context.Context) (*evidence.Checkpoint, error) {
	now, hasTime := n.timekeeper.GetInterval()
	for {
		switch health := n.GetHealth(); {
		case !health.HasQuorum:
			return nil, nodeerror.ErrNoQuorum
		case !health.Live || !hasTime:
			return nil, nodeerror.ErrCatchingUp
		}
		var latest *evidence.Checkpoint
		n.checkpoints.applyInput(func(member *checkpoint.Member, _ time.Duration) {
			member.Demand(now.Latest)
			latest = member.GetLatest()
		})
		if latest != nil && latest.Earliest >= now.Latest {
			return latest, nil
		}
		wait.SendSignal(n.checkpoints.signal)
		if !wait.ForDuration(ctx, checkpointTickInterval) {
			return nil, ctx.Err()
		}
	}
}
