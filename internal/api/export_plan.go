package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

const exportAcrossLossAdvice = "an export has consecutive sequences of each sender, so export each side of them separately"

// exportPlan is the content of an export, before it is divided among the epochs.
type exportPlan struct {
	backend Backend
	// parts ends with the epoch of backend, whose key signs the export.
	parts []*history.Part
	// common has the fields that the manifests of all parts share.
	common evidence.ExportManifest
	// ranges is indexed by sender.
	ranges []evidence.SequenceRange
	period *exportPeriod
}

func countBulletins(ranges []evidence.SequenceRange) uint64 {
	return (&evidence.ExportManifest{Ranges: ranges}).CountBulletins()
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
	if err := p.checkLoss(p.ranges); err != nil {
		return fmt.Errorf("%w; %s", err, exportAcrossLossAdvice)
	}
	return nil
}

// checkLoss returns an error if ranges, which is indexed by sender, has a lost bulletin.
func (p *exportPlan) checkLoss(ranges []evidence.SequenceRange) error {
	return p.checkMembers(func(part *history.Part, member int) error {
		return part.CheckLoss(member, ranges[part.GetSender(member)])
	})
}

// checkLossInTimeRange returns an error if a lost bulletin of senders within bounds may be in the time range, if there is one.
func (p *exportPlan) checkLossInTimeRange(senders []bool, bounds evidence.SequenceRange) error {
	return p.checkMembers(func(part *history.Part, member int) error {
		if p.common.TimeRange == nil || !senders[part.GetSender(member)] {
			return nil
		}
		return part.CheckLossInPeriod(member, bounds, *p.common.TimeRange)
	})
}

// checkMembers returns the first error of check for a member of any part.
func (p *exportPlan) checkMembers(check func(part *history.Part, member int) error) error {
	for _, part := range p.parts {
		for member := range part.File.Roster.Members {
			if err := check(part, member); err != nil {
				return err
			}
		}
	}
	return nil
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

// listPartRanges returns the range of each member of the part at index.
func (p *exportPlan) listPartRanges(index int) (ranges []evidence.SequenceRange) {
	part := p.parts[index]
	for member := range part.File.Roster.Members {
		sender, last := part.GetSender(member), uint64(evidence.MaxSequence)
		if index+1 < len(p.parts) {
			last = p.parts[index+1].GetStartSequence(sender)
		}
		ranges = append(ranges, intersectRanges(p.ranges[sender], part.GetStartSequence(sender)+1, last))
	}
	return ranges
}

// scanPart visits the links that the export takes from the part at index.
func (p *exportPlan) scanPart(ctx context.Context, index int, visit func(evidence.Delivery) error) error {
	var ranges []store.SequenceRange
	for member, sequences := range p.listPartRanges(index) {
		if sequences.GetCount() > 0 {
			ranges = append(ranges, store.SequenceRange{Sender: member, First: sequences.First, Last: sequences.Last})
		}
	}
	return p.parts[index].Store.ScanDeliveries(ctx, ranges, visit)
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
	manifests[len(manifests)-1].Exporter = p.backend.GetSelf()
	writeDeliveries := func(index int, write func(evidence.Delivery) error) error { return p.scanPart(ctx, index, write) }
	return p.parts[len(p.parts)-1].File.WriteExport(output, manifests, p.backend.GetSigner(), writeDeliveries)
}
