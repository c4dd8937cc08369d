package broadcast

import (
	"cmp"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/durable"
)

// maxEchoCount bounds the echo certificates that are kept for one candidate.
// Those of relays that an honest sender is not known to use take only the first maxUnsolicitedEchoCount
// slots. It may well have used them: around a change of relay, nodes disagree on who relays.
const maxEchoCount, maxUnsolicitedEchoCount = 5, 3

// candidate is a validly signed, undelivered entry, whether or not this node accepted it.
// The pool of candidates is a cache: what it loses can be supplied again.
type candidate struct {
	entry      evidence.Entry
	receivedAt time.Duration
	// certificates certify entry, oldest first: echo certificates, or one ready certificate.
	// Some may be evicted, so readers call getCertificates.
	certificates []*cachedCertificate
	// echo is the certificate that a ready entry names, if it came in a link. No other certificate displaces it.
	echo *cachedCertificate
	// stamp is that of a ready entry's link, once the link is known to be valid. Digests fix all parts of the link.
	stamp *evidence.Stamp
	// isRelayed is true once entry was in a block of this node.
	isRelayed bool
	// isRequeued is true once this node has queued entry again, after a block with it expired.
	isRequeued bool
	// isLinkDue is true for a ready entry whose link goes into this node's block with it.
	isLinkDue bool
}

// addCandidate returns the candidate for entry, or nil if entry is obsolete. A batch has its payload.
// A known entry becomes the newest candidate, so the parts of one chain never evict each other.
func (e *Engine) addCandidate(entry evidence.Entry) *candidate {
	header := entry.GetHeader()
	stream := e.streams[header.Sender]
	if existing := e.candidates[header.Digest]; existing != nil {
		index := slices.Index(stream.pool, existing)
		stream.pool = append(slices.Delete(stream.pool, index, index+1), existing)
		existing.receivedAt = e.now.Counter
		return existing
	}
	e.detectEquivocation(stream, entry)
	if stream.isObsolete(entry) {
		return nil
	}
	added := &candidate{entry: entry, receivedAt: e.now.Counter}
	e.candidates[header.Digest] = added
	stream.pool = append(stream.pool, added)
	e.addPoolBytes(stream, getPayloadSize(entry))
	e.trimPools(stream)
	return added
}

func (e *Engine) unindexCandidate(stream *stream, removed *candidate) {
	delete(e.candidates, removed.entry.GetHeader().Digest)
	e.addPoolBytes(stream, -getPayloadSize(removed.entry))
	e.certificates.releaseReference(removed.echo)
	for _, cached := range removed.certificates {
		e.certificates.releaseReference(cached)
	}
}

func (e *Engine) removeObsoleteCandidates(stream *stream) {
	stream.pool = slices.DeleteFunc(stream.pool, func(pooled *candidate) bool {
		isObsolete := stream.isObsolete(pooled.entry)
		if isObsolete {
			e.unindexCandidate(stream, pooled)
		}
		return isObsolete
	})
}

// getCertificates returns c.certificates after removing the evicted ones.
func (c *candidate) getCertificates() []*cachedCertificate {
	c.certificates = slices.DeleteFunc(c.certificates, (*cachedCertificate).isEvicted)
	return c.certificates
}

// addCertificate attaches a certificate that certifies pooled.entry.
func (e *Engine) addCertificate(pooled *candidate, added *cachedCertificate) {
	held := pooled.getCertificates()
	if added.isEvicted() || slices.Contains(held, added) {
		return
	}
	added.referenceCount++
	if _, isReady := pooled.entry.(*evidence.Ready); len(held) == maxEchoCount || isReady && len(held) == 1 {
		// A relay that issues many certificates displaces its own.
		hasSameRelay := func(kept *cachedCertificate) bool { return kept.certificate.Relay == added.certificate.Relay }
		index := max(0, slices.IndexFunc(held, hasSameRelay))
		e.certificates.releaseReference(held[index])
		pooled.certificates = slices.Delete(held, index, index+1)
	}
	pooled.certificates = append(pooled.certificates, added)
}

func (c *candidate) findCertificate(digest evidence.Digest) *evidence.Certificate {
	for _, cached := range c.getCertificates() {
		if cached.certificate.Digest == digest {
			return cached.certificate
		}
	}
	return nil
}

// addLink pools the parts of link. It returns the candidate of the ready entry, or nil if that is obsolete.
func (e *Engine) addLink(link *evidence.Link) *candidate {
	e.addCandidate(link.Subject)
	ready := e.addCandidate(link.Ready)
	if ready != nil {
		previous := ready.echo
		ready.echo = e.certificates.acquireReference(link.Echo, otherClass)
		e.certificates.releaseReference(previous)
	}
	return ready
}

// resolveLink returns the link of stream's ready entry with digest, or nil if a part is missing or invalid.
// The link is stripped if it is an offloaded lock and the pool lacks a part of it.
func (e *Engine) resolveLink(stream *stream, digest evidence.Digest) *evidence.Link {
	lock := findLink(stream.readyLocks, digest)
	if lock != nil && !durable.IsStripped(lock) {
		return lock
	}
	return cmp.Or(e.assembleLink(stream, digest), lock)
}

// assembleLink is resolveLink for the pool alone.
func (e *Engine) assembleLink(stream *stream, digest evidence.Digest) *evidence.Link {
	pooled := e.candidates[digest]
	if pooled == nil {
		return nil
	}
	ready, isReady := pooled.entry.(*evidence.Ready)
	if !isReady || ready.Sender != stream.sender || ready.Height > stream.head.Height+maxChainLength {
		return nil
	}
	subject := e.candidates[ready.Subject]
	if subject == nil {
		return nil
	}
	echo := subject.findCertificate(ready.Certificate)
	if echo == nil && pooled.echo != nil {
		echo = pooled.echo.certificate
	}
	if echo == nil {
		return nil
	}
	if pooled.stamp == nil {
		link, err := e.roster.NewLink(ready, subject.entry, echo)
		if err != nil {
			return nil
		}
		pooled.stamp = new(link.Stamp)
	}
	return &evidence.Link{Ready: ready, Subject: subject.entry, Echo: echo, Stamp: *pooled.stamp}
}

// findChain returns the links from the head to the ready entry with digest, which may be
// the head's. It returns false unless all are held, form a valid chain and fit the window.
func (e *Engine) findChain(stream *stream, digest evidence.Digest) (chain []*evidence.Link, isHeld bool) {
	for digest != stream.head.Digest {
		link := e.resolveLink(stream, digest)
		if link == nil || len(chain) == maxChainLength {
			return nil, false
		}
		chain, digest = append(chain, link), link.Ready.Predecessor
	}
	slices.Reverse(chain)
	head := stream.head
	for _, link := range chain {
		if !link.Extends(head) {
			return nil, false
		}
		head = link.GetHead()
	}
	if !e.fitsWindow(chain) {
		return nil, false
	}
	return chain, true
}

// fitsWindow reports whether a voter may hold chain above its head.
func (e *Engine) fitsWindow(chain []*evidence.Link) bool {
	isBatch := func(link *evidence.Link) bool { return link.GetBatch() != nil }
	return len(chain) <= maxChainLength && getChainSize(chain) <= e.roster.Limits.WindowBytes &&
		!slices.ContainsFunc(chain[min(len(chain), maxPendingBatchCount):], isBatch)
}
