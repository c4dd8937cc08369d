package evidence

import (
	"errors"
	"slices"
)

// ErrOtherBranch reports evidence whose rosters supersede the given one, which a restore from backups may have undone.
// It is no verdict on the evidence: retired keys can sign such rosters too.
var ErrOtherBranch = errors.New("the roster file is of another branch")

// supersededError is ErrTwoSuccessors for evidence of epochs that a restore from backups has undone.
type supersededError struct {
	error
	// file has the evidence's epochs, and supersededBy.
	file *RosterFile
}

func (e *supersededError) Unwrap() error { return e.error }

// acceptSuperseded takes the results of mergeEvidenceRosters, and returns the evidence's own epochs for a *supersededError.
func acceptSuperseded(epochs *RosterFile, err error) (*RosterFile, error) {
	if superseded, isSuperseded := errors.AsType[*supersededError](err); isSuperseded {
		return superseded.file, nil
	}
	return epochs, err
}

// IsRolledBackBy reports whether rival proves that the group has restored backups that precede the last epoch of f, and
// has recovered without it. Both are verified, and have every closing. Of two such chains, that of the later recovery counts.
func (f *RosterFile) IsRolledBackBy(rival *RosterFile) bool { return f.FindRollbackFloor(rival) > 0 }

// FindRollbackFloor returns the sequence floor of the last recovery of rival that proves IsRolledBackBy, or 0.
//
// Retired keys can sign any recovery, so a quorum of the current keys of f must have signed it.
// Keys that f does not know may have signed those that follow it.
func (f *RosterFile) FindRollbackFloor(rival *RosterFile) uint64 {
	if _, err := f.MergeEpochs(rival); !errors.Is(err, ErrTwoSuccessors) {
		return 0
	}
	for _, file := range slices.Backward(rival.ListEpochs()) {
		floor := file.Roster.SequenceFloor
		if floor > f.GetSequenceFloor() && file.countClosingSigners(f.Roster) >= f.Roster.GetQuorumSize() {
			return floor
		}
	}
	return 0
}

// countClosingSigners returns the number of node keys of roster that have signed f.PreviousClosing.
func (f *RosterFile) countClosingSigners(roster *Roster) (signerCount int) {
	for _, vote := range f.PreviousClosing.Certificate.Votes {
		key := f.Predecessor.Roster.Members[vote.Voter].NodeKey
		if slices.ContainsFunc(roster.Members, func(member Member) bool { return member.NodeKey == key }) {
			signerCount++
		}
	}
	return signerCount
}

// findSupersedingFloor returns the greatest floor in the run of self-successors with which f departs from other, or 0.
// A later recovery does not count, since the keys that closed their last common epoch may have been retired before it.
func (f *RosterFile) findSupersedingFloor(other *RosterFile) (floor uint64) {
	for _, file := range f.ListEpochs() {
		if theirs := other.FindEpoch(file.Roster.Epoch); theirs != nil && theirs.Roster.digest == file.Roster.digest {
			continue
		} else if !file.Roster.IsSelfSuccessor {
			break
		}
		floor = max(floor, file.Roster.SequenceFloor)
	}
	return floor
}

// selectOutsideHistory returns the parts of ranges, which are of roster's epoch, that the group has not retained.
func (f *RosterFile) selectOutsideHistory(roster *Roster, ranges []SenderRange) []SenderRange {
	if f.supersededBy != nil {
		if f = f.supersededBy; f.FindRoster(roster.digest).digest != roster.digest {
			return ranges
		}
	}
	return selectInGaps(ranges, f.ListGaps())
}

func selectInGaps(ranges []SenderRange, gaps []Gap) []SenderRange {
	return subtractRanges(ranges, subtractRanges(ranges, convertGaps(gaps)))
}

func convertGaps(gaps []Gap) (ranges []SenderRange) {
	for _, gap := range gaps {
		ranges = append(ranges, SenderRange{Sender: gap.Sender, SequenceRange: gap.SequenceRange})
	}
	return ranges
}

// isInGaps reports whether sender has sequences above after and below next, and gaps has them all.
func isInGaps(gaps []Gap, sender string, after, next uint64) bool {
	between := SenderRange{Sender: sender, SequenceRange: SequenceRange{First: after + 1, Last: next - 1}}
	return after+1 < next && len(subtractRanges([]SenderRange{between}, convertGaps(gaps))) == 0
}

// subtractRanges returns the sequences of ranges that are not in removed, which has each sender's in ascending order.
func subtractRanges(ranges, removed []SenderRange) (remaining []SenderRange) {
	removedBySender := map[string][]SequenceRange{}
	for _, sequences := range removed {
		removedBySender[sequences.Sender] = append(removedBySender[sequences.Sender], sequences.SequenceRange)
	}
	for _, rest := range ranges {
		keepUpTo := func(last uint64) {
			if last = min(last, rest.Last); rest.First <= last {
				remaining = append(remaining, SenderRange{Sender: rest.Sender, SequenceRange: SequenceRange{First: rest.First, Last: last}})
			}
		}
		for _, sequences := range removedBySender[rest.Sender] {
			keepUpTo(sequences.First - 1)
			rest.First = max(rest.First, sequences.Last+1)
		}
		keepUpTo(rest.Last)
	}
	return remaining
}
