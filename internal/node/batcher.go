package node

import (
	"context"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

func (p *publisher) isBatchDue(window broadcast.Window) bool {
	return window.MaxSize > 0 && p.queuedBytes.Load() >= int64(max(window.MinSize, 1))
}

// notifyWindow wakes the publisher if window admits a batch of the queue.
func (p *publisher) notifyWindow(window broadcast.Window) {
	if p.isBatchDue(window) {
		wait.SendSignal(p.signal)
	}
}

// runBatching packs the queue into batches. Hashing a payload takes neither mutex.
func (p *publisher) runBatching(ctx context.Context) {
	for {
		if _, ok := wait.ForValue(ctx, p.signal); !ok {
			return
		}
		var window broadcast.Window
		p.node.driver.inspectEngine(func(engine *broadcast.Engine) { window = engine.GetWindow() })
		if p.isBatchDue(window) {
			p.proposeBatch(ctx, window)
		}
	}
}

func (p *publisher) proposeBatch(ctx context.Context, window broadcast.Window) {
	segments := p.peekSegments(window)
	if len(segments) == 0 || !p.recheckIDs(ctx, segments, window.Incarnation) {
		return
	}
	parts := make([][]byte, len(segments))
	for index, segment := range segments {
		parts[index] = segment.getBytes()
	}
	payload, notAfter := slices.Concat(parts...), findFirstDeadline(segments)
	summary, err := evidence.SummarizePayload(payload)
	if err != nil {
		panic("node: payload of validated contents is invalid: " + err.Error())
	}
	p.node.driver.applyInput(func(engine *broadcast.Engine, now broadcast.Now) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if !p.hasPrefix(segments) {
			return
		}
		if batch := engine.Propose(now, window.Incarnation, payload, summary, notAfter); batch != nil {
			p.recordBatch(batch, segments)
			p.queueLimit.recordDrain(now.Counter, len(payload))
		}
	})
}

// hasPrefix reports whether the queue still starts with segments, a result of peekSegments.
func (p *publisher) hasPrefix(segments []segment) bool {
	hasSameStart := func(queued, peeked segment) bool {
		return queued.request == peeked.request && queued.from == peeked.from && queued.to >= peeked.to
	}
	return len(p.queue) >= len(segments) && slices.EqualFunc(p.queue[:len(segments)], segments, hasSameStart)
}

// refuseUnsent refuses request if it is queued and none of it was ever sent.
func (p *publisher) refuseUnsent(request *request) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !request.isSent && p.removeSegments(request) > 0 {
		p.finishLocked(request, ErrOverloaded)
	}
}

// removeSegments requires the mutex. It removes what is queued of request, and returns the number of those items.
func (p *publisher) removeSegments(request *request) (itemCount int) {
	p.queue = slices.DeleteFunc(p.queue, func(queued segment) bool {
		if queued.request == request {
			itemCount += queued.to - queued.from
			p.queuedBytes.Add(-int64(len(queued.getBytes())))
		}
		return queued.request == request
	})
	return itemCount
}

// withdrawStaleRequests withdraws the requests at the front of the queue whose stamp could become too wide.
func (p *publisher) withdrawStaleRequests(now evidence.Interval) {
	oldestAccepted := now.Earliest.Add(-p.node.roster.Limits.MaxStampWidth / 2)
	for len(p.queue) > 0 && p.queue[0].request.accepted < oldestAccepted {
		p.withdrawLocked(p.queue[0].request)
	}
}

// peekSegments returns the longest prefix of the queue within window.TargetSize, or else
// the first bulletin if that is within window.MaxSize.
func (p *publisher) peekSegments(window broadcast.Window) []segment {
	now, hasTime := p.node.timekeeper.GetInterval()
	if !hasTime {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dropExpired(now.Latest.Add(window.LeadTime))
	p.withdrawStaleRequests(now)
	if len(p.queue) == 0 {
		return nil
	}
	first := segment{request: p.queue[0].request, from: p.queue[0].from, to: p.queue[0].from + 1}
	maxSize := min(max(window.TargetSize, len(first.getBytes())), window.MaxSize)
	var segments []segment
	for _, queued := range p.queue {
		prefix, rest := queued.splitPrefix(maxSize)
		if !prefix.isEmpty() {
			segments = append(segments, prefix)
			maxSize -= len(prefix.getBytes())
		}
		if !rest.isEmpty() {
			break
		}
	}
	return segments
}

// recordBatch moves segments, a result of peekSegments, from the queue to batch.
func (p *publisher) recordBatch(batch *evidence.Batch, segments []segment) {
	p.batches[batch.Root] = segments
	for _, sent := range segments {
		sent.request.isSent = true
		p.queuedBytes.Add(-int64(len(sent.getBytes())))
		p.queue[0].from = sent.to
		if p.queue[0].isEmpty() {
			p.queue[0] = segment{}
			p.queue = p.queue[1:]
		}
	}
}
