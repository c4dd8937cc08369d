package pool

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Candidate is an uncertified entry that its sender signed, or the ready entry of one, whether or not this member accepted it.
type Candidate struct {
	Entry evidence.Entry
	// IsRelayed is true once Entry was in a block of this member, and IsReadyQueued once this member has queued its ready entry.
	IsRelayed, IsReadyQueued bool
	// HasQuorum is true once a quorum has accepted Entry in one block, even after its deadline.
	HasQuorum bool

	receivedAt time.Duration
	// certificate is nil, or a valid certificate of Entry. It may be evicted.
	certificate *cachedCertificate
	// stamp is that of the link, if certificate is an echo certificate.
	stamp evidence.Stamp
}

// GetCertificate returns the echo certificate of a subject, the ready or confirmation certificate of a ready entry, or nil.
func (c *Candidate) GetCertificate() *evidence.Certificate {
	if c.certificate == nil {
		return nil
	}
	return c.certificate.certificate
}

// AddCertificate attaches a verified certificate that certifies pooled.Entry, unless it misses
// a batch's stamp or pooled has one of a class with a higher priority.
func (p *Pool) AddCertificate(pooled *Candidate, certificate *evidence.Certificate, class Class) {
	pooled.HasQuorum = true
	previous := pooled.certificate
	if pooled.GetCertificate() != nil && previous.class < class {
		return
	}
	if evidence.IsSigned(pooled.Entry) {
		stamp, err := p.member.Roster.ComputeSubjectStamp(certificate, pooled.Entry)
		if err != nil {
			return
		}
		pooled.stamp = stamp
	}
	pooled.certificate = p.certificates.acquireReference(certificate, class)
	p.certificates.releaseReference(previous)
}
