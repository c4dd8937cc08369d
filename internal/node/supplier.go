package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/catchup"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// supplyBytesPerSecond is the rate at which a node serves all peers together, in equal parts.
	supplyBytesPerSecond = catchup.SupplyBytesPerSecond
	supplyBurst          = catchup.SupplyBurst
	// maxIdleShareCount bounds the number of parts while the peers together stay below that rate.
	// A thousandth of it is too little for a node to catch up under load.
	maxIdleShareCount = catchup.MaxShareCount
	minReplyCharge    = catchup.MinReplyCharge
)

// supplier answers fetches from the disk. Nothing is queued for a peer but its latest fetch.
type supplier struct {
	node    *Node
	signal  chan struct{}
	budgets []ratelimit.Bucket
	// common is charged for the replies to all peers.
	common ratelimit.Bucket
	// progresses is indexed by peer: the progress of its previous fetch.
	progresses []uint64

	mutex sync.Mutex
	// fetches is indexed by peer.
	fetches []peerFetch
}

// peerFetch is a peer's request that needs the disk.
type peerFetch interface {
	// buildReply fails if the store lacks the data. The peer then gets no reply, and asks another node.
	buildReply(ctx context.Context) ([]byte, error)
	// computeMinCharge returns the least size at which a reply that took buildTime is charged.
	computeMinCharge(buildTime time.Duration) int
	// getProgress is above 0, and changes as the peer makes use of the replies. It can fall: a fetch
	// that skips a sender has a lower sum of heights, and each kind of request has its own scale.
	getProgress() uint64
}

// storeFetch is a fetch from the store of some epoch. prefix precedes the encoding of the reply.
type storeFetch struct {
	*wire.Fetch
	store  *store.Store
	prefix []byte
	// part has store. enqueueFetch sets that of the current epoch if it is nil.
	part *history.Part
	// fragmentOffset is nil unless the peer asks for a fragment of the reply's encoding.
	fragmentOffset *uint64
	// heightsDigest identifies the peer's request in a denial. omitConflicts can change Heights.
	heightsDigest evidence.Digest
}

func (f storeFetch) isEngineRead() bool { return f.prefix == nil && f.fragmentOffset == nil }

func (f storeFetch) buildReply(context.Context) ([]byte, error) {
	maxBytes := wire.MaxSupplyBytes >> f.SizeShift
	deliveries, err := f.store.ReadDeliveries(f.Heights, maxBytes)
	isAbsent := err == nil && len(deliveries) == 0 || errors.Is(err, store.ErrNotFetched) || errors.Is(err, store.ErrNotStored)
	if isDamaged := errors.Is(err, store.ErrDamaged); (isAbsent && f.fragmentOffset == nil || isDamaged) && len(f.prefix) > 0 {
		return f.buildDenial(isDamaged), nil
	} else if err != nil {
		return nil, err
	}
	expectedSize := store.ComputeDeliveriesSize(deliveries)
	supply := &wire.Supply{Purpose: f.Purpose, HasMore: expectedSize >= maxBytes/2, Deliveries: deliveries}
	return f.selectReply(wire.Append(append(make([]byte, 0, expectedSize), f.prefix...), supply), len(deliveries)), nil
}

// A short reply from an archive directory can take as long as a full one, and an empty fragment always does.
func (f storeFetch) computeMinCharge(buildTime time.Duration) int {
	if f.fragmentOffset != nil {
		return wire.MaxSupplyBytes
	}
	return max(minReplyCharge, min(wire.MaxSupplyBytes, int(buildTime.Seconds()*supplyBytesPerSecond/4)))
}

func (f storeFetch) getProgress() uint64 {
	heightSum := uint64(1)
	for _, height := range f.Heights {
		heightSum += height
	}
	return heightSum
}

func newSupplier(node *Node) *supplier {
	memberCount := node.roster.GetMemberCount()
	return &supplier{
		node:       node,
		signal:     make(chan struct{}, 1),
		budgets:    make([]ratelimit.Bucket, memberCount),
		progresses: make([]uint64, memberCount),
		fetches:    make([]peerFetch, memberCount),
	}
}

