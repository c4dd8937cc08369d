package evidence

import (
	"cmp"
	"fmt"
	"slices"
)

// Stamp is the part of a bulletin's interval that its link fixes. At least one honest voter held the entry no later than Latest.
// In a two-phase epoch it starts at the link's Time, and is StampWindow wide. In a three-phase
// epoch it is the (f+1)-th smallest earliest and the (f+1)-th smallest latest of the accepting echo votes.
type Stamp Interval

// ComputeInterval returns the interval of a bulletin whose Accepted field is accepted.
func (s Stamp) ComputeInterval(accepted Time) Interval {
	return Interval{Earliest: min(accepted, s.Earliest), Latest: s.Latest}
}

// ComputeStamp returns the stamp that certificate gives the entry with entryDigest,
// or an error if it does not certify that entry.
func (r *Roster) ComputeStamp(certificate *Certificate, entryDigest Digest) (Stamp, error) {
	if entryIndex := certificate.findEntry(entryDigest); entryIndex >= 0 {
		if stamp, isCertified := r.computeIndexStamp(certificate, entryIndex); isCertified {
			return stamp, nil
		}
	}
	return Stamp{}, fmt.Errorf("certificate %s lacks %d votes that accept entry %s", certificate.Digest, r.GetQuorumSize(), entryDigest)
}

func (r *Roster) computeIndexStamp(certificate *Certificate, entryIndex int) (stamp Stamp, isCertified bool) {
	if certificate.isUnanimous(entryIndex) {
		return certificate.commonStamp, true
	}
	if !r.CertifiesIndex(certificate, entryIndex) {
		return Stamp{}, false
	}
	return r.selectStamp(certificate.getBounds(), func(vote *Vote) bool { return vote.Accepts(entryIndex) }), true
}

func (c *Certificate) getBounds() *sortedBounds {
	if c.bounds == nil { // NewCertificate did not build c.
		return sortBounds(c.Votes)
	}
	return c.bounds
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
	return Stamp{
		Earliest: selectVote(bounds.byEarliest, r.GetFaultBound()+1, isCounted).Interval.Earliest,
		Latest:   selectVote(bounds.byLatest, r.GetFaultBound()+1, isCounted).Interval.Latest,
	}
}

// selectVote returns the rank-th of sorted, from 1, for which isCounted holds. It must exist.
func selectVote(sorted []*Vote, rank int, isCounted func(*Vote) bool) *Vote {
	index := -1
	for count := 0; count < rank; {
		if index++; isCounted(sorted[index]) {
			count++
		}
	}
	return sorted[index]
}

// computeLinkStamp also enforces the limits of a batch: MaxStampWidth and its deadline.
func (r *Roster) computeLinkStamp(ready *Ready, subject Entry, echo *Certificate) (stamp Stamp, err error) {
	if echo == nil {
		stamp = Stamp{Earliest: ready.Time, Latest: ready.Time.Add(r.Limits.StampWindow)}
	} else if stamp, err = r.ComputeStamp(echo, ready.Subject); err != nil {
		return Stamp{}, err
	}
	if batch, isBatch := subject.(*Batch); isBatch {
		if width := stamp.ComputeInterval(batch.MinAccepted).GetWidth(); width > r.Limits.MaxStampWidth {
			return Stamp{}, fmt.Errorf("interval width is %s, max_stamp_width is %s", width, r.Limits.MaxStampWidth)
		}
		if batch.NotAfter != 0 && stamp.Latest > batch.NotAfter {
			return Stamp{}, fmt.Errorf("stamp ends at %s, not_after is %s", stamp.Latest, batch.NotAfter)
		}
	}
	return stamp, nil
}
