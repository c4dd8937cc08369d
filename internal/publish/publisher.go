package publish

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// Publisher queues the admitted requests of one epoch, packs them into batches, and reports their outcome.
// The engine's mutex is never taken while the publisher's is held.
type Publisher struct {
	config   Config
	process  *Process
	handover *handover
	signal   chan struct{}
	// queuedBytes is the size of queue.
	queuedBytes atomic.Int64
	// isRecheckDue asks RunBatching for a batch that could not join a vote, because its ids need another lookup.
	isRecheckDue atomic.Bool
	droppedCount atomic.Uint64

	mutex sync.Mutex
	// reservedIDs maps an id to the one request that may publish it.
	reservedIDs map[string]*request
	// requests are those that were queued and are not finished.
	requests   map[*request]struct{}
	queue      []segment
	queueLimit queueLimit
	shares     fairShares
	// firstDeadline is at most the not_after of each queued bulletin. None whose not_after is at or before
	// expiredThrough enters a batch. That bound never falls, so a repetition of a dropped request is dropped too.
	firstDeadline, expiredThrough evidence.Time
	// batches maps the digest of each proposed, unsettled batch to its segments.
	batches map[evidence.Digest][]segment
}

// NewPublisher returns the publisher of an epoch. It gets requests after SetCurrent.
func (s *Process) NewPublisher(config Config) *Publisher {
	return &Publisher{
		queueLimit:    newQueueLimit(config.Roster.Limits.BlockLifetime),
		shares:        fairShares{flows: map[string]*flow{}},
		config:        config,
		process:       s,
		handover:      newHandover(),
		firstDeadline: NoDeadline,
		signal:        make(chan struct{}, 1),
		reservedIDs:   map[string]*request{},
		requests:      map[*request]struct{}{},
		batches:       map[evidence.Digest][]segment{},
	}
}

// reserveIDs waits until no earlier request has one of request's ids. The store then has their outcome.
func (p *Publisher) reserveIDs(ctx context.Context, request *request) error {
	for {
		holder := p.tryReserveIDs(request)
		if holder == nil {
			return nil
		}
		if _, ok := wait.ForValue(ctx, holder.done); !ok {
			return nodeerror.ErrOutcomeUnknown
		}
	}
}

func (p *Publisher) tryReserveIDs(request *request) (holder *request) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for id := range request.firstIndexes {
		if holder := p.reservedIDs[id]; holder != nil {
			return holder
		}
	}
	for id := range request.firstIndexes {
		p.reservedIDs[id] = request
	}
	return nil
}

// enqueueRequest queues request, whose ids were looked up under the engine of generation.
func (p *Publisher) enqueueRequest(request *request, generation uint64) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	request.queuedAt = p.config.Counter.Read()
	if state := p.getState(); state.Generation != generation {
		return nodeerror.ErrStorageUnavailable
	} else if state.IsFenced {
		return nodeerror.ErrFenced
	}
	if request.flow = p.shares.getFlow(request.client.Name); !p.hasCapacity(request.queuedAt, request.flow, len(request.encoded)) {
		return nodeerror.ErrOverloaded
	}
	p.requests[request] = struct{}{}
	p.queue = append(p.queue, segment{request: request, to: len(request.items)})
	request.flow.recordArrival(request.queuedAt, len(request.encoded))
	p.addQueuedBytes(request.flow, len(request.encoded))
	p.firstDeadline = min(p.firstDeadline, findFirstDeadline(p.queue[len(p.queue)-1:]))
	p.startExpiryTimer(request)
	request.sendTimer = time.AfterFunc(request.sendTimeout, func() { p.refuseUnsent(request) })
	wait.SendSignal(p.signal)
	return nil
}

// hasCapacity requires the mutex. An empty queue takes a request of any size, and a full one still takes one within its share.
func (p *Publisher) hasCapacity(now time.Duration, owner *flow, size int) bool {
	return len(p.queue) == 0 || p.queueLimit.admitRequest(now, p.queue[0].request.queuedAt, p.queuedBytes.Load(), size) ||
		p.isWithinShare(owner, size)
}

// IsQueueFull reports whether the queue would now refuse any request of client.
func (p *Publisher) IsQueueFull(client *Client) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !p.hasCapacity(p.config.Counter.Read(), p.shares.getFlow(client.Name), 0)
}

func (p *Publisher) finishRequest(request *request, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.finishLocked(request, err)
}

func (p *Publisher) finishLocked(request *request, err error) {
	for id := range request.firstIndexes {
		delete(p.reservedIDs, id)
	}
	delete(p.requests, request)
	for _, timer := range [...]*time.Timer{request.sendTimer, request.expiryTimer} {
		if timer != nil {
			timer.Stop()
		}
	}
	request.err = err
	close(request.done)
}

// settleSegment records that segment is delivered or, with err, that it never will be.
func (p *Publisher) settleSegment(settled segment, err error) {
	request := settled.request
	if err != nil {
		request.err = err
	}
	request.settledCount += settled.to - settled.from
	if request.settledCount == len(request.items) {
		p.finishLocked(request, request.err)
	}
}

// SettleDeliveries finishes the requests that deliveries, which are on disk, complete.
func (p *Publisher) SettleDeliveries(deliveries []evidence.Delivery) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, delivery := range deliveries {
		batchIndex, segments := 0, p.takeBatch(delivery.Ready.Subject)
		if len(segments) > 0 {
			reportSequences(delivery.GetBatch().FirstSequence, segments)
		}
		for _, delivered := range segments {
			for index := delivered.from; index < delivered.to; index++ {
				item := &delivered.request.items[index]
				item.link, item.batchIndex = delivery.Link, batchIndex
				batchIndex++
			}
			p.settleSegment(delivered, nil)
		}
	}
}

// RequeueBatches returns the bulletins of dropped batches to the front of the queue, in their order.
// A signed batch is dropped only by the delivery of a later opening entry, since any relay can link it until then.
func (p *Publisher) RequeueBatches(dropped []*evidence.Batch) {
	if len(dropped) == 0 {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var segments []segment
	for _, batch := range dropped {
		segments = append(segments, p.takeBatch(batch.Digest)...)
	}
	for _, requeued := range segments {
		p.addQueuedBytes(requeued.request.flow, len(requeued.getBytes()))
	}
	p.firstDeadline = min(p.firstDeadline, findFirstDeadline(segments))
	p.queue = append(segments, p.queue...)
	p.dropExpired(p.expiredThrough)
}

func (p *Publisher) takeBatch(digest evidence.Digest) []segment {
	segments := p.batches[digest]
	delete(p.batches, digest)
	for _, taken := range segments {
		taken.request.flow.flightBytes -= len(taken.getBytes())
	}
	if len(segments) > 0 && len(p.queue) > 0 && len(p.shares.flows) > 1 { // A flow may have waited for its allowance.
		wait.SendSignal(p.signal)
	}
	return segments
}

// FailRequests ends all queued requests after the engine was discarded or fenced. The unsent ones get
// refusal. So do the others if it is ErrEpochClosed, since the closing has settled all that is delivered.
func (p *Publisher) FailRequests(refusal error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for request := range p.requests {
		if request.isSent && !errors.Is(refusal, ErrEpochClosed) {
			p.finishLocked(request, nodeerror.ErrOutcomeUnknown)
		} else {
			p.finishLocked(request, refusal)
		}
	}
	p.queue, p.shares = nil, fairShares{flows: map[string]*flow{}}
	p.queuedBytes.Store(0)
	clear(p.batches)
}
