package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// exportPlan is the content of an export, before it is divided among the epochs.
type exportPlan struct {
	source Source
	// member is source, or nil if that is a follower.
	member Backend
	// parts ends with the epoch of source.
	parts []*history.Part
	// common has the fields that the manifests of all parts share.
	common evidence.ExportManifest
	// ranges is indexed by sender.
	ranges []evidence.SequenceRange
	period *exportPeriod
	// mustProve is the parameter prove_complete.
	mustProve bool
}

func (p *exportPlan) countBulletins() (count uint64) {
	for index := range p.parts {
		for _, sequences := range p.listStoredRanges(index) {
			count += sequences.Last - sequences.First + 1
		}
	}
	return count
}

// selectRanges sets the ranges of senders to their delivered part of bounds and of the time range.
func (p *exportPlan) selectRanges(ctx context.Context, senders []bool, lastSequences []uint64, bounds evidence.SequenceRange) error {
	p.ranges = make([]evidence.SequenceRange, len(lastSequences))
	if p.common.TimeRange == nil {
		for sender := range p.ranges {
			p.ranges[sender] = bounds
		}
	} else if err := p.findTimeRanges(ctx, senders, bounds.First); err != nil {
		return err
	}
	for sender, sequences := range p.ranges {
		p.ranges[sender] = evidence.SequenceRange{}
		if senders[sender] {
			p.ranges[sender] = intersectRanges(sequences, bounds.First, min(bounds.Last, lastSequences[sender]))
		}
	}
	return p.checkGaps()
}

// checkGaps fails if the export would have a sender's bulletins on both sides of a gap that its format cannot span.
func (p *exportPlan) checkGaps() error {
	exported := make([]evidence.SequenceRange, len(p.ranges))
	for index, part := range p.parts {
		for _, sequences := range p.listStoredRanges(index) {
			exported[part.GetSender(sequences.Sender)].Include(sequences.First)
			exported[part.GetSender(sequences.Sender)].Include(sequences.Last)
		}
	}
	for _, gap := range p.listGapsIn(exported) {
		if gap.IsUndeclared {
			return fmt.Errorf("%w; no recovery has declared this gap, so export each side of it separately", gap)
		}
	}
	return nil
}

// listGapsIn returns the gaps that overlap ranges, which is indexed by sender, and may have had bulletins.
func (p *exportPlan) listGapsIn(ranges []evidence.SequenceRange) (gaps []*history.Gap) {
	for _, part := range p.parts {
		for _, gap := range part.ListGaps() {
			if gap.IsLossFor(false, 0) && intersectRanges(ranges[gap.SenderIndex], gap.First, gap.Last).GetCount() > 0 {
				gaps = append(gaps, gap)
			}
		}
	}
	return gaps
}

// findTimeRanges needs only the bulletins of senders from firstSequence on.
func (p *exportPlan) findTimeRanges(ctx context.Context, senders []bool, firstSequence uint64) error {
	for _, part := range p.parts {
		after := map[int]uint64{}
		for member := range part.File.Roster.Members {
			if after[member] = math.MaxUint64; senders[part.GetSender(member)] {
				after[member] = firstSequence - 1
			}
		}
		found, err := part.Store.FindSequenceRanges(ctx, *p.common.TimeRange, after)
		if err != nil {
			return err
		}
		for _, sequences := range found {
			p.ranges[part.GetSender(sequences.Sender)].Include(sequences.First)
			p.ranges[part.GetSender(sequences.Sender)].Include(sequences.Last)
		}
	}
	return nil
}

func intersectRanges(sequences evidence.SequenceRange, first, last uint64) evidence.SequenceRange {
	if first, last = max(sequences.First, first), min(sequences.Last, last); first > last {
		return evidence.SequenceRange{}
	}
	return evidence.SequenceRange{First: first, Last: last}
}

