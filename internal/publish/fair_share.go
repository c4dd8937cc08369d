package publish

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
)

const (
	// A flow is interactive for interactiveTime after a request with which it has at most maxInteractiveBytes undelivered.
	maxInteractiveBytes, interactiveTime = 4 << 10, maxQueueDelay
	// sharedFlightBytes bounds each other flow meanwhile. It admits two full batches. journal/named-tokens.md has the trade-off.
	sharedFlightBytes = 128 << 10
)

// Client is the origin of requests. Those of one Name keep their order, and have one share of the queue.
type Client struct {
	Name string
	// RecordSequences, if not nil, gets the sequences of the client's bulletins once they are delivered. It must not block.
	// Until then, another process with the member's key can assign them to other bulletins.
	RecordSequences func(first, last uint64)
}

type clientKey struct{}

var anonymousClient = new(Client)

// WithClient returns a context whose calls of Publish belong to client.
func WithClient(ctx context.Context, client *Client) context.Context {
	return context.WithValue(ctx, clientKey{}, client)
}

type admissionKey struct{}

// WithAdmission returns a context whose call of Publish runs admit, at most once, when it has a new, unexpired bulletin
// that the node would accept, and before it queues any. An error of admit refuses the call.
func WithAdmission(ctx context.Context, admit func() error) context.Context {
	return context.WithValue(ctx, admissionKey{}, sync.OnceValue(admit))
}

// GetAdmission returns the function of WithAdmission, or nil.
func GetAdmission(ctx context.Context) func() error {
	admit, _ := ctx.Value(admissionKey{}).(func() error)
	return admit
}

func getClient(ctx context.Context) *Client {
	client, _ := ctx.Value(clientKey{}).(*Client)
	return cmp.Or(client, anonymousClient)
}

// flow is the part of the queue that has one Client.Name.
type flow struct {
	queuedBytes int64
	// flightBytes are in proposed, unsettled batches.
	flightBytes      int
	interactiveUntil time.Duration
	// virtualTime grows by the bytes that leave the queue. The flow with the lowest one is served first.
	virtualTime int64
}

// fairShares is start-time fair queueing. The queue itself stays in the order of arrival. The publisher's mutex guards it.
type fairShares struct {
	flows map[string]*flow
	// activeCount is the number of flows with queuedBytes > 0.
	activeCount int
	// virtualTime is the highest at which a segment has started. A flow that becomes active starts there, so idling earns no credit.
	virtualTime int64
}

func (s *fairShares) getFlow(name string) *flow {
	if s.flows[name] == nil {
		s.flows[name] = new(flow)
	}
	return s.flows[name]
}

// recordArrival precedes the queueing of size bytes.
func (f *flow) recordArrival(now time.Duration, size int) {
	if int(f.queuedBytes)+f.flightBytes+size <= maxInteractiveBytes {
		f.interactiveUntil = now + interactiveTime
	}
}

// computeAllowance returns how many more bytes owner may have in flight. A member's batches are delivered in order,
// so a full congestion window would delay an interactive flow whatever the order of the queue.
func (s *fairShares) computeAllowance(now time.Duration, owner *flow) int {
	for _, other := range s.flows {
		if other != owner && now < other.interactiveUntil {
			return sharedFlightBytes - owner.flightBytes
		}
	}
	return math.MaxInt
}

// addQueuedBytes requires the mutex. size is negative for bytes that leave the queue.
func (p *Publisher) addQueuedBytes(owner *flow, size int) {
	p.queuedBytes.Add(int64(size))
	if owner.queuedBytes == 0 {
		p.shares.activeCount++
		owner.virtualTime = max(owner.virtualTime, p.shares.virtualTime)
	}
	if owner.queuedBytes += int64(size); owner.queuedBytes == 0 {
		p.shares.activeCount--
	}
}

// isWithinShare requires the mutex. It reports whether owner, with size more bytes, has less than an equal share of the queue.
func (p *Publisher) isWithinShare(owner *flow, size int) bool {
	flowCount := int64(p.shares.activeCount)
	if owner.queuedBytes == 0 {
		flowCount++
	}
	return (owner.queuedBytes+int64(size))*flowCount < p.queuedBytes.Load()
}

