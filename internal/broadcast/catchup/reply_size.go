package catchup

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// A reply whose transfer takes less than fastTransferFactor times the minimal timeout doubles
	// the size, and one above slowTransferFactor halves it. Up to 64 members that is 0.3 s and 1 s.
	fastTransferFactor, slowTransferFactor = 5, 16
	// fullSizeFetchCount fetches in a row can lack a reply before the size falls. Silent peers explain that many.
	fullSizeFetchCount = 2
)

// ReplySize fits the replies to fetches to this member's downlink. A late reply does not tell a silent peer from
// a slow downlink, so the member soon asks another peer. On a slow downlink, replies of the full size would then
// come from all peers at once, hold the same links, and delay the time rounds on every connection.
type ReplySize struct {
	// shift is the SizeShift of the next Fetch.
	shift uint8
	// unansweredCount is the number of fetches since the last reply.
	unansweredCount int
	// minReplyTime estimates the part of a reply's time that a smaller size cannot save, such as the
	// peers' syncs. It restarts after unanswered fetches, and at each reply of the smallest size.
	minReplyTime time.Duration
}

// NewMinimalReplySize returns a ReplySize that starts at the smallest size. The zero value starts at the largest.
func NewMinimalReplySize() ReplySize { return ReplySize{shift: wire.MaxSizeShift} }

func (r *ReplySize) halveSize() { r.shift = min(r.shift+1, wire.MaxSizeShift) }

// RecordFetch precedes each Fetch.
func (r *ReplySize) RecordFetch() {
	if r.unansweredCount++; r.unansweredCount > fullSizeFetchCount {
		r.halveSize()
		r.minReplyTime = local.Never
	}
}

// LimitFetch returns a copy of fetch within the current size and the limit of links.
func (r *ReplySize) LimitFetch(fetch *wire.Fetch, links local.Links) *wire.Fetch {
	return links.LimitFetch(&wire.Fetch{Purpose: fetch.Purpose, SizeShift: max(fetch.SizeShift, r.shift), Heights: fetch.Heights})
}

// RecordReply follows a reply that took replyTime and advanced a chain. A faulty peer's
// late reply thus counts only if no other peer has supplied that link.
func (r *ReplySize) RecordReply(replyTime, usualTime, minTimeout time.Duration) {
	r.unansweredCount = 0
	if r.shift == wire.MaxSizeShift || replyTime < r.minReplyTime {
		r.minReplyTime = replyTime
	}
	switch transferTime := replyTime - max(r.minReplyTime, usualTime); {
	case transferTime > slowTransferFactor*minTimeout:
		r.halveSize()
	case transferTime < fastTransferFactor*minTimeout && r.shift > 0:
		r.shift--
	}
}
