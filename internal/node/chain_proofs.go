package node

import (
	"context"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/chainproof"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// newProofEpochs returns the chainproof.Epoch of each of parts. send returns false for an unreachable peer.
func newProofEpochs(parts []*history.Part, send SendFunc) map[*history.Part]*chainproof.Epoch {
	epochs := map[*history.Part]*chainproof.Epoch{}
	for _, part := range parts {
		epochs[part] = &chainproof.Epoch{
			Roster: part.File.Roster,
			ListTrusted: func(ctx context.Context, sender int, height uint64) []evidence.Position {
				defer timeslice.GetTask(ctx).ReleaseSlice() // The caller waits for peers next.
				return part.ListTrustedLinks(ctx, sender, height)
			},
			SendQuery: func(peer int, query []byte) bool { return send(peer, append(encodeBackfillPrefix(part), query...)) },
		}
	}
	return epochs
}

// runStoredChainProofs pauses between its searches, so that a chain that no peer proves cannot stop the fetches.
func (b *backfiller) runStoredChainProofs(ctx context.Context) {
	for wait.ForPeriod(ctx, maintenanceInterval) {
		for part, epoch := range b.proofEpochs {
			part.ProveChains(func(heights map[int]uint64) map[int]evidence.Digest {
				searchContext, cancel := context.WithTimeout(ctx, 2*maintenanceInterval)
				defer cancel()
				return b.prover.FindDigests(searchContext, epoch, heights)
			})
		}
	}
}

// runOlderHeadChecks pauses between its searches, so that a faulty peer's contradiction cannot stop the fetches.
func (b *backfiller) runOlderHeadChecks(ctx context.Context) {
	traced := newProofEpochs(b.node.history.ListParts(), b.sendProofQuery)
	for wait.ForPeriod(ctx, maintenanceInterval) {
		b.mayPrecedeFork() // It records a live node.
		for _, epoch := range b.node.conflicts.epochs {
			traced[epoch.Part].RequiresTrace = true
			epoch.JudgeOlderHeads(func(heads map[int]evidence.Head) map[int]bool {
				return b.judgeOlderHeads(ctx, epoch.Part, traced[epoch.Part], heads)
			})
		}
	}
}

// judgeOlderHeads decides each of heads by a trace, or else by f+1 peers. It refuses an undecided one
// if a peer supplies another certified link at its height, since that proves a fork.
func (b *backfiller) judgeOlderHeads(
	ctx context.Context, part *history.Part, traced *chainproof.Epoch, heads map[int]evidence.Head,
) map[int]bool {
	isRefused, heights := map[int]bool{}, map[int]uint64{}
	for sender, head := range heads {
		heights[sender] = head.Height
	}
	for _, epoch := range []*chainproof.Epoch{traced, b.proofEpochs[part]} {
		searchContext, cancel := context.WithTimeout(ctx, 2*maintenanceInterval)
		for sender, digest := range b.prover.FindDigests(searchContext, epoch, heights) {
			isRefused[sender] = digest != heads[sender].Digest
			delete(heights, sender)
		}
		cancel()
	}
	if len(heights) == 0 {
		return isRefused
	}
	fetch := &wire.Fetch{Heights: slices.Repeat([]uint64{wire.SkipSender}, part.File.Roster.GetMemberCount())}
	for sender, height := range heights {
		fetch.Heights[sender] = height - 1
	}
	isOther := func(link evidence.Delivery) bool {
		return link.Ready.Height == heights[link.Ready.Sender] && link.Ready.Digest != heads[link.Ready.Sender].Digest
	}
	links, _ := b.fetchExpectedChains(ctx, part, fetch, isOther)
	for _, link := range links {
		if isOther(link) {
			isRefused[link.Ready.Sender] = true
		}
	}
	return isRefused
}

// liveInstant is a time by which the node was live, and its count of lost quorums then.
type liveInstant struct {
	time            evidence.Time
	quorumLossCount uint64
}

// getUnforkedSince returns a time by which the node was live, and since which it has had a quorum, or 0.
// A rollback of a quorum disconnects every node, so none has happened since.
func (b *backfiller) getUnforkedSince() evidence.Time {
	count := b.quorumLossCount.Load()
	if first := b.firstLive.Load(); first != nil && first.quorumLossCount == count {
		return first.time
	}
	now, hasTime := b.node.timekeeper.GetInterval()
	if !hasTime || !b.node.GetHealth().Live {
		return 0
	}
	b.firstLive.Store(&liveInstant{time: now.Latest, quorumLossCount: count})
	return now.Latest
}

// mayPrecedeFork reports whether a discarded branch can extend the node's heads.
func (b *backfiller) mayPrecedeFork() bool { return b.getUnforkedSince() == 0 }

// mayBeOfDiscardedBranch reports whether the node mayPrecedeFork, and certificate may have expired. A fetch supplies its links.
func (b *backfiller) mayBeOfDiscardedBranch(certificate *evidence.Certificate) bool {
	now, hasTime := b.node.timekeeper.GetInterval()
	return (!hasTime || certificate.Expiry < now.Earliest) && b.mayPrecedeFork()
}

func (b *backfiller) sendProofQuery(peer int, message []byte) bool {
	return b.node.network.IsReachable(peer) && b.node.send(peer, message)
}

// removeOtherBranches is that of chainproof.Prover, for links of part that peers have supplied.
func (b *backfiller) removeOtherBranches(ctx context.Context, part *history.Part, links []evidence.Delivery) []evidence.Delivery {
	var ends []evidence.Position
	if part.IsClosed() {
		ends = part.GetRetainedHeads()
	}
	retained := b.prover.RemoveOtherBranches(ctx, b.proofEpochs[part], links, ends)
	if len(retained) < len(links) && ctx.Err() == nil && !b.hasRemovedLinks.Swap(true) {
		b.node.logger.Info("links are fetched again: they are on another branch than the group's, or too few peers have compared them",
			"epoch", part.File.Roster.Epoch)
	}
	return retained
}

// coversBatch reports whether link is a batch, or may follow an undelivered one. Its certificate also delivers its locked ancestors.
func (b *backfiller) coversBatch(link evidence.Delivery) bool {
	if link.GetBatch() != nil {
		return true
	}
	var status broadcast.StreamStatus
	b.node.driver.inspectEngine(func(engine *broadcast.Engine) { status = engine.GetStreamStatus(link.Ready.Sender) })
	return status.PendingBytes > 0 || link.GetHead().LastSequence > status.Head.LastSequence
}

// listCertifiedLinks returns the lists of supply that can deliver a batch. An echo certificate delivers nothing.
func (b *backfiller) listCertifiedLinks(supply *wire.Supply) []*[]evidence.Delivery {
	return slices.DeleteFunc([]*[]evidence.Delivery{&supply.Deliveries, &supply.Locks}, func(links *[]evidence.Delivery) bool {
		return !slices.ContainsFunc(*links, b.coversBatch) ||
			links == &supply.Locks && !slices.ContainsFunc(*links, b.node.roster.IsCertified)
	})
}

// deferSupply reports whether supply has certified bulletins for a node that mayPrecedeFork.
// It then applies removeOtherBranches to supply, and calls finish.
// That cannot block the peer's connection, which carries its answers. While one supply of a peer waits, the next loses those links.
func (b *backfiller) deferSupply(peer int, supply *wire.Supply, finish func()) bool {
	if !b.mayPrecedeFork() {
		return false
	}
	node, certifiedLists := b.node, b.listCertifiedLinks(supply)
	if len(certifiedLists) == 0 {
		return false
	}
	if b.hasDeferredSupply[peer].Swap(true) {
		for _, links := range certifiedLists {
			*links = nil
		}
		finish()
		return true
	}
	node.inboxes.drainers.Go(func() {
		for _, links := range certifiedLists {
			*links = b.removeOtherBranches(node.inboxes.ctx, node.history.ListParts()[node.roster.Epoch-1], *links)
		}
		b.hasDeferredSupply[peer].Store(false)
		finish()
	})
	return true
}

// proofRequest is a peer's query for ready entries of part.
type proofRequest struct {
	*chainproof.Query
	part       *history.Part
	backfiller *backfiller
	// receivedAt is a reading of the node's counter.
	receivedAt time.Duration
}

func (b *backfiller) handleProofQuery(peer int, part *history.Part, data []byte) error {
	query, err := chainproof.ParseQuery(part.File.Roster, data)
	if err == nil {
		request := proofRequest{Query: query, part: part, backfiller: b, receivedAt: b.node.counter.Read()}
		b.proofSupplier.enqueueFetch(peer, request)
	}
	return err
}

func (r proofRequest) buildReply(ctx context.Context) ([]byte, error) {
	node, reader := r.backfiller.node, r.part.Store.NewLinkReader()
	var unforkedSince evidence.Time
	if !r.part.IsClosed() && node.GetHealth().Live {
		unforkedSince = r.backfiller.getUnforkedSince()
	}
	return r.AppendReply(encodeBackfillPrefix(r.part), unforkedSince, func(sender int, height uint64) *evidence.Link {
		if node.conflicts.isForked(r.part, sender) {
			return nil
		} else if link, err := reader.ReadUncheckedLink(ctx, sender, height); err == nil {
			return link.Link
		}
		return r.part.Store.FindOfferedLink(sender, height)
	}), nil
}

// getProgress always rises, since no reply shows what the next query must have.
func (r proofRequest) getProgress() uint64 { return uint64(r.receivedAt) }

func (proofRequest) computeMinCharge(buildTime time.Duration) int {
	return int(buildTime.Seconds() * supplyBytesPerSecond / 4)
}

// proveUncheckedLink gives the migration of part's store the digest that it waits for, if the peers prove one.
func (b *backfiller) proveUncheckedLink(ctx context.Context, part *history.Part) {
	if sender, height, exists := part.Store.TakeUnprovenLink(); exists {
		if digest, isProven := b.prover.FindDigests(ctx, b.proofEpochs[part], map[int]uint64{sender: height})[sender]; isProven {
			part.Store.SetProvenDigest(sender, height, digest)
		}
	}
}
