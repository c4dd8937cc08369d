package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/admission"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/chainproof"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/conflict"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/idlookup"
	"github.com/hillcrest-clearing/quorate/internal/releasetime"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// KindBackfill starts: kind u8 | epoch u64 | a message about that epoch. It is a wire.Fetch, a wire.Supply,
// a wire.Comparison, a message of chainproof, conflict, idlookup or releasetime, one for an endorsement,
// or a search for a checkpoint or its result.
const KindBackfill wire.Kind = 104

// After a timeout between these, another peer is asked. A later reply still counts.
const minBackfillTimeout, maxBackfillTimeout = 100 * time.Millisecond, 8 * time.Second

// maxFetchAttemptCount bounds the peers that one fetch asks in vain.
const maxFetchAttemptCount = 10

// replySizeTimeout is the minTimeout of broadcast.ReplySize outside the engine. It keeps a transfer between 0.25 s and 0.8 s.
const replySizeTimeout = 50 * time.Millisecond

// backfiller fetches delivered links of any epoch from the members of the current one, apart from the engine, and serves their fetches.
type backfiller struct {
	node     *Node
	supplier *supplier
	// ids asks the peers for this member's ids, and idSupplier answers for theirs.
	ids        *idFinder
	idSupplier *supplier
	// checkpoints searches the peers' checkpoint logs, and checkpointSupplier answers their searches.
	checkpoints        *checkpointFinder
	checkpointSupplier *supplier
	// releases asks the peers for earlier confirmations, and releaseSupplier answers their queries.
	releases        *releaseFinder
	releaseSupplier *supplier
	// rounds fills the gaps of the synchronization logs, and roundSupplier answers the peers' queries.
	rounds        *syncLogFetcher
	roundSupplier *supplier
	// prover asks the peers for the digests of links, and proofSupplier answers their queries.
	prover        *chainproof.Prover
	proofEpochs   map[*history.Part]*chainproof.Epoch
	proofSupplier *supplier
	endorser      *endorser
	// hasRemovedLinks limits removeOtherBranches to one log line. hasDeferredSupply is indexed by peer.
	hasRemovedLinks   atomic.Bool
	hasDeferredSupply []atomic.Bool
	// firstLive is nil until getUnforkedSince has found the node live.
	firstLive       atomic.Pointer[liveInstant]
	quorumLossCount atomic.Uint64
	// longRuns downloads the replies that exceed one message.
	longRuns *runFetcher
	// emptyEpochCount is countEmptyEpochs before this Node has fetched anything.
	emptyEpochCount uint64
	skipped         *skippedFinder
	// isAsked and lastDenials are indexed by peer.
	isAsked     []atomic.Bool
	lastDenials []atomic.Pointer[denial]
	replies     chan backfillReply
	// denialSignal follows each change of lastDenials.
	denialSignal chan struct{}
	// turn holds the timeout while no fetch is in progress.
	turn chan time.Duration
	// replySize belongs to the fetch in progress.
	replySize broadcast.ReplySize
}

// backfillReply is verified links of part, from peer.
type backfillReply struct {
	peer  int
	part  *history.Part
	links []evidence.Delivery
}

func newBackfiller(node *Node) *backfiller {
	created := &backfiller{
		node: node, supplier: newSupplier(node), isAsked: make([]atomic.Bool, node.roster.GetMemberCount()),
		replies: make(chan backfillReply, 2), turn: make(chan time.Duration, 1), ids: newIDFinder(node), idSupplier: newSupplier(node),
		checkpoints: newCheckpointFinder(node), checkpointSupplier: newSupplier(node),
		releases: newReleaseFinder(node), releaseSupplier: newSupplier(node),
		rounds: newSyncLogFetcher(node), roundSupplier: newSupplier(node),
		emptyEpochCount: countEmptyEpochs(node.history.ListParts()), replySize: broadcast.NewMinimalReplySize(),
	}
	created.prover, created.proofSupplier = chainproof.NewProver(node.roster, maxBackfillTimeout), newSupplier(node)
	created.proofEpochs = newProofEpochs(node.history.ListParts(), created.sendProofQuery)
	for _, part := range node.history.ListParts() {
		if node.pinLogs[part.File.Roster.Epoch].RequiresProofs() {
			part.RequireChainProofs()
		}
	}
	created.hasDeferredSupply = make([]atomic.Bool, node.roster.GetMemberCount())
	created.endorser = newEndorser(node)
	created.longRuns = newRunFetcher(node)
	created.skipped = newSkippedFinder(node)
	created.lastDenials = make([]atomic.Pointer[denial], node.roster.GetMemberCount())
	created.denialSignal = make(chan struct{}, 1)
	created.turn <- minBackfillTimeout
	return created
}

