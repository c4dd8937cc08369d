package publish

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
)

// NoDeadline is the not_after of a bulletin that has none.
const NoDeadline = broadcast.NoDeadline

// deadlines has the not_after of each content of a call. It is empty if no content has one.
type deadlines []evidence.Time

func (d deadlines) getNotAfter(index int) evidence.Time {
	if len(d) == 0 {
		return NoDeadline
	}
	return d[index]
}

// findFirstDeadline returns the earliest not_after of segments.
func findFirstDeadline(segments []segment) evidence.Time {
	first := NoDeadline
	for _, current := range segments {
		for index := current.from; index < current.to && len(current.request.deadlines) > 0; index++ {
			first = min(first, current.request.getNotAfter(index))
		}
	}
	return first
}

// startExpiryTimer requires the mutex. At the last deadline of request, the timer drops whatever of it is queued,
// even if the node has neither a quorum nor trusted time by then. A batch stays pending until the engine delivers or drops it.
func (p *Publisher) startExpiryTimer(request *request) {
	if len(request.deadlines) == 0 {
		return
	}
	last := request.getNotAfter(0)
	for index := range request.items {
		last = max(last, request.getNotAfter(index))
	}
	if last == NoDeadline {
		return
	}
	request.expiryTimer = time.AfterFunc(time.Duration(max(last, request.accepted)-request.accepted), func() { p.ExpireThrough(last) })
}

// ExpireThrough drops each queued or later bulletin whose not_after is at most through.
func (p *Publisher) ExpireThrough(through evidence.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dropExpired(through)
}

// dropExpired requires the mutex. It raises expiredThrough to through, and drops the queued bulletins that this expires.
func (p *Publisher) dropExpired(through evidence.Time) {
	if p.expiredThrough = max(p.expiredThrough, through); p.firstDeadline > p.expiredThrough {
		return
	}
	kept := make([]segment, 0, len(p.queue))
	for _, queued := range p.queue {
		request, keptFrom := queued.request, queued.from
		for index := queued.from; index < queued.to && len(request.deadlines) > 0; index++ {
			if request.getNotAfter(index) <= p.expiredThrough {
				kept, keptFrom = append(kept, segment{request, keptFrom, index}), index+1
				p.dropItem(request, index)
			}
		}
		kept = append(kept, segment{request, keptFrom, queued.to})
	}
	p.queue = slices.DeleteFunc(kept, segment.isEmpty)
	p.firstDeadline = findFirstDeadline(p.queue)
}

func (p *Publisher) dropItem(request *request, index int) {
	dropped := segment{request, index, index + 1}
	request.items[index].isDropped = true
	request.droppedCount++
	p.addQueuedBytes(request.flow, -len(dropped.getBytes()))
	p.droppedCount.Add(1)
	p.settleSegment(dropped, nil)
}
