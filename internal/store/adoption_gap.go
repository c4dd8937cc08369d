package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/linkorder"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// gapFile is the fetched links of one period file between a store's heads and a later file.
type gapFile struct {
	periodfile.Plan
	// maxEnd bounds the Plan, and ends has each sender's last height before the later file, or an upper bound for it.
	maxEnd uint64
	ends   []uint64
	// isExact is indexed by sender. spareCount links of the gap remain for the senders whose end is not.
	isExact    []bool
	spareCount uint64
	// heads includes the links that wait in the queue.
	heads []evidence.Head
	// links are those of the Plan. trailing, by sender, continues them up to a certificate.
	links    []evidence.Delivery
	trailing map[int][]evidence.Delivery
	// isInRun is true for a sender whose last link in links or trailing has no certificate.
	isInRun map[int]bool
	size    int
	counted map[evidence.Digest]bool
}

// fillGap writes the next file of the links between current and later, which the next call adopts.
// It refuses later if that does not continue the heads, or if no peer has a link before it.
func (d *adopter) fillGap(ctx context.Context, current *progress, later periodfile.File) error {
	gap, err := d.newGapFile(current, later)
	if err != nil {
		return d.refuseFile(later, err)
	}
	held := linkorder.NewQueue(len(gap.heads))
	for gap.End < gap.maxEnd && gap.size < d.store.tuning.periodFileSize {
		heights := make([]uint64, len(gap.heads))
		for sender, head := range gap.heads {
			if heights[sender] = SkipSender; gap.isAwaited(sender) {
				heights[sender] = head.Height
			}
			heights[sender] = held.GetFetchHeight(sender, heights[sender])
		}
		if slices.Min(heights) == SkipSender {
			break
		}
		reply, err := d.Fetch(ctx, heights)
		if len(ListDeniedSenders(err)) > 0 {
			break
		}
		if err != nil {
			return fmt.Errorf("%w%.0w", err, errNotSupplied)
		} else if !gap.queueLinks(held, reply) {
			return fmt.Errorf("adopt archive files: a peer's links do not extend this node's chains%.0w", errNotSupplied)
		}
		merged, _ := held.TakeLinks(gap.isAwaited, linkorder.NoHorizon)
		for _, link := range merged {
			gap.addLink(link)
		}
	}
	if gap.First == gap.End {
		return d.refuseFile(later, periodfile.MarkInvalid(errors.New("no peer has the links before it")))
	}
	return d.writeGapFile(ctx, gap)
}

// newGapFile reads later only for the heights at which it starts. Its adoption verifies it.
func (d *adopter) newGapFile(current *progress, later periodfile.File) (*gapFile, error) {
	first, memberCount := current.linkCount, len(current.heads)
	gap := &gapFile{
		Plan:   periodfile.Plan{Span: periodfile.Span{First: first, End: first}, Ranges: make([]evidence.SequenceRange, memberCount)},
		maxEnd: min(later.First, d.files.ComputeGroupEnd(first)), isExact: make([]bool, memberCount), spareCount: later.First - first,
		heads: current.heads, trailing: map[int][]evidence.Delivery{}, isInRun: map[int]bool{}, counted: map[evidence.Digest]bool{},
	}
	for _, end := range d.Ends {
		gap.ends = append(gap.ends, end.Height)
	}
	return gap, d.files.CheckFile(later, func(_ uint64, link evidence.Delivery) error {
		sender, end := link.Ready.Sender, link.Ready.Height-1
		if gap.isExact[sender] {
			return nil
		} else if height := gap.heads[sender].Height; end < height || end-height > gap.spareCount || end > gap.ends[sender] {
			return errOtherLinks
		}
		gap.isExact[sender], gap.ends[sender], gap.spareCount = true, end, gap.spareCount-(end-gap.heads[sender].Height)
		return nil
	})
}

func (g *gapFile) isAwaited(sender int) bool {
	return g.heads[sender].Height < g.ends[sender] && (g.isExact[sender] || g.spareCount > 0)
}

// queueLinks adds to held each sender's links of reply up to the first certificate at or above its end, and reports whether there are any.
func (g *gapFile) queueLinks(held *linkorder.Queue, reply []evidence.Delivery) (hasAdded bool) {
	held.RecordRandomReply(reply)
	isInRun := map[int]bool{}
	for _, link := range dropUncertified(reply) {
		if sender := link.Ready.Sender; (isInRun[sender] || g.isAwaited(sender) && !held.IsFull(sender)) && link.Extends(g.heads[sender]) {
			held.AddLink(link)
			g.heads[sender], isInRun[sender], hasAdded = link.GetHead(), link.Certificate == nil, true
		}
	}
	return hasAdded || !held.IsEmpty()
}

// addLink takes the next link in the order of the stamps. A sender without an exact end gets the spare links that come first.
func (g *gapFile) addLink(link evidence.Delivery) {
	sender := link.Ready.Sender
	if g.End == g.maxEnd || link.Ready.Height > g.ends[sender] || !g.isExact[sender] && g.spareCount == 0 {
		if g.isInRun[sender] {
			g.trailing[sender], g.isInRun[sender] = append(g.trailing[sender], link), link.Certificate == nil
		}
		return
	}
	if !g.isExact[sender] {
		g.spareCount--
	}
	if batch := link.GetBatch(); batch != nil {
		g.Ranges[sender].Include(batch.FirstSequence)
		g.Ranges[sender].Include(batch.GetLastSequence())
	}
	g.links, g.isInRun[sender] = append(g.links, link), link.Certificate == nil
	g.End, g.size = g.End+1, g.size+computeDeliverySize(link, g.counted)
}

func (d *adopter) writeGapFile(ctx context.Context, gap *gapFile) error {
	d.store.retention.fileMutex.Lock()
	defer d.store.retention.fileMutex.Unlock()
	if err := d.files.Create(); err != nil {
		return err
	}
	gap.StartTime = gap.links[0].Stamp.Latest
	return d.files.WriteFile(ctx, &gap.Plan, func(write func(evidence.Delivery) error) (err error) {
		for sender := range gap.heads {
			gap.links = append(gap.links, gap.trailing[sender]...)
		}
		for index := 0; index < len(gap.links) && err == nil; index++ {
			err = write(gap.links[index])
		}
		return err
	})
}
