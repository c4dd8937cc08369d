package checkpoint

import (
	"cmp"
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/attestation"
)

// witness decides which statements this member signs. It is indexed by collector.
type witness []witnessSlot

type witnessSlot struct {
	// request is the collector's latest statement, until it is signed or can no longer be.
	request *evidence.CheckpointStatement
	// minHeights is nil, or has by sender the least result of ListLockedHeights(lockedBy) since that time. Each result covers the
	// confirmed links for which this member had voted by then. A later one can lack an outranked lock, and has later deliveries.
	minHeights []uint64
	lockedBy   evidence.Time
	// nonce is nil unless request is for an attestation. minHeights then covers all locks at its first reading, which follows the nonce.
	nonce *attestation.Nonce
	// nonceSeenBy is 0, or a time after that reading. The further ones omit later locks, which may have replaced those of the first.
	nonceSeenBy evidence.Time
}

// coversLocks reports whether the slot's request, whose Earliest has passed, covers this member's locks of that time.
func (s *witnessSlot) coversLocks(view *View) bool {
	if s.lockedBy != s.request.Earliest {
		s.minHeights, s.lockedBy = nil, s.request.Earliest
	}
	isCovered := func() bool {
		return slices.EqualFunc(s.request.Lengths, s.minHeights, func(length evidence.ChainLength, height uint64) bool {
			return length.Height >= height
		})
	}
	if isCovered() {
		return true
	}
	lockedBy := s.lockedBy
	if s.nonce != nil {
		if s.nonceSeenBy == 0 && s.minHeights != nil {
			s.nonceSeenBy = view.Time.Latest
		}
		lockedBy = cmp.Or(s.nonceSeenBy, math.MaxInt64)
	}
	heights := view.ListLockedHeights(lockedBy)
	for sender := range min(len(heights), len(s.minHeights)) {
		heights[sender] = min(heights[sender], s.minHeights[sender])
	}
	s.minHeights = heights
	return isCovered()
}

// coversLengths reports whether no chain of inner is longer than that of outer.
func coversLengths(outer, inner []evidence.ChainLength) bool {
	for sender, length := range inner {
		if length.Height > outer[sender].Height || length.LastSequence > outer[sender].LastSequence {
			return false
		}
	}
	return true
}

// hasDelivered reports whether each head of statement is a delivered one.
func (v *View) hasDelivered(statement *evidence.CheckpointStatement) bool {
	for sender, length := range statement.Lengths {
		isCurrent := length == v.Delivered[sender] && statement.Digests[sender] == v.Digests[sender]
		if !isCurrent && !v.PastHeads.Contains(sender, statement.GetHead(sender)) {
			return false
		}
	}
	return true
}

// decideRequests calls sign with each request that view shows to be true, and reports whether any still waits.
func (w witness) decideRequests(view *View, sign func(collector int, statement *evidence.CheckpointStatement)) (hasPending bool) {
	for collector := range w {
		slot := &w[collector]
		request := slot.request
		if request == nil {
			continue
		}
		switch hasStarted := view.Time.Earliest >= request.Earliest; {
		case view.Time.Latest > request.Latest || hasStarted && !slot.coversLocks(view):
			slot.request = nil
		case hasStarted && (!view.MayBeStale || slot.nonce != nil) && view.hasDelivered(request):
			slot.request = nil
			sign(collector, request)
		default:
			hasPending = true
		}
	}
	return hasPending
}
