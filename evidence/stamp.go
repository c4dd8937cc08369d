package evidence

import (
	"cmp"
	"fmt"
	"slices"
)

// Stamp is the part of a bulletin's interval that the voters determine: the
// (f+1)-th smallest earliest and the (f+1)-th smallest latest of the accepting votes.
// At least one honest voter held the entry no later than Latest.
type Stamp Interval

// ComputeInterval returns the interval of a bulletin whose Accepted field is accepted.
func (s Stamp) ComputeInterval(accepted Time) Interval {
	return Interval{Earliest: min(accepted, s.Earliest), Latest: s.Latest}
}

// ComputeStamp returns the stamp that certificate gives the entry with entryDigest,
// or an error if it does not certify that entry.
func (r *Roster) ComputeStamp(certificate *Certificate, entryDigest Digest) (Stamp, error) {
	entryIndex := slices.Index(certificate.Entries, entryDigest)
	if entryIndex < 0 || !r.CertifiesIndex(certificate, entryIndex) {
		return Stamp{}, fmt.Errorf("certificate %s lacks %d votes that accept entry %s", certificate.Digest, r.GetQuorumSize(), entryDigest)
	}
	if certificate.isUnanimous(entryIndex) {
		return certificate.commonStamp, nil
	}
	bounds := certificate.bounds
	if bounds == nil { // NewCertificate did not build certificate.
		bounds = sortBounds(certificate.Votes)
	}
	return r.selectStamp(bounds, func(vote *Vote) bool { return vote.Accepts(entryIndex) }), nil
}

// sortedBounds holds a certificate's votes in ascending order of each bound of their intervals.
type sortedBounds struct {
	byEarliest, byLatest []*Vote
}

func sortBounds(votes []Vote) *sortedBounds {
	byEarliest := make([]*Vote, len(votes))
	for index := range votes {
		byEarliest[index] = &votes[index]
	}
	byLatest := slices.Clone(byEarliest)
	slices.SortFunc(byEarliest, func(a, b *Vote) int { return cmp.Compare(a.Interval.Earliest, b.Interval.Earliest) })
	slices.SortFunc(byLatest, func(a, b *Vote) int { return cmp.Compare(a.Interval.Latest, b.Interval.Latest) })
	return &sortedBounds{byEarliest: byEarliest, byLatest: byLatest}
}

// selectStamp applies the stamp rule to the votes for which isCounted holds, of which there are more than f.
func (r *Roster) selectStamp(bounds *sortedBounds, isCounted func(*Vote) bool) Stamp {
	selectVote := func(sorted []*Vote) *Vote {
		index := -1
		for count := 0; count <= r.GetFaultBound(); {
			if index++; isCounted(sorted[index]) {
				count++
			}
		}
		return sorted[index]
	}
	return Stamp{
		Earliest: selectVote(bounds.byEarliest).Interval.Earliest,
		Latest:   selectVote(bounds.byLatest).Interval.Latest,
	}
}

// ComputeSubjectStamp returns the stamp of subject's link if certificate is a valid echo certificate of it.
// For a batch, the certificate's stamp must lie within the signed one: f+1 votes then meet the deadline Stamp.Latest.
func (r *Roster) ComputeSubjectStamp(certificate *Certificate, subject Entry) (Stamp, error) {
	stamp, err := r.ComputeStamp(certificate, subject.GetHeader().Digest)
	batch, isBatch := subject.(*Batch)
	if !isBatch || err != nil {
		return stamp, err
	}
	if stamp.Earliest < batch.Stamp.Earliest || stamp.Latest > batch.Stamp.Latest {
		return Stamp{}, fmt.Errorf("votes give the stamp %v, expected one within the batch's %v", stamp, batch.Stamp)
	}
	if width := batch.Stamp.ComputeInterval(batch.MinAccepted).GetWidth(); width > r.Limits.MaxStampWidth {
		return Stamp{}, fmt.Errorf("interval width is %s, max_stamp_width is %s", width, r.Limits.MaxStampWidth)
	}
	return batch.Stamp, nil
}
