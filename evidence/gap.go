package evidence

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Gap is a range of one sender's sequences that a recovery has declared absent from the history.
// Each of them was either never issued, or belongs to a bulletin that is lost.
type Gap struct {
	Sender string
	SequenceRange
	// Epoch is the one within which, or at whose end, the gap lies.
	Epoch uint64
	// PrecedesMembership marks the sequences up to an earlier floor, of a member that the epoch after Epoch adds.
	// They are skipped in case the restore undid an earlier membership.
	PrecedesMembership bool
	// IsOfFormerMember marks such sequences of a member that no epoch has added again yet. Only ListReaderGaps has them.
	IsOfFormerMember bool
}

// IsLossFor reports whether a reader that passes g must be told that it may have missed bulletins. position is the last
// sequence of Sender that it has read, or 0. A reader of all senders has learned of the loss before a membership
// from the other gaps of the recovery, unless its position proves that Sender has issued a sequence in g.
func (g Gap) IsLossFor(selectsSenderByName bool, position uint64) bool {
	return !g.PrecedesMembership || selectsSenderByName || g.First <= position && position < g.Last
}

// ListLosses returns the losses of epoch that the adopted epochs of f declare, in the order of CompareLosses. They may overlap.
func (f *RosterFile) ListLosses(epoch uint64) (losses []Loss) {
	for file := f.GetAdopted(); file != nil && file.Roster.Epoch > epoch; file = file.Predecessor {
		for _, loss := range file.Roster.Losses {
			if loss.Epoch == epoch {
				losses = append(losses, loss)
			}
		}
	}
	slices.SortStableFunc(losses, CompareLosses)
	return losses
}

// ListRetainedHeads returns the heads of the closing of epoch, without the links at their ends that f declares lost.
// It returns nil if f lacks that closing.
func (f *RosterFile) ListRetainedHeads(epoch uint64) []Position {
	successor := f.FindEpoch(epoch + 1)
	if successor == nil || successor.PreviousClosing == nil {
		return nil
	}
	heads := slices.Clone(successor.PreviousClosing.Heads)
	for _, loss := range slices.Backward(f.ListLosses(epoch)) {
		sender, _ := successor.Predecessor.Roster.FindMember(loss.Sender)
		if loss.After.Height < heads[sender].Height && heads[sender].Height <= loss.LastHeight {
			heads[sender] = loss.After
		}
	}
	return heads
}

// ListGaps returns the gaps of the adopted epochs of f, in order of Epoch, Sender and sequence. Those of one epoch and sender
// neither overlap nor adjoin. It returns nil if f is nil.
func (f *RosterFile) ListGaps() []Gap {
	if f == nil {
		return nil
	}
	gaps, _ := f.collectGaps()
	return mergeGaps(gaps)
}

// ListReaderGaps is ListGaps with a gap of each member that was removed before the last recovery, which may have undone its return.
// That gap is at the end of the epoch before the recovery, until an epoch adds the member again. Each of namedSenders that no epoch
// has gets one too, since the recovery may have undone its addition.
func (f *RosterFile) ListReaderGaps(namedSenders ...string) []Gap {
	gaps, usedSequences := f.collectGaps()
	for _, sender := range namedSenders {
		if _, isKnown := usedSequences[sender]; !isKnown {
			usedSequences[sender] = 0
		}
	}
	if recovery := f.GetAdopted().FindLastRecovery(); recovery != nil {
		for sender, used := range usedSequences {
			if sequences := (SequenceRange{First: used + 1, Last: recovery.Roster.SequenceFloor}); used < sequences.Last {
				gaps = append(gaps, Gap{
					Sender: sender, SequenceRange: sequences, Epoch: recovery.Roster.Epoch - 1,
					PrecedesMembership: true, IsOfFormerMember: true,
				})
			}
		}
	}
	return mergeGaps(gaps)
}

// CheckUnknownSenders returns an error if after, a reader's last sequences, may have a misspelled name in place of a sender that it omits.
// A name that no epoch has is either that, or of a member whose addition a recovery has undone. A reader of that member has passed all
// earlier bulletins, and so names their senders. Only a filter can hide those, and hasChecksum then shows that it has read the member.
// selectedSender is empty for a reader of all senders.
func (f *RosterFile) CheckUnknownSenders(after map[string]uint64, selectedSender string, hasChecksum func(sender string) bool) error {
	_, knownSenders := f.collectGaps()
	unknownSenders := slices.DeleteFunc(slices.Sorted(maps.Keys(after)), func(sender string) bool {
		_, isKnown := knownSenders[sender]
		return isKnown || hasChecksum(sender)
	})
	for recovery := f.GetAdopted().FindLastRecovery(); recovery != nil && len(unknownSenders) > 0; {
		_, usedSequences := recovery.collectGaps()
		earlierSequences, previousFloor := recovery.listEarlierSequences(), recovery.Predecessor.GetSequenceFloor()
		for _, omitted := range slices.Sorted(maps.Keys(earlierSequences)) {
			if earlierSequences[omitted] == 0 || after[omitted] > 0 || selectedSender != "" && selectedSender != omitted {
				continue
			}
			for _, sender := range unknownSenders {
				if previousFloor < after[sender] && after[sender] <= usedSequences[omitted] {
					return fmt.Errorf("sender %.64q is in no roster, and the position omits %s: "+
						"correct the name, or remove it if a restore has undone that member's addition", sender, omitted)
				}
			}
		}
		recovery = recovery.Predecessor.FindLastRecovery()
	}
	return nil
}

// collectGaps returns the unmerged result of ListGaps, and each sender's last sequence in a closing or a gap.
func (f *RosterFile) collectGaps() (gaps []Gap, usedSequences map[string]uint64) {
	usedSequences = map[string]uint64{}
	for _, successor := range f.GetAdopted().ListEpochs()[1:] {
		closed := successor.Predecessor.Roster
		addGap := func(sender string, after, last uint64) {
			if _, isMember := closed.FindMember(sender); after < last {
				sequences := SequenceRange{First: after + 1, Last: last}
				gaps = append(gaps, Gap{Sender: sender, SequenceRange: sequences, Epoch: closed.Epoch, PrecedesMembership: !isMember})
			}
		}
		for _, loss := range f.ListLosses(closed.Epoch) {
			addGap(loss.Sender, loss.After.LastSequence, loss.LastSequence)
		}
		for sender, head := range successor.PreviousClosing.Heads {
			name := closed.Members[sender].Name
			usedSequences[name] = max(usedSequences[name], head.LastSequence)
		}
		floor := successor.GetSequenceFloor()
		for _, member := range successor.Roster.Members {
			addGap(member.Name, usedSequences[member.Name], floor)
			usedSequences[member.Name] = max(usedSequences[member.Name], floor)
		}
	}
	return gaps, usedSequences
}

func mergeGaps(gaps []Gap) (merged []Gap) {
	slices.SortFunc(gaps, func(a, b Gap) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Sender, b.Sender), cmp.Compare(a.First, b.First))
	})
	for _, gap := range gaps {
		if count := len(merged); count > 0 {
			if last := &merged[count-1]; last.Epoch == gap.Epoch && last.Sender == gap.Sender && gap.First <= last.Last+1 {
				last.Last = max(last.Last, gap.Last)
				continue
			}
		}
		merged = append(merged, gap)
	}
	return merged
}
