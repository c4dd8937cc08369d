package evidence

import (
	"maps"
	"math"
	"slices"
	"time"
)

// SenderRange is consecutive bulletins of one sender.
type SenderRange struct {
	Sender string
	SequenceRange
}

// Omission is bulletins between an export's checkpoints that it lacks.
type Omission = SenderRange

// Completeness is what the checkpoints of a valid export prove, whatever its exporter does: apart from
// Omissions and Lost, the export has every bulletin that an honest member first delivered after After and by DeliveredBy.
type Completeness struct {
	// After is nil if the period has no start.
	After       *Time
	DeliveredBy Time
	// ReleasedBy is DeliveredBy less the block lifetime. No later bulletin has evidence of a release time up to it.
	ReleasedBy Time
	// Omissions are in ascending order of Sender.
	Omissions []Omission
	// Lost is like Omissions for the sequences in a Gap, which no exporter could supply.
	Lost []SenderRange
	// IsPinned is true if closings of the verifier's roster file pin both checkpoints, and unbroken chains stop at the end's digests
	// or, in each other epoch, at those of such a closing. Keys that leak afterwards can then alter neither the period nor a bulletin.
	IsPinned bool
}

// EnclosesRange reports whether c's period encloses selected, the TimeRange of a manifest. A nil range selects no time.
// One whose Latest is math.MaxInt64 has no end, so the period need only reach its start.
func (c *Completeness) EnclosesRange(selected *Interval) bool {
	return selected == nil || (c.After == nil || *c.After <= selected.Earliest) && selected.Earliest <= c.DeliveredBy &&
		(selected.Latest <= c.DeliveredBy || selected.Latest == math.MaxInt64)
}

// CoversCutoff reports whether c's period lasts long enough to have every bulletin with a prompt release whose interval ends by
// cutoff, and by the end of selected unless that is nil.
func (c *Completeness) CoversCutoff(selected *Interval, cutoff Time) bool {
	return c.DeliveredBy >= computeCutoffEnd(selected, cutoff, time.Duration(c.DeliveredBy-c.ReleasedBy))
}

// computeCutoffEnd returns the least DeliveredBy for CoversCutoff. A prompt release follows the interval by at most a block lifetime,
// and a checkpoint proves the releases up to one block lifetime before it.
func computeCutoffEnd(selected *Interval, cutoff Time, blockLifetime time.Duration) Time {
	if selected != nil {
		cutoff = min(cutoff, selected.Latest)
	}
	return min(cutoff, Time(math.MaxInt64).Add(-2*blockLifetime)).Add(2 * blockLifetime)
}

// ComputeCompleteness returns what the last two checkpoints in a result of RosterFile.VerifyExport prove, or nil if it has none.
func ComputeCompleteness(parts []ExportPart) (completeness *Completeness) {
	var starts, ends map[string]uint64
	var after *Time
	isStartPinned := true
	var held, unconnectedAtStart, unconnectedAtEnd []SenderRange
	for index := range parts {
		part := &parts[index]
		for _, checkpoint := range part.Manifest.Period.listCheckpoints() {
			deliveredBy := part.Roster.limitToEpoch(part.closing, checkpoint.Earliest)
			isPinned := part.trustedClosing.IsPinned(checkpoint.ComputeLeaf(), checkpoint.PinProof)
			completeness = &Completeness{
				After: after, DeliveredBy: deliveredBy, ReleasedBy: deliveredBy.Add(-part.Roster.Limits.BlockLifetime),
				IsPinned: isStartPinned && isPinned && part.isCommittedBy(checkpoint) &&
					areCommittedByClosings(parts[:index]) && areCommittedByClosings(parts[index+1:]),
			}
			isStartPinned, unconnectedAtStart, unconnectedAtEnd = isPinned, unconnectedAtEnd, part.listUnconnected(checkpoint)
			starts, ends, after = ends, part.listLastSequences(checkpoint), new(part.computePeriodStart(checkpoint))
		}
		held = append(held, part.Held...)
	}
	if completeness == nil {
		return nil
	}
	var period []SenderRange
	for _, name := range slices.Sorted(maps.Keys(ends)) {
		period = append(period, SenderRange{Sender: name, SequenceRange: SequenceRange{First: starts[name] + 1, Last: ends[name]}})
	}
	missing, gaps := subtractRanges(period, held), parts[len(parts)-1].epochs.ListGaps()
	completeness.Omissions = addUnconnected(subtractRanges(missing, convertGaps(gaps)), subtractRanges(unconnectedAtStart, held))
	gaps = slices.DeleteFunc(gaps, func(gap Gap) bool { return gap.PrecedesMembership })
	completeness.Lost = selectInGaps(missing, gaps)
	return completeness
}

// isCommittedBy reports whether the digests of end, the last checkpoint of p, commit to each bulletin of p.
func (p *ExportPart) isCommittedBy(end *Checkpoint) bool {
	for sender, sequences := range p.Manifest.Ranges {
		if sequences.GetCount() > 0 && sequences.Last != end.Lengths[sender].LastSequence {
			return false
		}
	}
	return end.Digests != nil && !p.skipsGap
}

// areCommittedByClosings reports whether the heads of trusted closings commit to each bulletin of parts.
func areCommittedByClosings(parts []ExportPart) bool {
	for index := range parts {
		part := &parts[index]
		for sender, sequences := range part.Manifest.Ranges {
			if sequences.GetCount() > 0 &&
				(part.skipsGap || part.trustedClosing == nil || part.lastLinks[sender].Position != part.trustedClosing.Heads[sender]) {
				return false
			}
		}
	}
	return true
}

// computePeriodStart returns the After of a period that starts at checkpoint. The previous closing can deliver bulletins until
// its block expires, and only the keys of p's epoch, which may have leaked, vouch that it did so earlier.
func (p *ExportPart) computePeriodStart(checkpoint *Checkpoint) Time {
	if p.previousClosing == nil {
		return checkpoint.Latest
	}
	return max(checkpoint.Latest, p.previousClosing.Certificate.Expiry)
}

// listLastSequences returns the last sequence at checkpoint of each present or former member, by name.
func (p *ExportPart) listLastSequences(checkpoint *Checkpoint) map[string]uint64 {
	sequences := map[string]uint64{}
	maps.Copy(sequences, p.earlierSequences)
	for sender, length := range checkpoint.Lengths {
		sequences[p.Roster.Members[sender].Name] = length.LastSequence
	}
	return sequences
}
