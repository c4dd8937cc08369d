package broadcast

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// A ready certificate may have a single holder, so it only certifies a link. The link is delivered once a quorum
// confirms that it holds it: explicitly in one block, or by its ready votes on a link more than one window above.

// certifyLink advances the head to link, which extends it.
func (e *Engine) certifyLink(stream *stream, link evidence.Delivery) {
	if len(stream.certified) == 0 {
		stream.certifiedAt = e.now.Counter
	}
	stream.advanceHead(link.Link)
	stream.progressAt = e.now.Counter
	stream.certified = append(stream.certified, link)
	e.unconfirmed[e.roster.ComputeConfirmationDigest(link.Ready.Digest)] = link.Ready
	if stream.sender == e.self {
		e.handleOwnCertification(link.Link)
	}
}

// certifyChain certifies chain with the ready or confirmation certificate of its last link.
// It appends the links that it delivers to deliveries.
func (e *Engine) certifyChain(
	stream *stream, chain []*evidence.Link, certificate *evidence.Certificate, deliveries []evidence.Delivery,
) []evidence.Delivery {
	links := wrapLinks(chain)
	links[len(links)-1].Certificate = certificate
	for _, link := range links {
		e.certifyLink(stream, link)
	}
	if e.roster.IsConfirmed(links[len(links)-1]) {
		return e.confirmLink(stream, getTip(chain).Digest, certificate, deliveries)
	}
	for _, link := range links {
		write := e.editWrite(getPayloadSize(link.Subject), link.Echo, link.Certificate)
		write.Certified = append(write.Certified, link)
	}
	if certificate.Relay == e.self || e.terms.relay == e.self {
		e.enqueueConfirmation(stream.sender)
	}
	// A voter accepts a ready entry only within one window of its own certified head.
	count := 0
	for index := 0; !e.fitsWindow(unwrapLinks(stream.certified[index:])); index++ {
		if stream.certified[index].Certificate != nil {
			count = index + 1
		}
	}
	return e.deliverLinks(stream, count, deliveries)
}

// confirmLink applies the confirmation certificate of the ready entry with digest, if that link is certified here.
func (e *Engine) confirmLink(
	stream *stream, digest evidence.Digest, certificate *evidence.Certificate, deliveries []evidence.Delivery,
) []evidence.Delivery {
	index := stream.findCertified(digest)
	if index < 0 {
		return deliveries
	}
	// A peer that catches up holds only one window of links without a certificate.
	if e.fitsWindow(unwrapLinks(stream.certified[:index+1])) {
		for ancestor := range index {
			stream.certified[ancestor].Certificate = nil
		}
	}
	stream.certified[index].Certificate = certificate
	return e.deliverLinks(stream, index+1, deliveries)
}

// deliverLinks delivers the first count certified links of stream, and appends them to deliveries.
func (e *Engine) deliverLinks(stream *stream, count int, deliveries []evidence.Delivery) []evidence.Delivery {
	for _, delivery := range stream.certified[:count] {
		delete(e.unconfirmed, e.roster.ComputeConfirmationDigest(delivery.Ready.Digest))
		write := e.editWrite(getPayloadSize(delivery.Subject), delivery.Echo, delivery.Certificate)
		write.Deliveries = append(write.Deliveries, delivery)
		e.catchUp.dueAnnouncementCount = announcementsPerDelivery
		stream.certifiedAt = e.now.Counter
		if batch := delivery.GetBatch(); batch != nil {
			e.sender.congestion.groupBytes += int64(batch.Size)
			e.counters.DeliveredBatches++
		}
		if stream.sender == e.self {
			e.handleOwnDelivery(delivery.Link)
		}
		deliveries = append(deliveries, delivery)
	}
	stream.certified = slices.Delete(stream.certified, 0, count)
	return deliveries
}

// findCertified returns the index in s.certified of the link whose ready entry has digest, or -1.
func (s *stream) findCertified(digest evidence.Digest) int {
	return slices.IndexFunc(s.certified, func(link evidence.Delivery) bool { return link.Ready.Digest == digest })
}

func (s *stream) getDeliveredHeight() uint64 { return s.head.Height - uint64(len(s.certified)) }

// acceptConfirmation depends on no promise and no lock.
func (e *Engine) acceptConfirmation(confirmation wire.Confirmation) bool {
	stream := e.streams[confirmation.Sender]
	return stream.head.Height > 0 && stream.head.Digest == confirmation.Ready || stream.findCertified(confirmation.Ready) >= 0
}

func (e *Engine) enqueueConfirmation(sender int) {
	if queue := &e.relay.queues[sender]; !queue.isConfirmationDue && len(e.streams[sender].certified) > 0 {
		queue.isConfirmationDue = true
		e.relay.queuedCount++
	}
}

// takeConfirmations returns at most maxCount of the queued confirmations.
func (e *Engine) takeConfirmations(maxCount int) (confirmations []wire.Confirmation) {
	for sender, stream := range e.streams {
		if queue := &e.relay.queues[sender]; queue.isConfirmationDue && len(confirmations) < maxCount {
			queue.isConfirmationDue = false
			e.relay.queuedCount--
			if len(stream.certified) > 0 {
				confirmations = append(confirmations, wire.Confirmation{Sender: sender, Ready: stream.head.Digest})
			}
		}
	}
	return confirmations
}

// spreadCertified sends every member the certified links of stream, and asks for their confirmation.
func (e *Engine) spreadCertified(stream *stream) {
	if len(stream.certified) > 0 {
		e.send(AllPeers, &wire.Supply{Purpose: wire.PurposePush, Deliveries: slices.Clone(stream.certified)})
		e.enqueueConfirmation(stream.sender)
	}
}

func unwrapLinks(deliveries []evidence.Delivery) []*evidence.Link {
	links := make([]*evidence.Link, len(deliveries))
	for index, delivery := range deliveries {
		links[index] = delivery.Link
	}
	return links
}
