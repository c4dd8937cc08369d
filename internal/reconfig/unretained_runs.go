package reconfig

import (
	"cmp"
	"errors"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// linkRun is the links of one member from afterHeight+1 to lastHeight. Only findStoredRuns sets their sequences.
type linkRun struct {
	afterHeight, lastHeight uint64
	sequences               evidence.SequenceRange
}

// listUnretainedRuns returns, by member and in ascending order, the heights of part's chains that are above retained or in losses.
func listUnretainedRuns(part *history.Part, retained []evidence.Position, losses []evidence.Loss) [][]linkRun {
	roster, heads := part.File.Roster, part.Store.GetHeads()
	losses = slices.Clone(losses)
	for member, head := range heads {
		if head.LastSequence > retained[member].LastSequence {
			losses = append(losses, evidence.Loss{
				Epoch: roster.Epoch, Sender: roster.Members[member].Name, After: retained[member], LastHeight: head.Height,
			})
		}
	}
	runs := make([][]linkRun, len(heads))
	for _, loss := range history.MergeLosses(losses) {
		member, _ := roster.FindMember(loss.Sender)
		if lastHeight := min(loss.LastHeight, heads[member].Height); loss.After.Height < lastHeight {
			runs[member] = append(runs[member], linkRun{afterHeight: loss.After.Height, lastHeight: lastHeight})
		}
	}
	return runs
}

// findStoredRuns returns the parts of remaining that the store can read, with errUnreadableLinks if it may have others.
// It changes remaining.
func findStoredRuns(part *history.Part, remaining [][]linkRun) (stored [][]linkRun, err error) {
	stored = make([][]linkRun, len(remaining))
	advanceRun := func(member int, height uint64) {
		if remaining[member][0].afterHeight = height; height >= remaining[member][0].lastHeight {
			remaining[member] = remaining[member][1:]
		}
	}
	for {
		heights := slices.Repeat([]uint64{wire.SkipSender}, len(remaining))
		for member, runs := range remaining {
			if len(runs) > 0 {
				heights[member] = runs[0].afterHeight
			}
		}
		if slices.Min(heights) == wire.SkipSender {
			return stored, err
		}
		links, readError := part.Store.ReadDeliveries(heights, wire.MaxSupplyBytes)
		if errors.Is(readError, store.ErrClosed) {
			return nil, readError
		}
		for _, link := range links {
			if member := link.Ready.Sender; len(remaining[member]) > 0 && link.Ready.Height == remaining[member][0].afterHeight+1 {
				stored[member] = appendLink(stored[member], link)
				advanceRun(member, link.Ready.Height)
			}
		}
		for member, height := range heights {
			if len(links) == 0 && height != wire.SkipSender {
				nextHeight, skipError := skipUnreadLinks(part.Store, member, height)
				advanceRun(member, nextHeight)
				err = cmp.Or(err, skipError)
			}
		}
	}
}

// skipUnreadLinks returns the next height above which source may have links of member, since it has returned none above height.
func skipUnreadLinks(source *store.Store, member int, height uint64) (nextHeight uint64, err error) {
	// Of the links that a start from a checkpoint has skipped and no fetch has reached, only the last can be in a file.
	switch olderHeads, skippedHeight := source.ListOlderHeads(), source.GetSkippedHeight(member); {
	case height+1 >= skippedHeight || olderHeads != nil && height < olderHeads[member].Height:
		return height + 1, errUnreadableLinks
	case olderHeads == nil: // The store of the fetched links may have failed to open.
		return skippedHeight - 1, errUnreadableLinks
	default:
		return skippedHeight - 1, nil
	}
}

// appendLink adds link to the last of runs, or to a new one if it does not continue that.
func appendLink(runs []linkRun, link evidence.Delivery) []linkRun {
	if len(runs) == 0 || runs[len(runs)-1].lastHeight+1 != link.Ready.Height {
		runs = append(runs, linkRun{afterHeight: link.Ready.Height - 1})
	}
	last := &runs[len(runs)-1]
	last.lastHeight = link.Ready.Height
	if batch := link.GetBatch(); batch != nil {
		last.sequences.Include(batch.FirstSequence)
		last.sequences.Include(batch.GetLastSequence())
	}
	return runs
}

// arrangeLayers distributes the runs with bulletins over lists that have one run of each member, which may be empty.
func arrangeLayers(runs [][]linkRun) (layers [][]linkRun) {
	for member := range runs {
		for index, run := range slices.DeleteFunc(runs[member], func(run linkRun) bool { return run.sequences.GetCount() == 0 }) {
			if index == len(layers) {
				layers = append(layers, make([]linkRun, len(runs)))
			}
			layers[index][member] = run
		}
	}
	return layers
}

// copyLinks passes the links of layer to write, and continues each run up to a certificate or beyond.
func copyLinks(part *history.Part, layer []linkRun, write func(evidence.Delivery) error) error {
	heights := make([]uint64, len(layer))
	for member, run := range layer {
		heights[member] = run.afterHeight
	}
	for {
		for member, run := range layer {
			if heights[member] >= run.lastHeight {
				heights[member] = wire.SkipSender
			}
		}
		links, err := part.Store.ReadDeliveries(heights, wire.MaxSupplyBytes)
		if err != nil || len(links) == 0 {
			return err
		}
		for _, link := range links {
			heights[link.Ready.Sender] = link.Ready.Height
			if err := write(link); err != nil {
				return err
			}
		}
	}
}
