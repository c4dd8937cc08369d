package node

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/admission"
	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// treeDriver serializes the inputs of the forwarding tree and carries out its effects.
type treeDriver struct {
	node *Node

	mutex sync.Mutex
	tree  *dissemination.Tree
	// timer fires at deadline.
	timer    *time.Timer
	deadline time.Duration
}

func newTreeDriver(node *Node) *treeDriver {
	var seed [32]byte
	rand.Read(seed[:])
	return &treeDriver{
		node: node, tree: dissemination.NewTree(node.roster, node.self, seed),
		timer: time.NewTimer(dissemination.Never), deadline: dissemination.Never,
	}
}

// applyInput gives the tree one input. It sends under the mutex, which keeps the messages in order.
func (d *treeDriver) applyInput(input func(tree *dissemination.Tree, now time.Duration)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := d.node.counter.Read()
	input(d.tree, now)
	for _, transfer := range d.tree.TakeTransfers() {
		d.node.send(transfer.To, transfer.Data)
	}
	if deadline := d.tree.GetDeadline(); deadline < d.deadline {
		d.deadline = deadline
		d.timer.Reset(deadline - now)
	}
}

func (d *treeDriver) broadcastMessage(message []byte) {
	d.applyInput(func(tree *dissemination.Tree, now time.Duration) { tree.Broadcast(now, message) })
}

func (d *treeDriver) sendShards(shards []dissemination.Transfer) {
	d.applyInput(func(tree *dissemination.Tree, now time.Duration) { tree.SendShards(now, shards) })
}

func (d *treeDriver) setReachable(peer int, isReachable bool) {
	d.applyInput(func(tree *dissemination.Tree, _ time.Duration) { tree.SetReachable(peer, isReachable) })
}

func (d *treeDriver) getRepairCount() (count uint64) {
	d.applyInput(func(tree *dissemination.Tree, _ time.Duration) { count = tree.GetRepairCount() })
	return count
}

// handleMessage forwards an envelope before it verifies the message in it, so that all members verify at once.
func (d *treeDriver) handleMessage(peer int, data []byte) error {
	message, err := dissemination.ParseMessage(d.node.roster, peer, data)
	var (
		arrival   *dissemination.Arrival
		replies   []dissemination.Reply
		isAwaited bool
	)
	d.applyInput(func(tree *dissemination.Tree, now time.Duration) {
		arrival = tree.HandleMessage(now, message)
		replies, isAwaited = tree.TakeReplies()
		isAdmitted := queryBudgets(d.node.inboxes, func(budgets *admission.Controller, now time.Duration) bool {
			if isAwaited {
				defer budgets.RefundBundle(now, peer, len(data))
			}
			return budgets.AdmitArrival(now, peer, data, arrival, err)
		})
		if tree.SendReceipt(now, arrival); isAdmitted && d.node.disperser.mayForward(arrival) {
			tree.Forward(arrival)
		}
	})
	for _, reply := range replies {
		d.node.inboxes.logInvalidMessage(reply.Member, d.node.handle(reply.Member, reply.Vote))
	}
	if arrival == nil || !arrival.IsNew {
		return err
	}
	if err = d.node.handle(arrival.Root, arrival.Message); arrival.Root == peer {
		return err
	}
	d.node.inboxes.logInvalidMessage(arrival.Root, err)
	return nil
}

func (d *treeDriver) runTimer(ctx context.Context) {
	for {
		if _, ok := wait.ForValue(ctx, d.timer.C); !ok {
			return
		}
		var stalledBlocks [][]byte
		d.applyInput(func(tree *dissemination.Tree, now time.Duration) {
			d.deadline, stalledBlocks = dissemination.Never, tree.HandleTimer(now)
		})
		for _, block := range stalledBlocks {
			d.node.disperser.tryDisperse(block)
		}
	}
}
