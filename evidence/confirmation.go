package evidence

import "crypto/sha256"

// ComputeConfirmationDigest returns SHA-256(prefix | ready entry's digest [32]). A block lists it among its
// entries. A vote that accepts it states that the voter's disk holds that link and its chain, with a ready certificate
// or, in a two-phase epoch, as a lock against which it has echoed no conflicting link.
func (r *Roster) ComputeConfirmationDigest(readyDigest Digest) Digest {
	return sha256.Sum256(AppendDigest(r.AppendPrefix(make([]byte, 0, 80), TagConfirmation), readyDigest))
}

// IsConfirmed reports whether delivery has a confirmation certificate, and not only a ready certificate or none.
func (r *Roster) IsConfirmed(delivery Delivery) bool {
	return delivery.Certificate != nil &&
		r.Certifies(delivery.Certificate, r.ComputeConfirmationDigest(delivery.Ready.Digest))
}

// IsCertified reports whether delivery has a certificate that no conflicting link can have:
// a confirmation certificate or, in a three-phase epoch, a ready certificate.
func (r *Roster) IsCertified(delivery Delivery) bool {
	return !r.IsTwoPhase() && delivery.Certificate != nil && r.Certifies(delivery.Certificate, delivery.Ready.Digest) ||
		r.IsConfirmed(delivery)
}
