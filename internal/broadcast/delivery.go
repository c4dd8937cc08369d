package broadcast

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// handleRelayedCertificate takes a certificate, which may be nil, only from its own relay.
// Any member can derive other certificates from one that it sees, by replacing its own vote.
func (e *Engine) handleRelayedCertificate(from int, certificate *evidence.Certificate) {
	if certificate == nil || certificate.Relay != from {
		return
	}
	if e.sender.isEchoAwaited && from == e.getOwnRelay() && !e.isDistant() {
		// This node's ready entry is about to cause the next block.
		e.postponeWrite()
	}
	e.handleCertificate(certificate)
	e.considerSideRelay(from)
	if from == e.terms.relay {
		if len(e.recentCertificates) == maxBlocksInFlight {
			e.recentCertificates = e.recentCertificates[1:]
		}
		e.recentCertificates = append(e.recentCertificates, certificate)
	}
}

// replayCertificates handles again the certificates of block that overtook it, since they take fewer hops.
func (e *Engine) replayCertificates(block *wire.Block) {
	for _, certificate := range e.recentCertificates {
		if certificate.BlockDigest == block.Digest {
			e.handleCertificate(certificate)
		}
	}
}

// handleCertificate attaches a verified certificate to the candidates that it
// certifies, and delivers what that completes.
func (e *Engine) handleCertificate(certificate *evidence.Certificate) {
	var deliveries []evidence.Delivery
	var cached *cachedCertificate
	class := e.classifyRelay(certificate.Relay)
	for index, digest := range certificate.Entries {
		if ready := e.unconfirmed[digest]; ready != nil && e.roster.CertifiesIndex(certificate, index) {
			deliveries = e.confirmLink(e.streams[ready.Sender], ready.Digest, certificate, deliveries)
		}
		pooled := e.candidates[digest]
		if pooled == nil || !e.roster.CertifiesIndex(certificate, index) {
			continue
		}
		sender := pooled.entry.GetHeader().Sender
		_, isReady := pooled.entry.(*evidence.Ready)
		// Anyone can relay a copied entry. An honest sender names only an echo certificate of
		// a relay that it submits to, because the voters may not have the others.
		isKept := certificate.Relay == sender || class != otherClass ||
			len(pooled.getCertificates()) < maxUnsolicitedEchoCount
		if sender == e.self {
			isKept = e.isSolicited(certificate.Relay)
		}
		if !isKept && !isReady {
			continue
		}
		if cached == nil {
			cached = e.certificates.acquireReference(certificate, class)
		}
		e.addCertificate(pooled, cached)
		if sender == e.self {
			e.handleOwnCertificate(digest, certificate)
		}
		if isReady {
			deliveries = e.deliverCertified(e.streams[sender], deliveries)
		}
	}
	e.certificates.releaseReference(cached)
	if certificate.Relay == e.terms.relay {
		e.terms.activeAt = e.now.Counter
		e.terms.certificateCount++
	}
	e.pushDeliveries(deliveries)
	e.signReadyEntries()
	e.observeRelayProgress(certificate.Relay, false)
	e.observeSideCertificate(certificate)
}

// absorbLinks delivers the supplied links that are certified, and pools the others. It reports whether it
// delivered any. A node that catches up has full pools, so it searches each once, and not once for each link.
func (e *Engine) absorbLinks(supplied []evidence.Delivery) bool {
	var deliveries []evidence.Delivery
	var advanced []*stream
	for _, delivery := range supplied {
		stream := e.streams[delivery.Ready.Sender]
		if delivery.Ready.Height <= stream.head.Height && e.roster.IsConfirmed(delivery) {
			deliveries = e.confirmLink(stream, delivery.Ready.Digest, delivery.Certificate, deliveries)
		}
		if chain := e.absorbLink(stream, delivery); len(chain) > 0 {
			deliveries = e.certifyChain(stream, chain, delivery.Certificate, deliveries)
			if !slices.Contains(advanced, stream) {
				advanced = append(advanced, stream)
			}
		}
	}
	for _, stream := range advanced {
		e.removeObsoleteCandidates(stream)
		deliveries = e.deliverCertified(stream, deliveries)
	}
	e.pushDeliveries(deliveries)
	return len(deliveries)+len(advanced) > 0
}

// absorbLink returns the chain from stream's head that delivery certifies, or nil if it is not in memory.
func (e *Engine) absorbLink(stream *stream, delivery evidence.Delivery) []*evidence.Link {
	if delivery.Certificate != nil && delivery.Extends(stream.head) {
		e.detectEquivocation(stream, delivery.Subject)
		e.detectEquivocation(stream, delivery.Ready)
		return []*evidence.Link{delivery.Link}
	}
	ready := e.addLink(delivery.Link)
	if ready == nil || delivery.Certificate == nil {
		return nil
	}
	cached := e.certificates.acquireReference(delivery.Certificate, otherClass)
	e.addCertificate(ready, cached)
	e.certificates.releaseReference(cached)
	chain, _ := e.findChain(stream, delivery.Ready.Digest)
	if hasStrippedLink(chain) {
		e.offload.deferDelivery(stream.sender)
		return nil
	}
	return chain
}

// deliverCertified delivers every held chain of stream that ends with a certified ready
// entry, and appends its links to deliveries.
func (e *Engine) deliverCertified(stream *stream, deliveries []evidence.Delivery) []evidence.Delivery {
	for {
		chain, certificate := e.findCertifiedChain(stream)
		if chain == nil {
			return deliveries
		}
		if hasStrippedLink(chain) {
			e.offload.deferDelivery(stream.sender)
			return deliveries
		}
		deliveries = e.certifyChain(stream, chain, certificate, deliveries)
		e.removeObsoleteCandidates(stream)
	}
}

// findCertifiedChain returns the chain to stream's lowest certified ready entry that has one.
func (e *Engine) findCertifiedChain(stream *stream) (chain []*evidence.Link, certificate *evidence.Certificate) {
	if !stream.hasSuccessor() {
		// Otherwise each certified entry above a gap would cause a walk down to that gap.
		return nil, nil
	}
	maxHeight := stream.head.Height + maxChainLength
	for _, pooled := range stream.pool {
		ready, isReady := pooled.entry.(*evidence.Ready)
		if !isReady || len(pooled.getCertificates()) == 0 || ready.Height > maxHeight {
			continue
		}
		if found, isHeld := e.findChain(stream, ready.Digest); isHeld {
			chain = found
			certificate = pooled.getCertificates()[0].certificate
			maxHeight = ready.Height - 1
		}
	}
	return chain, certificate
}

// hasSuccessor reports whether s holds a ready entry at the height after its head.
func (s *stream) hasSuccessor() bool {
	return len(s.readyLocks) > 0 || slices.ContainsFunc(s.pool, func(pooled *candidate) bool {
		ready, isReady := pooled.entry.(*evidence.Ready)
		return isReady && ready.Height == s.head.Height+1
	})
}

// wrapLinks returns links as deliveries without ready certificates.
func wrapLinks(links []*evidence.Link) []evidence.Delivery {
	deliveries := make([]evidence.Delivery, len(links))
	for index, link := range links {
		deliveries[index].Link = link
	}
	return deliveries
}
