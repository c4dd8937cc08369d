package chain

import "github.com/hillcrest-clearing/quorate/evidence"

// ComputeCertificateStamp returns the release interval of link, or the stamp of its
// ready certificate in a three-phase epoch. It returns false if link has neither.
func ComputeCertificateStamp(roster *evidence.Roster, link evidence.Delivery) (evidence.Stamp, bool) {
	if release := roster.ComputeRelease(link); release != nil {
		return evidence.Stamp(*release), true
	}
	if !roster.IsCertified(link) {
		return evidence.Stamp{}, false
	}
	stamp, err := roster.ComputeStamp(link.Certificate, link.Ready.Digest)
	return stamp, err == nil
}