// listActiveFlows requires the mutex. It returns the flows in the order of service.
func (p *Publisher) listActiveFlows() (flows []*flow) {
	for index := 0; len(flows) < p.shares.activeCount; index++ {
		if owner := p.queue[index].request.flow; !slices.Contains(flows, owner) {
			flows = append(flows, owner)
		}
	}
	slices.SortStableFunc(flows, func(first, second *flow) int { return cmp.Compare(first.virtualTime, second.virtualTime) })
	return flows
}

// selectSegments requires the mutex. It returns a prefix of each flow, together within window.TargetSize,
// or else the first bulletin in the order of service if that is within window.MaxSize.
func (p *Publisher) selectSegments(window broadcast.Window) (segments []segment) {
	now, freeSize := p.config.Counter.Read(), 0
	for _, owner := range p.listActiveFlows() {
		allowance, isFirst := p.shares.computeAllowance(now, owner), true
		for _, queued := range p.queue {
			if queued.request.flow != owner {
				continue
			}
			firstSize := len(segment{request: queued.request, from: queued.from, to: queued.from + 1}.getBytes())
			if isFirst && owner.flightBytes == 0 {
				allowance = max(allowance, firstSize)
			}
			if isFirst = false; len(segments) == 0 {
				freeSize = min(max(window.TargetSize, firstSize), window.MaxSize)
			}
			prefix, rest := queued.splitPrefix(min(freeSize, allowance))
			if !prefix.isEmpty() {
				segments = append(segments, prefix)
				freeSize, allowance = freeSize-len(prefix.getBytes()), allowance-len(prefix.getBytes())
			}
			if !rest.isEmpty() && freeSize <= allowance {
				return segments
			} else if !rest.isEmpty() {
				break
			}
		}
	}
	return segments
}

// visitQueued requires the mutex. For each of segments, a result of selectSegments, it visits the element of the queue
// that has the same position in its flow, until visit returns false. It reports whether all calls were made and returned true.
func (p *Publisher) visitQueued(segments []segment, visit func(queued *segment, selected segment) bool) bool {
	index := 0
	for position, selected := range segments {
		owner := selected.request.flow
		if position > 0 && owner != segments[position-1].request.flow {
			index = 0
		}
		for index < len(p.queue) && p.queue[index].request.flow != owner {
			index++
		}
		if index == len(p.queue) || !visit(&p.queue[index], selected) {
			return false
		}
		index++
	}
	return true
}

// hasPrefix reports whether the flows still start with segments, a result of peekSegments.
func (p *Publisher) hasPrefix(segments []segment) bool {
	return p.visitQueued(segments, func(queued *segment, peeked segment) bool {
		return queued.request == peeked.request && queued.from == peeked.from && queued.to >= peeked.to
	})
}

// recordBatch moves segments, a result of peekSegments, from the queue to batch.
func (p *Publisher) recordBatch(batch *evidence.Batch, segments []segment) {
	p.batches[batch.Digest] = segments
	emptyCount := 0
	p.visitQueued(segments, func(queued *segment, sent segment) bool {
		owner, size := sent.request.flow, len(sent.getBytes())
		p.shares.virtualTime = max(p.shares.virtualTime, owner.virtualTime)
		owner.virtualTime += int64(size)
		owner.flightBytes += size
		p.addQueuedBytes(owner, -size)
		if sent.request.isSent, queued.from = true, sent.to; queued.isEmpty() {
			emptyCount++
		}
		return true
	})
	for ; emptyCount > 0 && p.queue[0].isEmpty(); emptyCount-- {
		p.queue[0], p.queue = segment{}, p.queue[1:]
	}
	if emptyCount > 0 {
		p.queue = slices.DeleteFunc(p.queue, segment.isEmpty)
	}
}

// reportSequences calls RecordSequences once for each run of segments that have the same client.
func reportSequences(first uint64, segments []segment) {
	end := first
	for index, sent := range segments {
		end += uint64(sent.to - sent.from)
		if client := sent.request.client; index+1 == len(segments) || segments[index+1].request.client != client {
			if client.RecordSequences != nil {
				client.RecordSequences(first, end-1)
			}
			first = end
		}
	}
}
