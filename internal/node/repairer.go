package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/store"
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
	// replySize belongs to runRepairs.
	replySize broadcast.ReplySize
}

func newRepairer(node *Node) *repairer {
	created := &repairer{node: node, replies: make(chan *wire.Supply, 1), replySize: broadcast.NewMinimalReplySize()}
	created.askedPeer.Store(-1)
	return created
}

// handleSupply takes a verified reply, of which only the Deliveries count.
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
		askedAt := r.node.counter.Read()
		isAsked := r.requestDamagedLinks()
		delay := timeout
		if !isAsked {
			delay = wait.ComputePeriodDelay(timeout)
		}
		select {
		case <-ctx.Done():
			return
		case supply := <-r.replies:
			r.replySize.RecordReply(r.node.counter.Read()-askedAt, 0, replySizeTimeout)
			part := r.node.history.ListParts()[r.node.roster.Epoch-1]
			links, _ := r.node.backfiller.releases.improveReleases(ctx, part, supply.Deliveries)
			if !r.node.repairLinks(r.node.store, &wire.Supply{Deliveries: links}) {
				wait.ForDuration(ctx, repairInterval)
			}
			timeout = repairInterval
		case <-time.After(delay):
			if isAsked {
				timeout = min(timeout+repairInterval, maxTimeout)
			}
		}
	}
}

// repairLinks reports whether supply has changed the damage of damaged.
func (n *Node) repairLinks(damaged *store.Store, supply *wire.Supply) bool {
	before := damaged.GetDamage()
	if err := damaged.Repair(supply.Deliveries); err != nil {
		n.logger.Error("repair of damaged links failed", "error", err)
	}
	return !slices.Equal(before, damaged.GetDamage())
}

// buildRepairFetch returns nil if the store of roster's epoch has no damaged link.
func buildRepairFetch(damaged *store.Store, roster *evidence.Roster) *wire.Fetch {
	damage := damaged.GetDamage()
	if len(damage) == 0 {
		return nil
	}
	fetch := &wire.Fetch{Purpose: wire.PurposeRepair, Heights: slices.Repeat([]uint64{wire.SkipSender}, roster.GetMemberCount())}
	for _, link := range damage {
		fetch.Heights[link.Sender] = link.Height - 1
	}
	return fetch
}

func (r *repairer) requestDamagedLinks() bool {
	fetch := buildRepairFetch(r.node.store, r.node.roster)
	if fetch == nil {
		return false
	}
	peer, found := r.node.pickReachablePeer()
	if found {
		r.askedPeer.Store(int64(peer))
		r.replySize.RecordFetch()
	}
	return found && r.node.send(peer, wire.Append(nil, r.replySize.LimitFetch(fetch, *r.node.disperser.links.Load())))
}

func (n *Node) pickReachablePeer() (peer int, found bool) {
	for _, peer := range rand.Perm(n.roster.GetMemberCount()) {
		if n.network.IsReachable(peer) {
			return peer, true
		}
	}
	return 0, false
}
