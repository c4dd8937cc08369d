package node

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/epoch"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// inheritedLifetimeCount is the number of block lifetimes for which all searches wait for the locks of the first release.
// A faulty sender can keep its own from ever being settled in the epoch, so the API then refuses only those that may select one.
const inheritedLifetimeCount = 15

func (n *Node) hasInheritedLocks() bool {
	return n.roster.Epoch == 1 && n.history.GetInheritedLocks().IsActive()
}

// awaitsInheritedLocks reports whether a search must wait for a bulletin that another member may have delivered under the first release.
func (n *Node) awaitsInheritedLocks() bool {
	return n.hasInheritedLocks() && n.history.ListUnsettledSenders(nil) != nil && !n.service.hasInheritanceExpired.Load()
}

// watchInheritedLocks follows the ready locks with which the first rejoin ends, until each is delivered or excluded.
func (n *Node) watchInheritedLocks(ctx context.Context) {
	const pollInterval = 20 * time.Millisecond
	var inherited [][]*evidence.Link
	var expiresAt time.Duration
	for ; n.hasInheritedLocks() && ctx.Err() == nil; wait.ForDuration(ctx, pollInterval) {
		var locks [][]*evidence.Link
		var chains [][]evidence.Position
		n.driver.inspectEngine(func(engine *broadcast.Engine) {
			if engine.IsRejoined() {
				locks, chains = engine.ListLockedChains(), engine.ListCertifiedChains()
			}
		})
		if locks == nil {
			continue
		}
		if inherited == nil {
			inherited, expiresAt = slices.Clone(locks), n.counter.Read()+inheritedLifetimeCount*n.roster.Limits.BlockLifetime
		}
		unsettled, isSettled := n.listUnsettledBulletins(inherited, locks, chains)
		n.history.GetInheritedLocks().SetUnsettled(unsettled)
		if n.counter.Read() >= expiresAt {
			n.service.hasInheritanceExpired.Store(true)
		}
		if isSettled {
			if err := n.history.GetInheritedLocks().Deactivate(); err != nil {
				n.logger.Warn("cannot record that the locks of the first release are settled", "error", err)
			}
			return
		}
	}
}

// listUnsettledBulletins describes, for each sender, those links in inherited that the store
// lacks and that no certificate has excluded. locks and chains are the engine's present ones.
func (n *Node) listUnsettledBulletins(
	inherited, locks [][]*evidence.Link, chains [][]evidence.Position,
) (unsettled []history.UnsettledBulletins, isSettled bool) {
	unsettled, isSettled = make([]history.UnsettledBulletins, len(inherited)), true
	for sender, stored := range n.store.GetHeads() {
		certifiedHeight := chains[sender][len(chains[sender])-1].Height
		for _, link := range inherited[sender] {
			isPossible := link.Ready.Height <= certifiedHeight || chain.FindLink(locks[sender], link.Ready.Digest) != nil
			if link.Ready.Height <= stored.Height || !isPossible {
				continue
			}
			if isSettled = false; link.GetBatch() != nil {
				unsettled[sender] = n.addUnsettledBatch(unsettled[sender], link)
			}
		}
	}
	return unsettled, isSettled
}

// addUnsettledBatch returns earlier with the bulletins of link. A stripped link has no stamp, so it covers all times.
func (n *Node) addUnsettledBatch(earlier history.UnsettledBulletins, link *evidence.Link) history.UnsettledBulletins {
	period := evidence.Interval{Earliest: math.MinInt64, Latest: math.MaxInt64}
	if !durable.IsStripped(link) {
		period = link.Stamp.ComputeInterval(link.Stamp.Latest.Add(-n.roster.Limits.MaxStampWidth))
	}
	if earlier.LastSequence > 0 {
		period.Earliest, period.Latest = min(period.Earliest, earlier.Period.Earliest), max(period.Latest, earlier.Period.Latest)
	}
	return history.UnsettledBulletins{LastSequence: link.GetHead().LastSequence, Period: period}
}

// storeClaimedLocks keeps the links of chains, which is indexed by sender, for a closing that may name one of them.
func (n *Node) storeClaimedLocks(chains [][]*evidence.Link) (locks []epoch.Lock, err error) {
	links := slices.Concat(chains...)
	for _, link := range links {
		locks = append(locks, epoch.Lock{Sender: link.Ready.Sender, Position: link.GetHead().Position})
	}
	return locks, n.history.GetInheritedLocks().StoreLinks(links, n.completeLinks)
}

// completeLinks replaces the stripped ones of links by their offloaded copies.
func (n *Node) completeLinks(links []*evidence.Link) ([]evidence.Delivery, error) {
	completed := chain.WrapLinks(links)
	for index, link := range links {
		if !durable.IsStripped(link) {
			continue
		}
		loaded, err := n.store.ReadOffloadedLinks([]evidence.Digest{link.Ready.Digest})
		if err != nil {
			return nil, err
		} else if len(loaded) == 0 {
			return nil, fmt.Errorf("offloaded lock %s is released", link.Ready.Digest)
		}
		completed[index].Link = loaded[0]
	}
	return completed, nil
}