func (s *supplier) enqueueFetch(peer int, fetch peerFetch) {
	if links, isForLinks := fetch.(storeFetch); isForLinks && links.part == nil {
		links.part = s.node.history.ListParts()[s.node.roster.Epoch-1]
		fetch = links
	}
	s.mutex.Lock()
	s.fetches[peer] = fetch
	s.mutex.Unlock()
	wait.SendSignal(s.signal)
}

func (s *supplier) serveFetches(ctx context.Context) {
	const retryInterval = 20 * time.Millisecond
	retry := time.AfterFunc(retryInterval, func() { wait.SendSignal(s.signal) })
	defer retry.Stop()
	task := s.node.history.GetScheduler().NewTask(timeslice.Peer)
	for {
		if _, ok := wait.ForValue(ctx, s.signal); !ok {
			return
		}
		for peer := range s.fetches {
			if fetch, isDelayed := s.takeFetch(peer); fetch != nil {
				if task.AcquireSlice(ctx) != nil {
					return
				}
				s.sendReply(timeslice.WithTask(ctx, task), peer, fetch)
				task.ReleaseSlice()
			} else if isDelayed {
				retry.Reset(retryInterval)
			}
		}
	}
}

// takeFetch returns peer's fetch, unless it has none or its reply must wait for budget, queue space or the first comparison.
func (s *supplier) takeFetch(peer int) (fetch peerFetch, isDelayed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.fetches[peer] == nil {
		return nil, false
	}
	isOverBudget := s.budgets[peer].GetDelay(s.node.counter.Read(), supplyBurst) > 0
	links, isForLinks := s.fetches[peer].(storeFetch)
	ids, isForIDs := s.fetches[peer].(idRequest)
	awaitsComparison := (isForLinks || isForIDs) && s.node.conflicts.first.isPending.Load()
	if isOverBudget || s.node.network.GetQueuedBytes(peer) > wire.MaxSupplyBytes || awaitsComparison {
		return nil, true
	}
	if fetch, s.fetches[peer] = s.fetches[peer], nil; isForLinks {
		fetch = s.node.conflicts.omitConflicts(links)
	} else if isForIDs && s.node.conflicts.isForked(ids.part, ids.sender) {
		return nil, false // A discarded branch shows neither that an id is used nor that it is new.
	}
	return fetch, false
}

// sendReply charges peer for the time of the task of ctx, apart from its waits for further slices.
func (s *supplier) sendReply(ctx context.Context, peer int, fetch peerFetch) {
	readWorkTime := func() time.Duration { return s.node.counter.Read() - timeslice.GetTask(ctx).GetWaitTime() }
	startedAt := readWorkTime()
	message, err := fetch.buildReply(ctx)
	if err == nil {
		s.node.send(peer, message)
	}
	if links, isForLinks := fetch.(storeFetch); isForLinks && links.isEngineRead() && s.node.disperser.links.Load().ByteTime > 0 {
		s.node.driver.applyInput(func(engine *broadcast.Engine, now broadcast.Now) {
			engine.HandleReadReply(now, broadcast.Read{Peer: peer, Fetch: links.Fetch}, len(message))
		})
	}
	size := max(len(message), fetch.computeMinCharge(readWorkTime()-startedAt))
	progress := fetch.getProgress()
	s.chargeReply(peer, size, progress != s.progresses[peer])
	s.progresses[peer] = progress
}

// chargeReply gives more than an equal share only to a peer that has advanced since its previous fetch.
func (s *supplier) chargeReply(peer, size int, hasAdvanced bool) {
	now, shareCount := s.node.counter.Read(), len(s.budgets)
	cost := ratelimit.ComputeCost(int64(size), supplyBytesPerSecond)
	if hasAdvanced && s.common.GetDelay(now, supplyBurst) <= 0 {
		s.common.Charge(now, cost)
		shareCount = min(shareCount, maxIdleShareCount)
	}
	s.budgets[peer].Charge(now, cost*time.Duration(shareCount))
}
