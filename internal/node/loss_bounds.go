package node

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/chainproof"
	"github.com/hillcrest-clearing/quorate/internal/epoch"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// lossBoundFetcher fetches the links next to the losses of a recovery, if only peers have them. It keeps their bounds, and no link.
type lossBoundFetcher struct {
	node       *Node
	workSignal chan struct{}

	mutex  sync.Mutex
	bounds map[epoch.LinkID]epoch.LinkBounds
	// requests maps a link to the peers that claim to have it.
	requests map[epoch.LinkID][]int
	// unprovenHolders are the peers of the requests that have last ended with errUnprovenBound.
	unprovenHolders []int
	// failedHolders are the peers of the request that has failed otherwise in the last round.
	failedHolders []int

	// proofEpochs belongs to runFetches. Its traces are apart from the backfiller's, since restore_trusted holds only for bounds.
	proofEpochs map[*history.Part]*chainproof.Epoch
}

// errUnprovenBound reports a link that retired keys can sign, and that has neither a trace, f+1 holders nor one in restore_trusted.
var errUnprovenBound = errors.New("the link next to a loss is unproven")

func newLossBoundFetcher(node *Node) *lossBoundFetcher {
	return &lossBoundFetcher{
		node: node, workSignal: make(chan struct{}, 1),
		bounds: map[epoch.LinkID]epoch.LinkBounds{}, requests: map[epoch.LinkID][]int{},
	}
}

// findLinkBounds is epoch.Config.FindLinkBounds.
func (f *lossBoundFetcher) findLinkBounds(id epoch.LinkID, holders []int) (_ epoch.LinkBounds, isFound bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	bounds, isFound := f.bounds[id]
	if !isFound && len(holders) > 0 {
		f.requests[id] = holders
		wait.SendSignal(f.workSignal)
	}
	return bounds, isFound
}

func (f *lossBoundFetcher) listUnprovenHolders() []int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.unprovenHolders
}

func (f *lossBoundFetcher) listFailedHolders() []int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.failedHolders
}

// runFetches discards all requests after a failure, so that a faulty peer cannot accumulate them. Each ballot repeats the current ones.
func (f *lossBoundFetcher) runFetches(ctx context.Context) {
	f.proofEpochs = newProofEpochs(f.node.history.ListParts(), f.node.backfiller.sendProofQuery)
	for _, each := range f.proofEpochs {
		each.TrustedPeers = f.node.findMembers(f.node.settings.RestoreTrusted)
	}
	var loggedHolders, loggedUnproven []int
	for _, ok := wait.ForValue(ctx, f.workSignal); ok; _, ok = wait.ForValue(ctx, f.workSignal) {
		f.mutex.Lock()
		requests := maps.Clone(f.requests)
		f.mutex.Unlock()
		var unproven, failed []int
		for id, holders := range requests {
			if err := f.fetchBounds(ctx, id, holders); errors.Is(err, errUnprovenBound) {
				unproven = append(unproven, holders...)
			} else if err != nil {
				if failed = holders; ctx.Err() == nil {
					f.node.logChangedMembers(&loggedHolders, holders, "members claim links that they have not supplied yet: "+
						"if the recovery does not end, name them in restore_without")
				}
				break
			}
		}
		unproven = slices.Compact(slices.Sorted(slices.Values(unproven)))
		if len(requests) > 0 { // A signal can remain from requests that the previous round has served.
			f.mutex.Lock()
			f.unprovenHolders, f.failedHolders = unproven, failed
			f.mutex.Unlock()
		}
		if unproven != nil && ctx.Err() == nil {
			f.node.logChangedMembers(&loggedUnproven, unproven, "only these members have links that retired keys "+
				"can sign: name each in restore_trusted if its backup is genuine, or else in restore_without")
			wait.ForDuration(ctx, maintenanceInterval) // The wait can last until the operators act.
		}
		f.mutex.Lock()
		clear(f.requests)
		f.mutex.Unlock()
	}
}

func (f *lossBoundFetcher) fetchBounds(ctx context.Context, id epoch.LinkID, holders []int) error {
	part := f.node.history.ListParts()[id.Epoch-1]
	heights := slices.Repeat([]uint64{wire.SkipSender}, part.File.Roster.GetMemberCount())
	heights[id.Sender] = id.Height - 1
	isRequested := func(link evidence.Delivery) bool {
		return link.Ready.Sender == id.Sender && link.Ready.Height == id.Height
	}
	pickHolder := func() (peer int, found bool) { return holders[rand.IntN(len(holders))], true }
	links, err := f.node.backfiller.fetchCertifiedChains(ctx, part, &wire.Fetch{Heights: heights}, isRequested, pickHolder)
	if err != nil {
		return err
	}
	link := links[slices.IndexFunc(links, isRequested)]
	// The recovery names the link below a loss as a head, which proves its whole chain.
	if f.node.pinLogs[id.Epoch].RequiresProofs() {
		digests := f.node.backfiller.prover.FindDigests(ctx, f.proofEpochs[part], map[int]uint64{id.Sender: id.Height})
		if digests[id.Sender] != link.Ready.Digest {
			return errUnprovenBound
		}
	}
	bounds := epoch.LinkBounds{Position: link.GetHead().Position, PreviousSequence: link.GetHead().LastSequence}
	if batch := link.GetBatch(); batch != nil {
		bounds.PreviousSequence = batch.FirstSequence - 1
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.bounds[id] = bounds
	return nil
}