// listStoredRanges returns what the export takes from the part at index, without its gaps. Each member's are in ascending order.
func (p *exportPlan) listStoredRanges(index int) (ranges []store.SequenceRange) {
	part := p.parts[index]
	for member := range part.File.Roster.Members {
		sender := part.GetSender(member)
		first, end := part.GetStartSequence(sender)+1, uint64(evidence.MaxSequence)
		if index+1 < len(p.parts) {
			end = part.GetRetainedHeads()[member].LastSequence
		}
		addRange := func(last uint64) {
			if sequences := intersectRanges(p.ranges[sender], first, min(last, end)); sequences.GetCount() > 0 {
				ranges = append(ranges, store.SequenceRange{Sender: member, First: sequences.First, Last: sequences.Last})
			}
		}
		for _, skipped := range p.listSkippedRanges(part, member) {
			addRange(skipped.First - 1)
			first = max(first, skipped.Last+1)
		}
		addRange(end)
	}
	return ranges
}

// listSkippedRanges returns the gaps of member in part, and an empty range for each loss of only opening entries, in ascending order.
func (p *exportPlan) listSkippedRanges(part *history.Part, member int) (skipped []evidence.SequenceRange) {
	for _, gap := range part.ListGaps() {
		if gap.SenderIndex == part.GetSender(member) {
			skipped = append(skipped, gap.SequenceRange)
		}
	}
	for _, loss := range p.listLostOpenings(part, member) {
		skipped = append(skipped, evidence.SequenceRange{First: loss.LastSequence + 1, Last: loss.LastSequence})
	}
	slices.SortFunc(skipped, func(a, b evidence.SequenceRange) int { return cmp.Compare(a.First, b.First) })
	return skipped
}

// listLostOpenings returns the losses of member in part that have no sequence.
func (p *exportPlan) listLostOpenings(part *history.Part, member int) []evidence.Loss {
	return slices.DeleteFunc(p.parts[len(p.parts)-1].File.ListLosses(part.File.Roster.Epoch), func(loss evidence.Loss) bool {
		return loss.Sender != part.File.Roster.Members[member].Name || loss.After.LastSequence < loss.LastSequence
	})
}

// listPartRanges returns the range of each member in the manifest of the part at index.
func (p *exportPlan) listPartRanges(index int) []evidence.SequenceRange {
	ranges := make([]evidence.SequenceRange, p.parts[index].File.Roster.GetMemberCount())
	for _, sequences := range p.listStoredRanges(index) {
		ranges[sequences.Sender].Include(sequences.First)
		ranges[sequences.Sender].Include(sequences.Last)
	}
	return ranges
}

// scanPart visits the links that the export takes from the part at index. One scan of a store has one range of each member.
func (p *exportPlan) scanPart(ctx context.Context, index int, visit func(evidence.Delivery) error) error {
	scans, scanCounts := [][]store.SequenceRange{}, map[int]int{}
	for _, sequences := range p.listStoredRanges(index) {
		scanIndex := scanCounts[sequences.Sender]
		if scanCounts[sequences.Sender]++; scanIndex == len(scans) {
			scans = append(scans, nil)
		}
		scans[scanIndex] = append(scans[scanIndex], sequences)
	}
	for _, ranges := range scans {
		if err := p.parts[index].Store.ScanDeliveries(ctx, ranges, visit); err != nil {
			return err
		}
	}
	return nil
}

// checkParts starts the scan of each epoch, which fails at once if that epoch has skipped a part of its ranges.
func (p *exportPlan) checkParts(ctx context.Context) error {
	errStarted := errors.New("the scan has started")
	for index := range p.parts {
		if err := p.scanPart(ctx, index, func(evidence.Delivery) error { return errStarted }); err != nil && !errors.Is(err, errStarted) {
			return err
		}
	}
	return nil
}

func (p *exportPlan) writeExport(ctx context.Context, output io.Writer) error {
	if err := p.checkParts(ctx); err != nil { // Before the first byte, an error can still be the response.
		return err
	}
	manifests := make([]evidence.ExportManifest, len(p.parts))
	for index, part := range p.parts {
		manifests[index] = p.common
		manifests[index].Period, manifests[index].Ranges = p.period.selectCheckpoints(part), p.listPartRanges(index)
	}
	var signer evidence.Signer
	if last := &manifests[len(manifests)-1]; p.member != nil {
		last.Exporter, signer = p.member.GetSelf(), p.member.GetSigner()
	} else {
		last.Exporter = evidence.NoExporter
	}
	writeDeliveries := func(index int, write func(evidence.Delivery) error) error {
		return p.writePartLinks(ctx, index, &manifests[index], write)
	}
	return p.parts[len(p.parts)-1].File.WriteExport(output, manifests, signer, writeDeliveries)
}
