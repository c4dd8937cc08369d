package pool

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// maxEchoCount bounds the echo certificates that are kept for one candidate.
// Those of relays that its sender is not known to use take only the first maxUnsolicitedEchoCount
// slots. It may well have used them: around a change of relay, members disagree on who relays.
const maxEchoCount, maxUnsolicitedEchoCount = 5, 3

// Candidate is a validly signed, uncertified entry, whether or not this member accepted it.
type Candidate struct {
	Entry evidence.Entry
	// IsRelayed is true once Entry was in a block of this member.
	IsRelayed bool

	receivedAt time.Duration
	// certificates certify Entry, oldest first: echo certificates, or one certificate of a ready entry.
	// Some may be evicted, so readers call getCertificates.
	certificates []*cachedCertificate
	// echo is the certificate that a ready entry names, if it came in a link. No other certificate displaces it.
	echo *cachedCertificate
	// stamp is that of a ready entry's link, once the link is known to be valid. Digests fix all parts of the link.
	stamp *evidence.Stamp
}

// getCertificates returns c.certificates after removing the evicted ones.
func (c *Candidate) getCertificates() []*cachedCertificate {
	c.certificates = slices.DeleteFunc(c.certificates, (*cachedCertificate).isEvicted)
	return c.certificates
}

// GetCertificate returns the ready or confirmation certificate of a ready entry, or nil.
func (c *Candidate) GetCertificate() *evidence.Certificate {
	if held := c.getCertificates(); len(held) > 0 {
		return held[0].certificate
	}
	return nil
}

func (c *Candidate) findCertificate(digest evidence.Digest) *evidence.Certificate {
	for _, cached := range c.getCertificates() {
		if cached.certificate.Digest == digest {
			return cached.certificate
		}
	}
	return nil
}

// AddCertificate attaches a verified certificate that certifies pooled.Entry, if there is a slot for it.
func (p *Pool) AddCertificate(pooled *Candidate, certificate *evidence.Certificate, class Class) {
	held := pooled.getCertificates()
	_, isReady := pooled.Entry.(*evidence.Ready)
	// Anyone can relay a copied entry.
	isSolicited := class == RelayClass || certificate.Relay == pooled.Entry.GetHeader().Sender
	if !isReady && !isSolicited && len(held) >= maxUnsolicitedEchoCount {
		return
	}
	added := p.certificates.acquireReference(certificate, class)
	if held = pooled.getCertificates(); slices.Contains(held, added) {
		p.certificates.releaseReference(added)
		return
	}
	if len(held) == maxEchoCount || isReady && len(held) == 1 {
		// A relay that issues many certificates displaces its own.
		hasSameRelay := func(kept *cachedCertificate) bool { return kept.certificate.Relay == certificate.Relay }
		index := max(0, slices.IndexFunc(held, hasSameRelay))
		p.certificates.releaseReference(held[index])
		pooled.certificates = slices.Delete(held, index, index+1)
	}
	pooled.certificates = append(pooled.certificates, added)
}