func (b *backfiller) runTasks(ctx context.Context) {
	var tasks sync.WaitGroup
	for _, each := range []*supplier{b.supplier, b.idSupplier, b.checkpointSupplier, b.releaseSupplier, b.roundSupplier, b.proofSupplier} {
		tasks.Go(func() { each.serveFetches(ctx) })
	}
	tasks.Go(func() { b.node.runCheckpointFetches(ctx, b.node.getBackgroundPacer()) })
	tasks.Go(func() { b.endorser.supplier.serveFetches(ctx) })
	tasks.Go(func() { b.rounds.runFetches(ctx) })
	tasks.Go(func() { b.longRuns.runDownloads(ctx) })
	tasks.Go(func() { b.runOlderHeadChecks(ctx) })
	tasks.Go(func() { b.runStoredChainProofs(ctx) })
	b.ids.runQueries(ctx)
	tasks.Wait()
}

func encodeBackfillPrefix(part *history.Part) []byte {
	return codec.AppendUint64([]byte{byte(KindBackfill)}, part.File.Roster.Epoch)
}

func (b *backfiller) handleMessage(peer int, data []byte) (err error) {
	// A valid reply to this node's own request is free.
	isFree, signatureCount := false, 0
	defer b.node.inboxes.updateBudgets(func(budgets *admission.Controller, now time.Duration) {
		if !isFree {
			budgets.ChargeMessage(now, peer, KindBackfill, len(data), admission.Work{IsInvalid: err != nil, SignatureCount: signatureCount})
		}
	})
	reader := codec.NewReader(data[1:])
	epoch, content := reader.ReadUint64(), reader.GetRemaining()
	if epoch == 0 || epoch > b.node.roster.Epoch || b.node.settings.IsIdle || len(content) == 0 {
		return fmt.Errorf("backfill has epoch %d and %d bytes, expected a message of an epoch up to %d",
			epoch, len(content), b.node.roster.Epoch)
	}
	kind, part := wire.Kind(content[0]), b.node.history.ListParts()[epoch-1]
	switch {
	case kind == idlookup.KindQuery:
		return b.handleIDQuery(peer, part, content)
	case kind == idlookup.KindReply:
		return b.ids.handleReply(peer, content)
	case kind == checkpoint.KindSearch:
		return b.handleCheckpointSearch(peer, content)
	case kind == checkpoint.KindSearchResult:
		return b.checkpoints.handleResult(peer, part, content)
	case kind == releasetime.KindQuery:
		return b.handleReleaseQuery(peer, part, content)
	case kind == releasetime.KindReply:
		isFree, err = b.releases.handleReply(peer, part, content)
		return err
	case kind == conflict.KindQuery, kind == conflict.KindReply:
		return b.node.conflicts.handleMessage(peer, part, content)
	case kind == kindRoundQuery || kind == kindRoundCopy:
		isFree, err = b.rounds.handleMessage(peer, epoch, content)
		return err
	case kind >= kindRunOffer && kind <= kindRunFragment:
		isFree, err = b.longRuns.handleMessage(peer, part, content)
		return err
	case kind == chainproof.KindQuery:
		return b.handleProofQuery(peer, part, content)
	case kind == chainproof.KindReply:
		isFree, err = b.prover.HandleReply(peer, part.File.Roster, content)
		return err
	case kind == kindEndorsementQuery || kind == kindEndorsementReply:
		isFree, err = b.endorser.handleMessage(peer, part, content)
		return err
	case kind == kindDenial:
		return b.handleDenial(peer, part, content)
	case kind != wire.KindFetch && kind != wire.KindComparison && (kind != wire.KindSupply || !b.isAsked[peer].Swap(false)):
		return nil
	}
	message, err := wire.Decode(part.File.Roster, 0, content)
	switch message := message.(type) {
	case *wire.Fetch:
		fetch := b.node.disperser.links.Load().LimitFetch(message)
		b.supplier.enqueueFetch(peer, storeFetch{
			Fetch: fetch, store: part.Store, part: part, prefix: encodeBackfillPrefix(part), heightsDigest: hashHeights(fetch.Heights),
		})
	case *wire.Comparison:
		signatureCount, err = b.node.equivocations.handleComparison(part, message)
	case *wire.Supply:
		err = b.acceptSupply(peer, part, message)
		isFree = err == nil
	}
	return err
}

func (b *backfiller) acceptSupply(peer int, part *history.Part, supply *wire.Supply) error {
	if supply.Purpose != wire.PurposeCatchUp {
		return fmt.Errorf("backfill has purpose %d, expected the reply to a fetch", supply.Purpose)
	}
	if err := wire.NewVerifier(part.File.Roster).Prepare(supply).Run(); err != nil {
		return err
	}
	select {
	case b.replies <- backfillReply{peer: peer, part: part, links: supply.Deliveries}:
	default:
	}
	return nil
}

