package publish

import (
	"context"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

func (p *Publisher) isBatchDue(window broadcast.Window) bool {
	return window.MaxSize > 0 && p.queuedBytes.Load() >= int64(max(window.MinSize, 1))
}

// NotifyWindow wakes the publisher if window admits a batch of the queue.
func (p *Publisher) NotifyWindow(window broadcast.Window) {
	if p.isBatchDue(window) {
		wait.SendSignal(p.signal)
	}
}

// RunBatching packs the queue into the batches that do not wait for a vote.
func (p *Publisher) RunBatching(ctx context.Context) {
	for {
		if _, ok := wait.ForValue(ctx, p.signal); !ok {
			return
		}
		window := p.config.Member.GetWindow()
		if p.isRecheckDue.Swap(false) || p.isBatchDue(window) {
			if segments := p.peekSegments(window); len(segments) > 0 && p.recheckIDs(ctx, segments, window.Incarnation) {
				p.config.Member.ApplyInput(p.prepareBatch(segments, window.Incarnation))
			}
		}
	}
}

// PrepareVoteBatch returns the input that proposes the queue beside a vote, or nil. It never reads the disk.
func (p *Publisher) PrepareVoteBatch() EngineInput {
	if p.queuedBytes.Load() == 0 {
		return nil
	}
	window := p.config.Member.GetWindow()
	if !window.IsVoteDue {
		return nil
	}
	segments := p.peekSegments(window)
	if slices.ContainsFunc(segments, func(peeked segment) bool { return peeked.request.incarnation.Load() != window.Incarnation }) {
		p.isRecheckDue.Store(true)
		wait.SendSignal(p.signal)
		return nil
	} else if len(segments) == 0 {
		return nil
	}
	return p.prepareBatch(segments, window.Incarnation)
}

// prepareBatch hashes segments under neither mutex, and returns the input that proposes them if they are still queued.
func (p *Publisher) prepareBatch(segments []segment, incarnation uint64) EngineInput {
	parts := make([][]byte, len(segments))
	for index, segment := range segments {
		parts[index] = segment.getBytes()
	}
	payload, notAfter := slices.Concat(parts...), findFirstDeadline(segments)
	summary, err := evidence.SummarizePayload(payload)
	if err != nil {
		panic("node: payload of validated contents is invalid: " + err.Error())
	}
	return func(engine *broadcast.Engine, now broadcast.Now) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if !p.hasPrefix(segments) {
			return
		}
		if batch := engine.Propose(now, incarnation, payload, summary, notAfter); batch != nil {
			p.recordBatch(batch, segments)
			p.queueLimit.recordDrain(now.Counter, len(payload))
		}
	}
}

// refuseUnsent refuses request if it is queued and none of it was ever sent.
func (p *Publisher) refuseUnsent(request *request) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !request.isSent && p.removeSegments(request) > 0 {
		p.finishLocked(request, nodeerror.ErrOverloaded)
	}
}

// removeSegments requires the mutex. It removes what is queued of request, and returns the number of those items.
func (p *Publisher) removeSegments(request *request) (itemCount int) {
	p.queue = slices.DeleteFunc(p.queue, func(queued segment) bool {
		if queued.request == request {
			itemCount += queued.to - queued.from
			p.addQueuedBytes(request.flow, -len(queued.getBytes()))
		}
		return queued.request == request
	})
	return itemCount
}

// withdrawStaleRequests withdraws the requests at the front of the queue whose stamp could become too wide.
func (p *Publisher) withdrawStaleRequests(now evidence.Interval) {
	oldestAccepted := now.Earliest.Add(-p.config.Roster.Limits.MaxStampWidth / 2)
	for len(p.queue) > 0 && p.queue[0].request.accepted < oldestAccepted {
		p.withdrawLocked(p.queue[0].request)
	}
}

// peekSegments is selectSegments after the removal of what has expired or is stale.
func (p *Publisher) peekSegments(window broadcast.Window) []segment {
	now, hasTime := p.config.Member.GetInterval()
	if !hasTime {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dropExpired(now.Latest.Add(window.LeadTime))
	p.withdrawStaleRequests(now)
	return p.selectSegments(window)
}
