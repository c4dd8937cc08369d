package node

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/admission"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/dispersal"
	"github.com/hillcrest-clearing/quorate/internal/dissemination"
)

// disperser sends, forwards and joins the shards of blocks.
type disperser struct {
	node *Node
	code *dispersal.Code
	// links is the engine's GetLinks.
	links atomic.Pointer[broadcast.Links]

	mutex     sync.Mutex
	collector *dispersal.Collector
}

func newDisperser(node *Node) *disperser {
	code := dispersal.NewCode(node.roster)
	created := &disperser{node: node, code: code, collector: dispersal.NewCollector(code)}
	created.links.Store(&broadcast.Links{})
	return created
}

// setLinks passes the engine's GetLinks to all that adapt to slow links. The caller holds the driver's mutex.
func (d *disperser) setLinks(links broadcast.Links) {
	if links != *d.links.Load() {
		d.links.Store(new(links))
		d.node.timekeeper.SetByteTime(links.GetMeasuredByteTime())
		d.node.tree.applyInput(func(tree *dissemination.Tree, _ time.Duration) { tree.SetByteTime(links.ByteTime, links.IsSuspect) })
	}
}

func (d *disperser) mayForward(arrival *dissemination.Arrival) bool {
	links := d.links.Load()
	return !links.IsBlocked && !d.code.ReplacesCopies(arrival, links.GetMinByteTime())
}

// tryDisperse sends a relay's message in shards if the links are slow and that is faster, and reports whether it has.
func (d *disperser) tryDisperse(message []byte) bool {
	if d.links.Load().ByteTime == 0 || !d.code.IsFasterThanTree(len(message)) {
		return false
	}
	d.node.tree.sendShards(d.code.BuildRootTransfers(d.node.self, message))
	return true
}

func (d *disperser) handleMessage(peer int, data []byte) error {
	node := d.node
	shard, err := d.code.ParseShard(node.self, peer, data)
	if !queryBudgets(node.inboxes, func(budgets *admission.Controller, now time.Duration) bool {
		return budgets.AdmitShard(now, peer, data, shard)
	}) {
		return err
	}
	if shard.GetRoot() == peer && !d.links.Load().IsBlocked {
		node.tree.sendShards(d.code.BuildForwardTransfers(shard, bytes.Clone(data)))
	}
	d.mutex.Lock()
	shards := d.collector.AddShard(shard)
	d.mutex.Unlock()
	if shards != nil {
		block, err := d.code.JoinShards(shards, shard)
		if err == nil {
			err = node.handle(shard.GetRoot(), block)
		}
		node.inboxes.logInvalidMessage(shard.GetRoot(), err)
	}
	return nil
}
