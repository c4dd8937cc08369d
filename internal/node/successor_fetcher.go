package node

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/addressbook"
	"github.com/hillcrest-clearing/quorate/internal/reconfig"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

const (
	// successorFetchInterval is the least time from a peer's answer to the next fetch from it.
	successorFetchInterval = time.Second
	// maxSuccessorFetchDelay spreads the fetches. Most refusals are between two nodes that both change their epoch just then.
	maxSuccessorFetchDelay = 250 * time.Millisecond
)

// successorFetcher learns of the epochs that the group adopted without this node. It asks the peers that refuse a connection.
type successorFetcher struct {
	node *Node
	// isFetching is indexed by peer. requests has each peer at most once.
	isFetching []atomic.Bool
	requests   chan int
	survey     *addressSurvey
	// isConfirmed is the result of confirmEpoch. The next node reads it once this one has stopped.
	isConfirmed bool
	// confirmedSignal is closed once isConfirmed is true.
	confirmedSignal chan struct{}
	// hasFewAnswers is true once confirmEpoch has tried every address, and at most f have answered.
	hasFewAnswers atomic.Bool
	// hasReportedRival limits fetchLaterRecovery to one warning.
	hasReportedRival atomic.Bool
	// hasLaterRecovery is indexed by peer. It is true if a quorum has signed that peer's recovery, and the node keeps its epoch.
	hasLaterRecovery []atomic.Bool
	rivals           reconfig.Rivals
}

func newSuccessorFetcher(node *Node) *successorFetcher {
	memberCount := node.roster.GetMemberCount()
	return &successorFetcher{
		node: node, isFetching: make([]atomic.Bool, memberCount), requests: make(chan int, memberCount),
		survey: newAddressSurvey(node.roster, node.self), confirmedSignal: make(chan struct{}),
		hasLaterRecovery: make([]atomic.Bool, memberCount),
	}
}

func (f *successorFetcher) requestFetch(peer int) {
	if peer != f.node.self && f.isFetching[peer].CompareAndSwap(false, true) {
		f.requests <- peer
	}
}

func (f *successorFetcher) runFetches(ctx context.Context) {
	var fetches sync.WaitGroup
	defer fetches.Wait()
	// A node that waits for its epoch or its protocol dials nobody.
	if f.node.roster.Epoch > f.node.getAdoptedEpoch() || f.node.settings.HasOtherProtocol() {
		fetches.Go(func() {
			for isRunning := true; isRunning; isRunning = wait.ForDuration(ctx, successorFetchInterval) {
				f.requestFetch(rand.IntN(len(f.isFetching)))
			}
		})
	}
	for {
		peer, ok := wait.ForValue(ctx, f.requests)
		if !ok {
			return
		}
		fetches.Go(func() {
			defer f.isFetching[peer].Store(false)
			if wait.ForDuration(ctx, rand.N(maxSuccessorFetchDelay)) && f.isFetchUseful(peer) && f.fetchFromMember(ctx, peer) {
				wait.ForDuration(ctx, successorFetchInterval)
			}
		})
	}
}

func (f *successorFetcher) isFetchUseful(peer int) bool {
	return f.node.service.getAdopted().Roster.Epoch == f.node.getAdoptedEpoch() && !f.node.network.IsReachable(peer)
}

// fetchFromMember asks each address of peer until one proves a later epoch. An answer without one
// does not end the search: a host that waits for its epoch knows of no closing either.
func (f *successorFetcher) fetchFromMember(ctx context.Context, peer int) bool {
	var hasAnswered atomic.Bool
	addressbook.ProbeCandidates(ctx, f.node.addresses.ListCandidates(peer), func(ctx context.Context, address string) (struct{}, bool) {
		if hasSentData, _ := f.fetchEpochs(ctx, address); hasSentData {
			hasAnswered.Store(true)
			f.fetchLaterRecovery(ctx, peer, address)
		}
		return struct{}{}, !f.isFetchUseful(peer)
	})
	return hasAnswered.Load()
}

// fetchEpochs adopts all epochs that the node at address has and can prove. It reports whether
// that node answered, which it cannot between two epochs, and whether its last answer arrived whole.
func (f *successorFetcher) fetchEpochs(ctx context.Context, address string) (hasAnswered, isComplete bool) {
	node, adopted := f.node, f.node.service.getAdopted()
	for {
		data, _, err := node.network.FetchSuccessor(ctx, address, adopted.Roster.Epoch)
		isComplete = err == nil
		if hasAnswered = hasAnswered || isComplete || len(data) > 0; !isComplete || len(data) == 0 {
			break
		}
		successor, err := adopted.ParseSuccessor(data)
		if err != nil || successor.PreviousClosing == nil {
			node.logger.Debug("invalid successor", "address", address, "error", err)
			break
		}
		adopted = successor
	}
	node.service.adoptEpoch(adopted)
	return hasAnswered, isComplete
}
