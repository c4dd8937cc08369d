package sim

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
)

// orderBounds has the times up to which a process must respect the deliveries of the others: the last instant at
// which it was not current, or one maximal lag ago if that is later.
type orderBounds struct {
	// next holds for the next write, and current for the one in progress.
	next, current evidence.Time
}

func (p *process) advanceOrderBound() {
	bound := p.getTrueTime()
	if p.readCounter() < p.engine.GetCurrentUntil() {
		maxLag := broadcast.ComputeMaxLag(p.roster)
		bound = bound.Add(-maxLag - maxLag/100) // The counter may be slow.
	}
	p.orderBounds.next = max(p.orderBounds.next, bound)
}

// checkOrder requires that each batch of deliveries follows every link that n-q+1 honest members had stored
// before both the batch was signed and the order bound of writer.
func (c *checker) checkOrder(writer *host, deliveries []evidence.Delivery) {
	if len(deliveries) == 0 {
		return
	}
	heads := slices.Clone(writer.disk.heads)
	for _, delivery := range deliveries {
		if heads[delivery.Ready.Sender] = delivery.GetHead(); delivery.GetBatch() == nil {
			continue
		}
		// A stamp can be ahead of the true time by the width of trusted time.
		signedAt := c.recordBatch(delivery.GetBatch()).signedAt.Add(-c.roster.Limits.MaxReadingWidth)
		for sender, head := range heads {
			if c.wasWidelyDelivered(sender, head.Height+1, min(signedAt, writer.process.orderBounds.current)) {
				c.failf("order across senders", "%s delivers %s before link %d of sender %d, which the group had delivered earlier",
					writer, describeEntry(delivery.Subject), head.Height+1, sender)
			}
		}
	}
}

// wasWidelyDelivered reports whether the disks of n-q+1 honest members have had sender's link at height since before.
func (c *checker) wasWidelyDelivered(sender int, height uint64, before evidence.Time) bool {
	isEarlier := func(times []evidence.Time) bool { return height <= uint64(len(times)) && times[height-1] < before }
	if !isEarlier(c.deliveredAt[sender]) {
		return false
	}
	holderCount := 0
	for _, holder := range c.hosts {
		if holder.isHonest() && isEarlier(holder.disk.storedAt[sender]) {
			holderCount++
		}
	}
	return holderCount > c.roster.GetMemberCount()-c.roster.GetQuorumSize()
}
