package evidence

// computeRelease returns the stamp of delivery's confirmation certificate, or nil if it has none. A ready
// certificate gives no release time, because a faulty sender that relays its own block can withhold it.
func (r *Roster) computeRelease(delivery Delivery) *Interval {
	if delivery.Certificate == nil {
		return nil
	}
	stamp, err := r.ComputeStamp(delivery.Certificate, r.ComputeConfirmationDigest(delivery.Ready.Digest))
	if err != nil {
		return nil
	}
	return new(Interval(stamp))
}

// CutoffVerdict states whether evidence proves that a bulletin meets a cutoff. Only CutoffBefore does.
type CutoffVerdict string

// The first three verdicts have latest <= cutoff.
const (
	// CutoffBefore has a release time of at most max(cutoff, latest + BlockLifetime).
	CutoffBefore CutoffVerdict = "before"
	// CutoffLateRelease has a greater release time.
	CutoffLateRelease CutoffVerdict = "late_release"
	// CutoffUnprovenRelease has no release time.
	CutoffUnprovenRelease CutoffVerdict = "unproven_release"
	// CutoffStraddles has earliest <= cutoff < latest.
	CutoffStraddles CutoffVerdict = "straddles"
	// CutoffAfter has cutoff < earliest.
	CutoffAfter CutoffVerdict = "after"
)

// CompareWithCutoff returns the verdict on a bulletin with interval and release, which is as in VerifiedProof.
func (r *Roster) CompareWithCutoff(interval Interval, release *Interval, cutoff Time) CutoffVerdict {
	switch {
	case cutoff < interval.Earliest:
		return CutoffAfter
	case cutoff < interval.Latest:
		return CutoffStraddles
	case release == nil:
		return CutoffUnprovenRelease
	case release.Latest <= cutoff || (Interval{Earliest: interval.Latest, Latest: release.Latest}).GetWidth() <= r.Limits.BlockLifetime:
		return CutoffBefore
	}
	return CutoffLateRelease
}
