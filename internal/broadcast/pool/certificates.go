package pool

import (
	"container/list"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Class is the way in which a certificate arrived. Each class has its own memory
// limit, so that the other members cannot evict the certificates of the group's relay.
type Class int

// The classes, in descending order of priority.
const (
	RelayClass Class = iota
	// OtherClass has the certificates of senders that relay for themselves, and those that came in links.
	OtherClass
	classCount
)

// cachedCertificate is shared by all candidates that hold one certificate.
type cachedCertificate struct {
	// certificate is nil after its eviction.
	certificate    *evidence.Certificate
	referenceCount int
	size           int
	class          Class
	element        *list.Element
}

func (c *cachedCertificate) isEvicted() bool { return c.certificate == nil }

// certificateCache holds each certificate of the candidates once.
type certificateCache struct {
	byDigest map[evidence.Digest]*cachedCertificate
	// queues lists each class in order of last arrival. classBytes[class] <= maxClassBytes[class].
	queues                    [classCount]list.List
	classBytes, maxClassBytes [classCount]int
}

// newCertificateCache lets OtherClass hold any chain, whose memory is less than 3/2 of the largest encoding.
func newCertificateCache(roster *evidence.Roster) certificateCache {
	otherBytes := max(16<<20, wire.ComputeMaxChainSize(roster)*3/2)
	return certificateCache{
		byDigest:      map[evidence.Digest]*cachedCertificate{},
		maxClassBytes: [...]int{RelayClass: 16 << 20, OtherClass: otherBytes},
	}
}

// acquireReference makes certificate the newest of class, unless a class of higher priority has it.
func (c *certificateCache) acquireReference(certificate *evidence.Certificate, class Class) *cachedCertificate {
	cached, queue := c.byDigest[certificate.Digest], &c.queues[class]
	switch {
	case cached == nil:
		cached = &cachedCertificate{certificate: certificate, size: certificate.EstimateMemory()}
		c.byDigest[certificate.Digest] = cached
		c.enqueueCertificate(cached, class)
	case class <= cached.class && cached.element != queue.Back():
		c.dequeueCertificate(cached)
		c.enqueueCertificate(cached, class)
	}
	cached.referenceCount++
	return cached
}

// releaseReference frees the certificate with its last reference. cached may be nil or evicted.
func (c *certificateCache) releaseReference(cached *cachedCertificate) {
	if cached == nil || cached.isEvicted() {
		return
	}
	if cached.referenceCount--; cached.referenceCount == 0 {
		c.evictCertificate(cached)
	}
}

func (c *certificateCache) enqueueCertificate(cached *cachedCertificate, class Class) {
	cached.class, cached.element = class, c.queues[class].PushBack(cached)
	c.classBytes[class] += cached.size
	for c.classBytes[class] > c.maxClassBytes[class] {
		c.evictCertificate(c.queues[class].Front().Value.(*cachedCertificate))
	}
}

func (c *certificateCache) dequeueCertificate(cached *cachedCertificate) {
	c.queues[cached.class].Remove(cached.element)
	c.classBytes[cached.class] -= cached.size
	cached.element = nil
}

func (c *certificateCache) evictCertificate(cached *cachedCertificate) {
	c.dequeueCertificate(cached)
	delete(c.byDigest, cached.certificate.Digest)
	cached.certificate = nil
}
