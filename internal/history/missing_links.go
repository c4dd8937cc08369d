package history

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// maxDamagedRangeCount bounds the ranges of damaged links in ListMissingLinks, and with that the losses of one recovery.
const maxDamagedRangeCount = 512

// ListMissingLinks returns, in the order of evidence.CompareLosses, the links that the stores lack and that no recovery has declared
// lost: those that a start from a checkpoint has skipped, damaged ones, and the last ones of closed epochs.
// isProvisional is that of store.Store.ListDamagedLinks.
func (h *History) ListMissingLinks() (missing []evidence.Loss, isProvisional bool) {
	var damaged []evidence.Loss
	for _, part := range h.ListParts() {
		missing = slices.Concat(missing, part.Store.ListUnfetchedLinks(), part.listMissingTails())
		found, hasOmitted := part.Store.ListDamagedLinks(maxDamagedRangeCount - len(damaged))
		damaged, isProvisional = append(damaged, found...), isProvisional || hasOmitted
	}
	return MergeLosses(append(missing, damaged...)), isProvisional
}

// MergeLosses returns the links of losses in the order of evidence.CompareLosses, in ranges that do not overlap. It modifies losses.
func MergeLosses(losses []evidence.Loss) (merged []evidence.Loss) {
	slices.SortFunc(losses, evidence.CompareLosses)
	for _, loss := range losses {
		if index := len(merged) - 1; index >= 0 && merged[index].Epoch == loss.Epoch && merged[index].Sender == loss.Sender &&
			loss.After.Height <= merged[index].LastHeight {
			last := &merged[index]
			last.LastHeight, last.LastSequence = max(last.LastHeight, loss.LastHeight), max(last.LastSequence, loss.LastSequence)
		} else {
			merged = append(merged, loss)
		}
	}
	return merged
}

func (p *Part) listMissingTails() (missing []evidence.Loss) {
	if !p.IsClosed() {
		return nil
	}
	p.heldMutex.Lock()
	defer p.heldMutex.Unlock()
	for member, closed := range p.listChains() {
		if tip, end := closed.GetTip(), p.end.Load().declaredHeads[member]; tip.Height < end.Height {
			missing = append(missing, evidence.Loss{
				Epoch: p.File.Roster.Epoch, Sender: p.File.Roster.Members[member].Name,
				After: tip.Position, LastHeight: end.Height, LastSequence: end.LastSequence,
			})
		}
	}
	return missing
}
