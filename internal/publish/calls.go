package publish

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// maxDroppedIDCount bounds publishCalls.droppedBefore. Beyond it, a request is refused if its idPrefix admits a dropped id.
const maxDroppedIDCount = 1 << 15

// publishCalls orders the requests that share an id, across epochs, so that none is published after a later one has heard "dropped".
// Each request gets a number, its arrival, before it is read. The zero value is ready to use.
type publishCalls struct {
	mutex       sync.Mutex
	lastArrival uint64
	// uncheckedArrivals are those of the requests that have not been compared with droppedBefore.
	uncheckedArrivals map[uint64]*uncheckedArrival
	// queues maps an id to the calls in progress that have it, oldest first.
	queues map[string][]*publishCall
	// A request is refused if its arrival is below droppedBefore for one of its ids.
	droppedBefore map[string]uint64
}

// uncheckedArrival is a request whose ids all start with idPrefix.
type uncheckedArrival struct {
	idPrefix string
	// decoded is closed, and set to nil, once the request's ids are in queues or it has ended.
	decoded chan struct{}
	// isRefused is true if droppedBefore has lost an entry that may refuse the request.
	isRefused bool
}

// markDecoded requires the mutex. a may be nil.
func (a *uncheckedArrival) markDecoded() {
	if a != nil && a.decoded != nil {
		close(a.decoded)
		a.decoded = nil
	}
}

type arrivalKey struct{}

// BeginPublish notes the arrival of a request whose ids are not known yet, but start with idPrefix. The caller passes
// the returned context, or one derived from it, to one call of Publish, and then calls endPublish.
func (s *Process) BeginPublish(ctx context.Context, idPrefix string) (_ context.Context, endPublish func()) {
	return s.calls.beginArrival(s.ownership.recordArrival(ctx), idPrefix)
}

// beginArrival keeps the arrival of ctx, if it has one.
func (c *publishCalls) beginArrival(ctx context.Context, idPrefix string) (_ context.Context, endArrival func()) {
	if ctx.Value(arrivalKey{}) != nil {
		return ctx, func() {}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.queues == nil {
		c.uncheckedArrivals, c.queues, c.droppedBefore = map[uint64]*uncheckedArrival{}, map[string][]*publishCall{}, map[string]uint64{}
	}
	c.lastArrival++
	arrival := c.lastArrival
	c.uncheckedArrivals[arrival] = &uncheckedArrival{idPrefix: idPrefix, decoded: make(chan struct{})}
	return context.WithValue(ctx, arrivalKey{}, arrival), func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.removeArrival(arrival)
	}
}

// removeArrival requires the mutex.
func (c *publishCalls) removeArrival(arrival uint64) {
	c.uncheckedArrivals[arrival].markDecoded()
	if delete(c.uncheckedArrivals, arrival); len(c.uncheckedArrivals) == 0 && len(c.droppedBefore) > 0 {
		c.droppedBefore = map[string]uint64{}
	}
}

// admitCall waits for the earlier calls that share an id with call, and refuses call if a later request was told that one
// of its ids is dropped. ctx is a result of beginArrival. Whatever the result, the caller then calls removeCall.
func (c *publishCalls) admitCall(ctx context.Context, call *publishCall) error {
	call.arrival, call.done = ctx.Value(arrivalKey{}).(uint64), make(chan struct{})
	for _, earlier := range c.addCall(call) {
		if _, ok := wait.ForValue(ctx, earlier.done); !ok {
			return nodeerror.ErrOutcomeUnknown
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.removeArrival(call.arrival)
	for id := range call.firstIndexes {
		if call.arrival < c.droppedBefore[id] || c.uncheckedArrivals[call.arrival].isRefused {
			return nodeerror.ErrReportedDropped
		}
	}
	return nil
}

func (c *publishCalls) addCall(call *publishCall) (earlierCalls []*publishCall) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.uncheckedArrivals[call.arrival].markDecoded()
	earlierSet := map[*publishCall]struct{}{}
	for id := range call.firstIndexes {
		for _, earlier := range c.queues[id] {
			earlierSet[earlier] = struct{}{}
		}
		c.queues[id] = append(c.queues[id], call)
	}
	return slices.Collect(maps.Keys(earlierSet))
}

// removeCall ends call, whose answer says that droppedIDs are dropped.
func (c *publishCalls) removeCall(call *publishCall, droppedIDs []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.markDropped(call.arrival, droppedIDs...)
	for id := range call.firstIndexes {
		c.queues[id] = slices.DeleteFunc(c.queues[id], func(queued *publishCall) bool { return queued == call })
		if len(c.queues[id]) == 0 {
			delete(c.queues, id)
		}
	}
	close(call.done)
}

// hasCall reports whether a call has id. If none has, refusesUndecoded keeps each request that has arrived so far from using id.
func (c *publishCalls) hasCall(id string, refusesUndecoded bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.queues[id]) == 0 && refusesUndecoded {
		c.markDropped(c.lastArrival+1, id)
	}
	return len(c.queues[id]) > 0
}

// WaitForArrivals returns nil once each request that has arrived so far, and may have id, has ended or is known to IsPending.
func (s *Process) WaitForArrivals(ctx context.Context, id string) error {
	for _, decoded := range s.calls.listUndecoded(id) {
		if _, ok := wait.ForValue(ctx, decoded); !ok {
			return nodeerror.ErrUploadInProgress
		}
	}
	return nil
}

func (c *publishCalls) listUndecoded(id string) (signals []chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, unchecked := range c.uncheckedArrivals {
		if unchecked.decoded != nil && strings.HasPrefix(id, unchecked.idPrefix) {
			signals = append(signals, unchecked.decoded)
		}
	}
	return signals
}

// markDropped requires the mutex. It refuses the requests with one of ids whose arrivals are below arrival.
func (c *publishCalls) markDropped(arrival uint64, ids ...string) {
	if len(ids) == 0 || len(c.uncheckedArrivals) == 0 {
		return
	}
	for _, id := range ids {
		c.droppedBefore[id] = max(c.droppedBefore[id], arrival)
	}
	if len(c.droppedBefore) <= maxDroppedIDCount {
		return
	}
	oldestArrival := slices.Min(slices.Collect(maps.Keys(c.uncheckedArrivals)))
	maps.DeleteFunc(c.droppedBefore, func(_ string, before uint64) bool { return before <= oldestArrival })
	if len(c.droppedBefore) > maxDroppedIDCount/2 {
		c.clearDroppedIDs()
	}
}

// clearDroppedIDs requires the mutex. It refuses each request that may have an id of droppedBefore.
func (c *publishCalls) clearDroppedIDs() {
	ids := slices.Sorted(maps.Keys(c.droppedBefore))
	for _, unchecked := range c.uncheckedArrivals {
		if index, _ := slices.BinarySearch(ids, unchecked.idPrefix); index < len(ids) && strings.HasPrefix(ids[index], unchecked.idPrefix) {
			unchecked.isRefused = true
		}
	}
	c.droppedBefore = map[string]uint64{}
}
