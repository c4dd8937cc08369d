package checkpoint

import "github.com/hillcrest-clearing/quorate/evidence"

// witness decides which statements this member signs. It is indexed by collector.
type witness []witnessSlot

type witnessSlot struct {
	// request is the collector's latest statement, until it is signed or can no longer be.
	request *evidence.CheckpointStatement
	// certified are this member's certified heads at an instant not before readAt. They stay fixed while
	// the collector raises its lengths, or a group under load would always be ahead of them.
	certified []evidence.ChainLength
	readAt    evidence.Time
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
		if slot.certified == nil || slot.readAt < request.Earliest {
			slot.certified, slot.readAt = view.Certified, view.Time.Earliest
		}
		switch {
		case view.Time.Latest > request.Latest || !coversLengths(request.Lengths, slot.certified):
			slot.request = nil
		case slot.readAt >= request.Earliest && view.hasDelivered(request):
			slot.request = nil
			sign(collector, request)
		default:
			hasPending = true
		}
	}
	return hasPending
}
