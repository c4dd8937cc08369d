package linkorder

import (
	"maps"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// randomReplyCount replies of random peers are all faulty with a probability below one in 40 million.
const randomReplyCount = 16

// stall is the state in which the first link of the order lacks a certificate, and more links of other senders belong before
// the end of its run than a Queue holds. A faulty supplier can omit any certificate, so the run is fetched again.
// Once an honest peer lacks the certificate too, the run counts as delivered at once, at its last stamp.
type stall struct {
	// link is nil if there is no stall.
	link *evidence.Link
	// suppliedHeights maps a supplier to the last height of its copy of link's chain.
	suppliedHeights map[int]uint64
}

// RecordReply takes the certificates that end a stall from the verified links of supplier.
// Any supplierCount suppliers include an honest one.
func (q *Queue) RecordReply(supplied []evidence.Delivery, supplier, supplierCount int) {
	if q.stall.link == nil {
		return
	}
	first := q.stall.link.Ready
	held, copyCount := &q.chains[first.Sender], 0
	for _, link := range supplied {
		if copyCount == len(held.links) || link.Ready.Digest != held.links[copyCount].Ready.Digest {
			continue
		}
		if own := &held.links[copyCount]; own.Certificate == nil {
			q.countLink(*own, -1)
			own.Certificate = link.Certificate
			q.countLink(*own, 1)
		}
		copyCount++
	}
	if copyCount == 0 {
		return
	}
	if q.stall.suppliedHeights == nil {
		q.stall.suppliedHeights = map[int]uint64{}
	}
	if q.stall.suppliedHeights[supplier] = held.links[copyCount-1].Ready.Height; len(q.stall.suppliedHeights) >= supplierCount {
		held.joinedHeight = slices.Min(slices.Collect(maps.Values(q.stall.suppliedHeights)))
	}
}

// RecordRandomReply is RecordReply for a caller that asks a random peer each time. One peer that has the links suffices.
func (q *Queue) RecordRandomReply(supplied []evidence.Delivery) {
	q.RecordReply(supplied, len(q.stall.suppliedHeights), randomReplyCount)
}
