package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// maxUnsyncedBytes pauses the input that adds to the next write while the disk lags.
const maxUnsyncedBytes = 32 << 20

// inboxes verifies peers' messages and passes them to the engine, giving each peer a fair
// share of the processor. A message is verified on its connection's goroutine, so
// peers are served in parallel.
type inboxes struct {
	node *Node
	// ctx ends waits. It is set before the first message arrives.
	ctx         context.Context
	peers       []inbox
	control     *fairBudget
	unsolicited *fairBudget
	submissions *submissionGroups
	// waitingCount is the number of peers that wait for their bulk budget.
	waitingCount atomic.Int64
	// sideRelays is the common budget of chargeSideRelays.
	sideRelays budget
	// large is the common budget of admitLargeMessage.
	large budget
	// drainers are the goroutines that process backlogs.
	drainers sync.WaitGroup
}

type inbox struct {
	bulk, large budget
	isExposed   atomic.Bool
	// relayUntil is the counter value until which a replaced relay still counts as the relay.
	relayUntil atomic.Int64

	mutex sync.Mutex
	// backlog holds bulk messages while the peer is over budget, so that its votes pass them.
	backlog      [][]byte
	backlogBytes int
	// drained is closed when the backlog is processed. It is nil while there is none.
	drained chan struct{}
}

func newInboxes(node *Node) *inboxes {
	memberCount := node.roster.GetMemberCount()
	return &inboxes{
		node:        node,
		peers:       make([]inbox, memberCount),
		control:     newControlBudget(memberCount),
		unsolicited: newFairBudget(memberCount, 1, 1),
		submissions: &submissionGroups{node: node, aloneUntil: make([]atomic.Int64, memberCount)},
	}
}

func (i *inboxes) handleMessage(peer int, data []byte) error {
	switch kind := wire.Kind(data[0]); {
	case kind > wire.MaxKind:
		return i.node.timekeeper.HandleMessage(peer, data)
	case kind == wire.KindForward:
		return i.node.spreader.handleForward(peer, data)
	case kind == wire.KindEnvelope:
		return i.node.spreader.handleEnvelope(peer, data)
	case !isBulk(kind):
		cost, err := i.processMessage(peer, data)
		i.chargeControl(peer, cost)
		i.chargeUnsolicited(peer, data, err)
		return err
	case !i.admitLargeMessage(peer, data):
		i.chargeDroppedMessage(peer, data)
		return nil
	case i.deferMessage(peer, data):
		return nil
	}
	return i.processBulkMessage(peer, data)
}

func (i *inboxes) waitForBulkBudget(peer int) {
	const pollInterval = 50 * time.Millisecond
	for delay := i.getBulkDelay(peer); delay > 0 && i.ctx.Err() == nil; delay = i.getBulkDelay(peer) {
		weight := int64(1)
		if i.peers[peer].isExposed.Load() {
			weight = 0
		}
		i.waitingCount.Add(weight)
		wait.ForDuration(i.ctx, min(delay, pollInterval))
		i.waitingCount.Add(-weight)
	}
}

func (i *inboxes) processBulkMessage(peer int, data []byte) error {
	const pollInterval = 10 * time.Millisecond
	wait.ForCondition(i.ctx, pollInterval, func() bool { return i.node.driver.unsyncedBytes.Load() <= maxUnsyncedBytes })
	cost, err := i.processMessage(peer, data)
	i.chargeBulk(peer, wire.Kind(data[0]), cost)
	i.chargeUnsolicited(peer, data, err)
	return err
}

// processMessage decodes and verifies data and passes it on. It returns the cost to charge.
func (i *inboxes) processMessage(peer int, data []byte) (cost time.Duration, err error) {
	if wire.Kind(data[0]) == wire.KindBundle {
		return i.node.spreader.handleBundle(peer, data)
	}
	node, startedAt := i.node, i.node.counter.Read()
	// decodeCost is charged even for a message that delivers, since it may hold bytes that no link uses.
	decodeCost := computeReceiveCost(len(data))
	cost = decodeCost
	message, err := wire.Decode(node.roster, peer, data)
	if err != nil {
		return cost, err
	}
	// Long submissions would delay their group, and their signatures are the smaller cost.
	const maxGroupedSize = 4 << 10
	submit, isSubmit := message.(*wire.Submit)
	if isSubmit && len(data) <= maxGroupedSize && len(submit.Links) == 0 && i.submissions.tryHandle(peer, submit) {
		return cost + time.Duration(len(submit.Entries))*signatureCost, nil
	}
	job := node.verifier.Prepare(message)
	cost += time.Duration(job.GetSignatureCount()) * signatureCost
	if err := job.Run(); err != nil {
		i.submissions.penalizePeer(peer)
		return cost, err
	}
	if vote, isVote := message.(*wire.Vote); isVote {
		node.spreader.recordVote(peer, vote.BlockDigest)
	}
	if supply, isSupply := message.(*wire.Supply); isSupply && supply.Purpose == wire.PurposeRepair {
		node.repairer.handleSupply(peer, supply)
		return cost, nil
	}
	return max(decodeCost, i.stepEngine(peer, message, startedAt, cost)), nil
}

// stepEngine passes on a message whose verification began at startedAt and had cost. It returns the cost to charge.
func (i *inboxes) stepEngine(peer int, message wire.Message, startedAt, cost time.Duration) time.Duration {
	i.node.driver.applyInput(func(engine *broadcast.Engine, now broadcast.Now) {
		countBefore := engine.GetCounters().DeliveredBatches
		engine.Step(now, peer, message)
		i.peers[peer].isExposed.Store(engine.IsExposed(peer))
		if message.GetKind() == wire.KindBlock {
			engine.RecordVerifyTime(now.Counter-startedAt, cost)
			cost += voteCost
		}
		if isBulk(message.GetKind()) {
			// The engine's work depends on its state, so no estimate from the message bounds it.
			cost = max(cost, i.node.counter.Read()-now.Counter)
		}
		if supply, isSupply := message.(*wire.Supply); isSupply {
			cost = discountSupply(cost, supply, int(engine.GetCounters().DeliveredBatches-countBefore))
		}
	})
	return cost
}
