package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const repairInterval = 250 * time.Millisecond

// repairer fetches the delivered links whose copy on disk is damaged.
type repairer struct {
	node *Node
	// askedPeer is the peer whose reply is expected, or -1.
	askedPeer atomic.Int64
	replies   chan *wire.Supply
}

func newRepairer(node *Node) *repairer {
	created := &repairer{node: node, replies: make(chan *wire.Supply, 1)}
	created.askedPeer.Store(-1)
	return created
}

// handleSupply takes a verified reply, all of whose links a ready certificate proves delivered.
func (r *repairer) handleSupply(peer int, supply *wire.Supply) {
	if r.askedPeer.CompareAndSwap(int64(peer), -1) {
		select {
		case r.replies <- supply:
		default:
		}
	}
}

// runRepairs asks random peers, waiting longer for each while none replies.
func (r *repairer) runRepairs(ctx context.Context) {
	const maxTimeout = 32 * repairInterval
	for timeout := repairInterval; ; {
		isAsked := r.requestDamagedLinks()
		select {
		case <-ctx.Done():
			return
		case supply := <-r.replies:
			before := r.node.store.GetDamage()
			if err := r.node.store.Repair(supply.Deliveries); err != nil {
				r.node.logger.Error("repair of damaged links failed", "error", err)
			}
			if slices.Equal(before, r.node.store.GetDamage()) {
				wait.ForDuration(ctx, repairInterval)
			}
			timeout = repairInterval
		case <-time.After(timeout):
			if isAsked {
				timeout = min(timeout+repairInterval, maxTimeout)
			}
		}
	}
}

func (r *repairer) requestDamagedLinks() bool {
	node, damage := r.node, r.node.store.GetDamage()
	if len(damage) == 0 {
		return false
	}
	heights := slices.Repeat([]uint64{wire.SkipSender}, node.roster.GetMemberCount())
	fetch := &wire.Fetch{Purpose: wire.PurposeRepair, Heights: heights}
	for _, damaged := range damage {
		fetch.Heights[damaged.Sender] = damaged.Height - 1
	}
	peers := node.network.GetPeers()
	for _, peer := range rand.Perm(len(peers)) {
		if peer != node.self && peers[peer].Reachable {
			r.askedPeer.Store(int64(peer))
			return node.send(peer, wire.Append(nil, fetch))
		}
	}
	return false
}
