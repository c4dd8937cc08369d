package broadcast

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// A reply whose transfer takes less than fastTransferFactor times timing.minTimeout doubles
	// the size, and one above slowTransferFactor halves it. Up to 64 members that is 0.3 s and 1 s.
	fastTransferFactor, slowTransferFactor = 5, 16
	// fullSizeFetchCount fetches in a row can lack a reply before the size falls. Silent peers explain that many.
	fullSizeFetchCount = 2
)

// replySize fits the replies to fetches to this node's downlink. A late reply does not tell a silent peer from
// a slow downlink, so the node soon asks another peer. On a slow downlink, replies of the full size would then
// come from all peers at once, hold the same links, and delay the time rounds on every connection.
type replySize struct {
	// shift is the SizeShift of the next Fetch.
	shift uint8
	// unansweredCount is the number of fetches since the last reply.
	unansweredCount int
	// minReplyTime estimates the part of a reply's time that a smaller size cannot save, such as the
	// peers' syncs. It restarts after unanswered fetches, and at each reply of the smallest size.
	minReplyTime time.Duration
}

func (r *replySize) halveSize() { r.shift = min(r.shift+1, wire.MaxSizeShift) }

func (r *replySize) recordFetch() {
	if r.unansweredCount++; r.unansweredCount > fullSizeFetchCount {
		r.halveSize()
		r.minReplyTime = never
	}
}

// adaptReplySize follows a reply that took replyTime. Only one that delivered a link changes
// the size, so a faulty peer's late reply counts only if no other peer has supplied that link.
func (e *Engine) adaptReplySize(replyTime time.Duration, hasDelivered bool) {
	size := &e.catchUp.replySize
	if size.unansweredCount = 0; !hasDelivered {
		return
	}
	if size.shift == wire.MaxSizeShift || replyTime < size.minReplyTime {
		size.minReplyTime = replyTime
	}
	switch transferTime := replyTime - max(size.minReplyTime, e.getExpectedLatency()); {
	case transferTime > slowTransferFactor*e.timing.minTimeout:
		size.halveSize()
	case transferTime < fastTransferFactor*e.timing.minTimeout && size.shift > 0:
		size.shift--
	}
}
