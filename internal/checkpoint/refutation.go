package checkpoint

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// IsConfirmedBefore reports whether delivery, a link of roster's epoch, proves that a quorum had confirmed it before instant.
// That quorum shares an honest member with the signers of a checkpoint, so one whose Earliest is instant must cover the link.
func IsConfirmedBefore(roster *evidence.Roster, delivery evidence.Delivery, instant evidence.Time) bool {
	if !roster.IsConfirmed(delivery) {
		return false
	}
	certificate, digest := delivery.Certificate, roster.ComputeConfirmationDigest(delivery.Ready.Digest)
	entryIndex, earlierCount := slices.Index(certificate.Entries, digest), 0
	for _, vote := range certificate.Votes {
		if vote.Accepts(entryIndex) && vote.Interval.Latest < instant {
			earlierCount++
		}
	}
	// A faulty voter can state any Latest, but no honest one votes on an expired block.
	return earlierCount >= roster.GetQuorumSize() || certificate.Expiry <= instant
}
