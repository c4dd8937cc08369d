package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/admission"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// kindBackfill starts: kind u8 | epoch u64 | a wire.Fetch or a wire.Supply under the roster of that closed epoch.
const kindBackfill wire.Kind = 104

// backfillTimeout is the time after which another peer is asked. A later reply still counts.
const backfillTimeout = 100 * time.Millisecond

// backfiller fetches the missing and the damaged links of closed epochs from the members of the current one, and serves theirs.
type backfiller struct {
	node     *Node
	supplier *supplier
	// isAsked is indexed by peer.
	isAsked []atomic.Bool
	// replies has, for each verified reply, whether it was of use.
	replies chan bool
}

func newBackfiller(node *Node) *backfiller {
	memberCount := node.roster.GetMemberCount()
	return &backfiller{node: node, supplier: newSupplier(node), isAsked: make([]atomic.Bool, memberCount), replies: make(chan bool, 1)}
}

func appendBackfillPrefix(buffer []byte, part *history.Part) []byte {
	return codec.AppendUint64(append(buffer, byte(kindBackfill)), part.File.Roster.Epoch)
}

func (b *backfiller) handleMessage(peer int, data []byte) (err error) {
	// A valid reply to this node's own request is free.
	isFree := false
	defer b.node.inboxes.updateBudgets(func(budgets *admission.Controller, now time.Duration) {
		if !isFree {
			budgets.ChargeMessage(now, peer, kindBackfill, len(data), admission.Work{IsInvalid: err != nil})
		}
	})
	reader := codec.NewReader(data[1:])
	epoch, content := reader.ReadUint64(), reader.GetRemaining()
	if epoch == 0 || epoch >= b.node.roster.Epoch || len(content) == 0 {
		return fmt.Errorf("backfill has epoch %d and %d bytes, expected a message of an epoch below %d",
			epoch, len(content), b.node.roster.Epoch)
	}
	kind, part := wire.Kind(content[0]), b.node.history.ListParts()[epoch-1]
	if kind != wire.KindFetch && (kind != wire.KindSupply || !b.isAsked[peer].Swap(false)) {
		return nil
	}
	message, err := wire.Decode(part.File.Roster, 0, content)
	switch message := message.(type) {
	case *wire.Fetch:
		b.supplier.enqueueFetch(peer, storeFetch{Fetch: message, store: part.Store, prefix: appendBackfillPrefix(nil, part)})
	case *wire.Supply:
		err = b.applySupply(part, message)
		isFree = err == nil
	}
	return err
}

func (b *backfiller) applySupply(part *history.Part, supply *wire.Supply) error {
	if supply.Purpose != wire.PurposeCatchUp && supply.Purpose != wire.PurposeRepair {
		return fmt.Errorf("backfill has purpose %d, expected the reply to a fetch", supply.Purpose)
	}
	if err := wire.NewVerifier(part.File.Roster).Prepare(supply).Run(); err != nil {
		return err
	}
	var isUseful bool
	if supply.Purpose == wire.PurposeRepair {
		isUseful = b.node.repairLinks(part.Store, supply)
	} else {
		isUseful = b.node.service.closed.deliverLinks(part, supply.Deliveries)
	}
	select {
	case b.replies <- isUseful:
	default:
	}
	return nil
}

// runFetches asks one random peer after another, and waits longer for each while none helps.
func (b *backfiller) runFetches(ctx context.Context) {
	const maxTimeout = 8 * time.Second
	parts := b.node.history.ListParts()[:b.node.roster.Epoch-1]
	for timeout := backfillTimeout; len(parts) > 0 && ctx.Err() == nil; {
		part, fetch := findMissingLinks(parts)
		if fetch == nil {
			wait.ForDuration(ctx, repairInterval)
			continue
		}
		isAsked := b.askRandomPeer(wire.Append(appendBackfillPrefix(nil, part), fetch))
		replyContext, cancel := context.WithTimeout(ctx, timeout)
		if isUseful, _ := wait.ForValue(replyContext, b.replies); isUseful {
			timeout = backfillTimeout
		} else if <-replyContext.Done(); isAsked {
			timeout = min(timeout+timeout/4, maxTimeout)
		}
		cancel()
	}
}

// findMissingLinks returns a fetch for the first of parts that lacks links, or else for one with damage, or nil.
func findMissingLinks(parts []*history.Part) (*history.Part, *wire.Fetch) {
	if index := slices.IndexFunc(parts, func(part *history.Part) bool { return !part.Store.IsFinished() }); index >= 0 {
		return parts[index], &wire.Fetch{Purpose: wire.PurposeCatchUp, Heights: parts[index].ListMissingHeights(wire.SkipSender)}
	}
	for _, index := range rand.Perm(len(parts)) {
		if fetch := buildRepairFetch(parts[index].Store, parts[index].File.Roster); fetch != nil {
			return parts[index], fetch
		}
	}
	return nil, nil
}

func (b *backfiller) askRandomPeer(message []byte) bool {
	peer, found := b.node.pickReachablePeer()
	if found {
		b.isAsked[peer].Store(true)
	}
	return found && b.node.send(peer, message)
}
