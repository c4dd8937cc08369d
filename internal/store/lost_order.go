package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

var errOrderConflict = errors.New("the stored delivery order contradicts itself")

// gap is a run of one sender's links whose ordinals are unknown.
type gap struct {
	// nextHeight is the lowest height that has no ordinal yet. nextHeight <= lastHeight.
	nextHeight, lastHeight uint64
	// Span has the ordinals between the sender's previous link and its next one.
	periodfile.Span
}

// orderPlan assigns a link to each ordinal that neither a row nor the index describes.
// With the rows, it orders each sender's links by height, and has each of them once.
type orderPlan struct {
	// guessed has, in ascending order, the remaining ordinals that take a link of gaps. The others take that of their record.
	guessed []periodfile.Span
	// gaps is indexed by sender. Each list is in ascending order.
	gaps [][]gap
	// endOrdinal is above every damaged row.
	endOrdinal uint64
}

// planOrder returns the plan for the ordinals from first on. heights has each sender's height before them.
// A restore can leave period files of another order, and a repair can leave such records. It omits those that conflict with the rows.
func (a *archive) planOrder(ctx context.Context, covered *progress, first uint64, heights []uint64) (plan *orderPlan, err error) {
	for _, firstTrusted := range slices.Compact([]uint64{first, max(first, a.localStart.Load()), covered.linkCount}) {
		builder := &planBuilder{
			orderPlan: orderPlan{gaps: make([][]gap, len(heights))},
			heights:   slices.Clone(heights), nextOrdinals: make([]uint64, len(heights)), firstTrusted: firstTrusted,
		}
		if err = a.scanSurvivors(ctx, covered, first, builder.addSurvivor); err == nil {
			plan, err = builder.finishPlan(covered)
		}
		if !errors.Is(err, errOrderConflict) {
			break
		}
	}
	return plan, err
}

// planBuilder collects an orderPlan from the survivors, in ascending order.
type planBuilder struct {
	orderPlan
	// heights and nextOrdinals have, by sender, the height of the last known link and the ordinal after it.
	heights, nextOrdinals []uint64
	// firstTrusted is the lowest ordinal whose record may replace its row.
	firstTrusted uint64
}

func (b *planBuilder) addSurvivor(found survivor) error {
	if found.stored != nil {
		return b.addLink(found.stored.sender, found.stored.height, found.ordinal)
	}
	b.endOrdinal = found.ordinal + 1
	if found.record != nil && found.ordinal >= b.firstTrusted {
		return b.addLink(found.record.sender, found.record.height, found.ordinal)
	}
	if len(b.guessed) == 0 || b.guessed[len(b.guessed)-1].End < found.ordinal {
		b.guessed = append(b.guessed, periodfile.Span{First: found.ordinal})
	}
	b.guessed[len(b.guessed)-1].End = b.endOrdinal
	return nil
}

func (b *planBuilder) addLink(sender int, height, ordinal uint64) error {
	if expected := b.heights[sender] + 1; height < expected {
		return newOrderConflict(ordinal, sender, height, expected)
	} else if height > expected {
		span := periodfile.Span{First: b.nextOrdinals[sender], End: ordinal}
		b.gaps[sender] = append(b.gaps[sender], gap{nextHeight: expected, lastHeight: height - 1, Span: span})
	}
	b.heights[sender], b.nextOrdinals[sender] = height, ordinal+1
	return nil
}

func newOrderConflict(ordinal uint64, sender int, height, expected uint64) error {
	return fmt.Errorf("%w: ordinal %d has height %d of sender %d, expected height %d", errOrderConflict, ordinal, height, sender, expected)
}

// finishPlan returns the plan if a trial of it assigns every guessed ordinal.
func (b *planBuilder) finishPlan(covered *progress) (*orderPlan, error) {
	trial := orderPlan{}
	for sender, head := range covered.heads {
		if err := b.addLink(sender, head.Height+1, covered.linkCount); err != nil {
			return nil, err
		}
		trial.gaps = append(trial.gaps, slices.Clone(b.gaps[sender]))
	}
	for _, span := range b.guessed {
		for ordinal := span.First; ordinal < span.End; ordinal++ {
			if _, err := trial.takeGapLink(ordinal); err != nil {
				return nil, err
			}
		}
	}
	return &b.orderPlan, nil
}

// takeLink returns the lost row for found, whose row is damaged. Calls are in ascending order of ordinal.
func (p *orderPlan) takeLink(found survivor) (row, error) {
	for len(p.guessed) > 0 && p.guessed[0].End <= found.ordinal {
		p.guessed = p.guessed[1:]
	}
	switch {
	case len(p.guessed) > 0 && p.guessed[0].Contains(found.ordinal):
		return p.takeGapLink(found.ordinal)
	case found.record == nil:
		return row{}, fmt.Errorf("the link at ordinal %d has become unreadable during the rebuild", found.ordinal)
	}
	return newLostRow(found.ordinal, found.record.sender, found.record.height), nil
}

// takeGapLink assigns ordinal to the next link of the gap that must close first, among those that contain it.
// Where several do, the choice may differ from the original order.
func (p *orderPlan) takeGapLink(ordinal uint64) (row, error) {
	chosen := -1
	for sender, open := range p.gaps {
		if len(open) > 0 && open[0].Contains(ordinal) && (chosen < 0 || open[0].End < p.gaps[chosen][0].End) {
			chosen = sender
		}
	}
	if chosen < 0 {
		return row{}, fmt.Errorf("%w: ordinal %d is lost, but no sender lacks a link there", errOrderConflict, ordinal)
	}
	taken := p.gaps[chosen][0]
	if p.gaps[chosen][0].nextHeight++; taken.nextHeight == taken.lastHeight {
		p.gaps[chosen] = p.gaps[chosen][1:]
	}
	return newLostRow(ordinal, chosen, taken.nextHeight), nil
}

// listedOrder reads the delivery order from the index. It has one span for each sender.
type listedOrder []chainSpan

// findLink returns the lost row of the link that the index lists at ordinal, if that part of the index is readable.
// heights has each sender's height before ordinal.
func (l listedOrder) findLink(a *archive, ordinal uint64, heights []uint64) (listed row, isFound bool) {
	for sender, height := range heights {
		span := &l[sender]
		if height >= span.lastHeight {
			continue
		}
		span.ordinals = span.ordinals[min(height+1-span.nextHeight, uint64(len(span.ordinals))):]
		if span.nextHeight = height + 1; len(span.ordinals) == 0 {
			span.ordinals, _ = a.findOrdinals(sender, span.nextHeight, maxLookupCount) // Another sender may have the ordinal.
		}
		if len(span.ordinals) > 0 && span.ordinals[0] == ordinal {
			return newLostRow(ordinal, sender, span.nextHeight), true
		}
	}
	return row{}, false
}
