package evidence

// ComputeRelease returns the release that delivery's confirmation certificate proves, or nil if it has none. From its Latest, the
// release time, the group delivers the link without its sender. Its Earliest bounds nothing.
//
// In a three-phase epoch it is the certificate's stamp: one honest member held a ready certificate, which no conflicting link can have.
// In a two-phase epoch one honest member's lock can still be outranked, so the release time is one by which all honest confirming
// voters had the link locked: the q-th smallest Latest or, since a faulty voter can state any, the block's Expiry if that is earlier.
func (r *Roster) ComputeRelease(delivery Delivery) *Interval {
	if delivery.Certificate == nil {
		return nil
	}
	certificate := delivery.Certificate
	entryIndex := certificate.findEntry(r.ComputeConfirmationDigest(delivery.Ready.Digest))
	if entryIndex < 0 {
		return nil
	}
	stamp, isCertified := r.computeIndexStamp(certificate, entryIndex)
	if !isCertified {
		return nil
	}
	if r.IsTwoPhase() {
		stamp.Latest = min(certificate.Expiry, r.computeQuorumLatest(certificate, entryIndex))
		stamp.Earliest = min(stamp.Earliest, stamp.Latest)
	}
	return new(Interval(stamp))
}

// computeQuorumLatest returns the q-th smallest Latest of the votes that accept the entry at entryIndex, which certificate certifies.
func (r *Roster) computeQuorumLatest(certificate *Certificate, entryIndex int) Time {
	if certificate.isUnanimous(entryIndex) {
		return certificate.quorumLatest
	}
	isAccepting := func(vote *Vote) bool { return vote.Accepts(entryIndex) }
	return selectVote(certificate.getBounds().byLatest, r.GetQuorumSize(), isAccepting).Interval.Latest
}

// removeForgeableReleases returns visit, which may be nil, for bulletins without the releases of the epochs that the verifier's file f
// shows to be forgeable. No digest covers a confirmation, so retired keys can sign another one even for a pinned link.
// It sets DeliveredBy instead, where f pins the checkpoint that commits to a bulletin.
func (f *RosterFile) removeForgeableReleases(visit func(*Roster, *ExportedBulletin) error) func(*Roster, *ExportedBulletin) error {
	if visit == nil {
		return nil
	}
	epoch, isForgeable := uint64(0), false
	var end *Checkpoint
	var deliveredBy Time
	return func(roster *Roster, bulletin *ExportedBulletin) error {
		if roster.Epoch != epoch {
			epoch, isForgeable = roster.Epoch, f.IsForgeable(roster.Epoch)
		}
		if isForgeable {
			if bulletin.committingEnd != nil && bulletin.committingEnd != end {
				if end, deliveredBy = bulletin.committingEnd, 0; f.FindClosing(epoch).IsPinned(end.ComputeLeaf(), end.PinProof) {
					deliveredBy = end.Latest
				}
			}
			if bulletin.Release = nil; bulletin.committingEnd != nil {
				bulletin.DeliveredBy = deliveredBy
			}
		}
		return visit(roster, bulletin)
	}
}

// CutoffVerdict states whether evidence proves that a bulletin meets a cutoff. Only CutoffBefore does.
type CutoffVerdict string

// The first three verdicts have latest <= cutoff.
const (
	// CutoffBefore has a release time of at most max(cutoff, latest + BlockLifetime), or a DeliveredBy of at most cutoff.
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
// For a bulletin of an export, ExportedBulletin.CompareWithCutoff can prove more.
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

// CompareWithCutoff is Roster.CompareWithCutoff for b, a bulletin of roster's epoch, and also counts its DeliveredBy.
func (b *ExportedBulletin) CompareWithCutoff(roster *Roster, cutoff Time) CutoffVerdict {
	verdict := roster.CompareWithCutoff(b.Interval, b.Release, cutoff)
	if verdict == CutoffUnprovenRelease && b.DeliveredBy != 0 && b.DeliveredBy <= cutoff {
		return CutoffBefore
	}
	return verdict
}
