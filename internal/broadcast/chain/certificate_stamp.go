package chain

import "github.com/hillcrest-clearing/quorate/evidence"

// ComputeCertificateStamp returns that of the ready or confirmation certificate of link, or false if it has neither.
func ComputeCertificateStamp(roster *evidence.Roster, link evidence.Delivery) (evidence.Stamp, bool) {
	if link.Certificate == nil {
		return evidence.Stamp{}, false
	}
	digest := link.Ready.Digest
	if roster.IsConfirmed(link) {
		digest = roster.ComputeConfirmationDigest(digest)
	}
	stamp, err := roster.ComputeStamp(link.Certificate, digest)
	return stamp, err == nil
}