// fetchLinks is fetchChains without discarded branches, and with the confirmations that its supplier has omitted,
// as far as the reachable peers have them.
func (b *backfiller) fetchLinks(ctx context.Context, part *history.Part, fetch *wire.Fetch) ([]evidence.Delivery, error) {
	links, err := b.fetchChains(ctx, part, fetch)
	if err == nil {
		if links = b.removeOtherBranches(ctx, part, links); len(links) == 0 {
			return nil, fmt.Errorf("%w on the group's branch", new(store.UnsuppliedError))
		}
	}
	links, _ = b.releases.improveReleases(ctx, part, links)
	return links, err
}

// fetchChains asks one random peer after another, until a reply has the link that follows one of fetch.Heights.
// The links are verified, and each sender's form a chain that ends with a certificate. Concurrent calls take turns.
func (b *backfiller) fetchChains(ctx context.Context, part *history.Part, fetch *wire.Fetch) ([]evidence.Delivery, error) {
	return b.fetchExpectedChains(ctx, part, fetch, func(evidence.Delivery) bool { return true })
}

// fetchExpectedChains is fetchChains that also requires isExpected of that link, since a discarded branch has certificates too.
// If retired keys can forge the certificates of part, it returns only links that chainproof has proven.
func (b *backfiller) fetchExpectedChains(
	ctx context.Context, part *history.Part, fetch *wire.Fetch, isExpected func(evidence.Delivery) bool,
) ([]evidence.Delivery, error) {
	isNext := func(link evidence.Delivery) bool {
		return link.Ready.Height-1 == fetch.Heights[link.Ready.Sender] && isExpected(link)
	}
	for range maxFetchAttemptCount {
		links, err := b.fetchCertifiedChains(ctx, part, fetch, isNext, b.node.pickReachablePeer)
		if err != nil || !b.node.pinLogs[part.File.Roster.Epoch].RequiresProofs() {
			return links, err
		}
		if links, _ = b.prover.SelectProven(ctx, b.proofEpochs[part], links, part.GetRetainedHeads()); slices.ContainsFunc(links, isNext) {
			return links, nil
		}
	}
	return nil, fmt.Errorf("%w with a proof that they lead to the closing", new(store.UnsuppliedError))
}

// fetchCertifiedChains returns the first verified reply that has a link for which isNext is true.
func (b *backfiller) fetchCertifiedChains(
	ctx context.Context, part *history.Part, fetch *wire.Fetch, isNext func(evidence.Delivery) bool, pickPeer func() (int, bool),
) ([]evidence.Delivery, error) {
	var timeout time.Duration
	select { // wait.ForValue can take the turn and still fail.
	case timeout = <-b.turn:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	defer func() { b.turn <- timeout }()
	fetch = &wire.Fetch{Purpose: wire.PurposeCatchUp, SizeShift: fetch.SizeShift, Heights: fetch.Heights}
	var askedPeers []int
	askedAt, heightsDigest := map[int]time.Duration{}, hashHeights(fetch.Heights)
	for delay, attemptCount := timeout, 0; attemptCount < maxFetchAttemptCount && ctx.Err() == nil; attemptCount++ {
		startedAt := b.node.counter.Read()
		peer, found := pickPeer()
		if found {
			askedPeers, askedAt[peer] = append(askedPeers, peer), startedAt
			b.isAsked[peer].Store(true)
			b.replySize.RecordFetch()
			b.node.send(peer, wire.Append(encodeBackfillPrefix(part), b.replySize.LimitFetch(fetch, *b.node.disperser.links.Load())))
		}
		hasDenied := func() bool { return found && b.lastDenials[peer].Load().deniesFetch(part, heightsDigest) }
		if reply := b.waitForReply(ctx, delay, part, isNext, hasDenied); reply.links != nil {
			// On a slow downlink the reply belongs to an earlier attempt.
			replyTime := b.node.counter.Read() - cmp.Or(askedAt[reply.peer], startedAt)
			b.replySize.RecordReply(replyTime, 0, replySizeTimeout)
			// Only replies move the timeout, so that fetches which no peer can serve do not delay the others.
			timeout = min(max(minBackfillTimeout, timeout/2, 2*replyTime, delay/2), maxBackfillTimeout)
			return reply.links, nil
		} else if found && !hasDenied() {
			delay = min(delay+delay/4, maxBackfillTimeout)
		}
	}
	return nil, cmp.Or(ctx.Err(), b.newUnsuppliedError(part, fetch.Heights, askedPeers))
}

// waitForReply returns no links after timeout, or after a denial for which hasDenied holds.
func (b *backfiller) waitForReply(
	ctx context.Context, timeout time.Duration, part *history.Part, isNext func(evidence.Delivery) bool, hasDenied func() bool,
) backfillReply {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		select {
		case reply := <-b.replies:
			if reply.part == part && slices.ContainsFunc(reply.links, isNext) {
				return reply
			}
		case <-b.denialSignal:
			if hasDenied() {
				return backfillReply{}
			}
		case <-ctx.Done():
			return backfillReply{}
		}
	}
}
