package store

import (
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/offload"
)

// headTracker follows the heads through deliveries that are not appended yet.
type headTracker struct {
	base []evidence.Head
	// last is indexed by sender. Its link is nil until the sender's head moves.
	last []evidence.Delivery
	// allowsHoles lets a chain continue at any greater height after a link with a certificate, and end without one.
	allowsHoles bool
}

func newHeadTracker(heads []evidence.Head) headTracker {
	return headTracker{base: heads, last: make([]evidence.Delivery, len(heads))}
}

// advanceHead moves the sender's head to delivery, if that is its successor and is complete.
func (t headTracker) advanceHead(delivery evidence.Delivery) bool {
	link, sender := delivery.Link, delivery.Ready.Sender
	head, allowsHole := t.base[sender], t.allowsHoles
	if last := t.last[sender]; last.Link != nil {
		head, allowsHole = last.GetHead(), allowsHole && last.Certificate != nil
	}
	if isAboveHole := allowsHole && link.Ready.Height-1 > head.Height; !isAboveHole && !link.Extends(head) || lacksPayload(link) {
		return false
	}
	t.last[sender] = delivery
	return true
}

func lacksPayload(link *evidence.Link) bool {
	batch := link.GetBatch()
	return batch != nil && batch.Payload == nil
}

// selectSuccessors removes, in place, the deliveries that advance no head.
func (t headTracker) selectSuccessors(deliveries []evidence.Delivery) []evidence.Delivery {
	return slices.DeleteFunc(deliveries, func(delivery evidence.Delivery) bool { return !t.advanceHead(delivery) })
}

// checkWrites verifies the invariant of Write.Deliveries.
func (a *archive) checkWrites(t headTracker, writes []Write) error {
	parentBase := a.getParentBase()
	for _, write := range writes {
		for _, delivery := range write.Deliveries {
			if !t.advanceHead(delivery) {
				return fmt.Errorf("link at height %d of sender %d does not extend the head, or lacks its payload",
					delivery.Ready.Height, delivery.Ready.Sender)
			} else if err := a.checkEvidence(delivery); err != nil {
				return err
			}
		}
		for _, delivery := range write.Deliveries {
			if last := t.last[delivery.Ready.Sender]; !t.allowsHoles && !parentBase.canEndChain(last) {
				return fmt.Errorf("link at height %d of sender %d has no ready certificate and no descendant with one",
					last.Ready.Height, last.Ready.Sender)
			}
		}
	}
	return nil
}

// checkEvidence refuses a certificate that does not prove the delivery of its link, such as the echo certificate of a lock.
func (a *archive) checkEvidence(delivery evidence.Delivery) error {
	// Each certificate of a three-phase lock is a ready certificate.
	isReadyStub := !a.roster.IsTwoPhase() && offload.IsStubCertificate(delivery.Certificate)
	if delivery.Certificate != nil && !isReadyStub && !a.roster.IsCertified(delivery) {
		return fmt.Errorf("certificate %s does not prove the delivery of the link at height %d of sender %d",
			delivery.Certificate.Digest, delivery.Ready.Height, delivery.Ready.Sender)
	}
	return nil
}

// canEndChain reports whether link needs no descendant in its own store. The last link below b needs no certificate:
// FetchOlderLinks accepts it only if the delivered link above b extends it, and every proof continues there.
func (b *base) canEndChain(link evidence.Delivery) bool {
	return link.Certificate != nil || link.Ready.Height == b.getLength(link.Ready.Sender).Height
}

// dropUncertified returns deliveries without the links above their sender's last
// ready certificate. It does not modify deliveries.
func dropUncertified(deliveries []evidence.Delivery) []evidence.Delivery {
	return new(base).dropUnproven(deliveries)
}

// dropUnproven is dropUncertified that keeps each sender's links up to the last one for which canEndChain holds.
func (b *base) dropUnproven(deliveries []evidence.Delivery) []evidence.Delivery {
	if !slices.ContainsFunc(deliveries, func(delivery evidence.Delivery) bool { return delivery.Certificate == nil }) {
		return deliveries
	}
	provenHeights := map[int]uint64{}
	for _, delivery := range deliveries {
		if b.canEndChain(delivery) {
			provenHeights[delivery.Ready.Sender] = delivery.Ready.Height
		}
	}
	return slices.DeleteFunc(slices.Clone(deliveries), func(delivery evidence.Delivery) bool {
		return delivery.Ready.Height > provenHeights[delivery.Ready.Sender]
	})
}
