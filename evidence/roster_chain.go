package evidence

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
)

// ErrTwoSuccessors reports two rosters of one epoch that have the same predecessor.
var ErrTwoSuccessors = errors.New("two successors")

// validateSuccession checks f's terms against those of its predecessor.
func (f *RosterFile) validateSuccession() error {
	roster := f.Roster
	if f.Predecessor == nil {
		if roster.Epoch != 1 {
			return fmt.Errorf("epoch is %d, expected 1 in a roster without predecessors", roster.Epoch)
		}
		return nil
	}
	previous := f.Predecessor.Roster
	var removed []string
	for _, member := range previous.Members {
		if _, found := roster.FindMember(member.Name); !found {
			removed = append(removed, member.Name)
		}
	}
	// The closing's q voters hold the epoch's links, and f of them may lie.
	maxRemovedCount := previous.GetQuorumSize() - previous.GetFaultBound() - 1
	switch {
	case roster.ClusterID != previous.ClusterID:
		return fmt.Errorf("wrong predecessor: cluster_id is %s, expected %s", roster.ClusterID, previous.ClusterID)
	case roster.Epoch != previous.Epoch+1 || roster.PreviousDigest != previous.digest:
		return fmt.Errorf("wrong predecessor: epoch is %d and previous_digest is %s, expected %d and %s",
			roster.Epoch, roster.PreviousDigest, previous.Epoch+1, previous.digest)
	case len(removed) > maxRemovedCount:
		return fmt.Errorf("roster removes %d members (%s), limit is %d in one epoch, so that a member with all bulletins stays",
			len(removed), joinNames(removed), maxRemovedCount)
	case previous.IsTwoPhase() && !roster.IsTwoPhase():
		return fmt.Errorf("stamp_window is 0 or missing, expected a positive one, as in epoch %d", previous.Epoch)
	case roster.Protocol < previous.Protocol || roster.Protocol > previous.Protocol && !roster.IsSelfSuccessor:
		return fmt.Errorf("protocol is %d, expected %d as in epoch %d, or a later one in a self-successor",
			roster.GetProtocol(), previous.GetProtocol(), previous.Epoch)
	case roster.IsSelfSuccessor:
		return f.validateSelfSuccession()
	}
	return nil
}

// ListEpochs returns f's predecessors, from epoch 1, and then f. It returns nil if f is nil.
func (f *RosterFile) ListEpochs() (files []*RosterFile) {
	for ; f != nil; f = f.Predecessor {
		files = append(files, f)
	}
	slices.Reverse(files)
	return files
}

// FindEpoch returns the file of epoch among f and its predecessors, or nil.
func (f *RosterFile) FindEpoch(epoch uint64) *RosterFile {
	for f != nil && f.Roster.Epoch != epoch {
		f = f.Predecessor
	}
	return f
}

// FindRoster returns the roster with digest among those of f and its predecessors, or else f.Roster.
func (f *RosterFile) FindRoster(digest Digest) *Roster {
	for _, file := range f.ListEpochs() {
		if file.Roster.digest == digest {
			return file.Roster
		}
	}
	return f.Roster
}

// GetAdopted returns the file of the last epoch up to which f has every closing.
func (f *RosterFile) GetAdopted() *RosterFile {
	adopted := f
	for ; f.Predecessor != nil; f = f.Predecessor {
		if f.PreviousClosing == nil {
			adopted = f.Predecessor
		}
	}
	return adopted
}

// ComputeStartSequences returns each member's last used sequence before f's epoch, also if it was removed
// and added again. A sequence floor counts as used by every name. It counts only the closings that f has.
func (f *RosterFile) ComputeStartSequences() []uint64 {
	starts, earlier := make([]uint64, f.Roster.GetMemberCount()), f.listEarlierSequences()
	for index, member := range f.Roster.Members {
		starts[index] = max(earlier[member.Name], f.GetSequenceFloor())
	}
	return starts
}

// listEarlierSequences returns, by name, the last sequence before f's epoch of each member of an earlier one.
func (f *RosterFile) listEarlierSequences() map[string]uint64 {
	sequences := map[string]uint64{}
	for file := f; file.Predecessor != nil; file = file.Predecessor {
		if file.PreviousClosing == nil {
			continue
		}
		for sender, head := range file.PreviousClosing.Heads {
			name := file.Predecessor.Roster.Members[sender].Name
			sequences[name] = max(sequences[name], head.LastSequence)
		}
	}
	return sequences
}

// MergeEpochs returns a file with the epochs and the closings of both f and other, and with f's addresses
// and signatures where both have an epoch. It fails if they have no epoch in common or disagree on one.
func (f *RosterFile) MergeEpochs(other *RosterFile) (*RosterFile, error) {
	firstEpoch := min(f.ListEpochs()[0].Roster.Epoch, other.ListEpochs()[0].Roster.Epoch)
	var merged *RosterFile
	hasCommonEpoch := false
	for epoch := firstEpoch; epoch <= max(f.Roster.Epoch, other.Roster.Epoch); epoch++ {
		own, theirs := f.FindEpoch(epoch), other.FindEpoch(epoch)
		if own == nil && theirs == nil {
			break
		}
		copied := *cmp.Or(own, theirs)
		if own != nil && theirs != nil {
			if err := own.requireSameEpoch(theirs); err != nil {
				return nil, err
			}
			copied.PreviousClosing, hasCommonEpoch = cmp.Or(own.PreviousClosing, theirs.PreviousClosing), true
		}
		copied.Predecessor, merged = merged, &copied
	}
	if !hasCommonEpoch {
		return nil, fmt.Errorf("the rosters of epochs %d and %d have no epoch in common: use a roster file with its predecessors",
			f.Roster.Epoch, other.Roster.Epoch)
	}
	return merged, nil
}

func (f *RosterFile) requireSameEpoch(other *RosterFile) error {
	own, theirs := f.Roster, other.Roster
	switch {
	case own.digest != theirs.digest && (own.Epoch == 1 || own.PreviousDigest != theirs.PreviousDigest):
		return fmt.Errorf("wrong predecessor: the roster of epoch %d is %s, expected %s: it is of another cluster",
			own.Epoch, theirs.digest, own.digest)
	case own.digest != theirs.digest:
		return fmt.Errorf("%w: the roster of epoch %d is %s, expected %s: the group adopts only one of them",
			ErrTwoSuccessors, own.Epoch, theirs.digest, own.digest)
	case f.PreviousClosing != nil && other.PreviousClosing != nil && !slices.Equal(f.PreviousClosing.Heads, other.PreviousClosing.Heads):
		return fmt.Errorf("epoch %d has two different closings: more members than it tolerates were faulty, or their keys have leaked",
			own.Epoch-1)
	}
	return nil
}

// encodeEvidenceRosters returns all epochs without what could change unnoticed: addresses and surplus approvals.
func (f *RosterFile) encodeEvidenceRosters() (forms []RosterJSON) {
	for _, file := range f.ListEpochs() {
		form := file.encodeRoster()
		for index := range form.Members {
			form.Members[index].Address = ""
		}
		form.Approvals = form.Approvals[:file.countRequiredApprovals()]
		forms = append(forms, form)
	}
	return forms
}

func (f *RosterFile) countRequiredApprovals() int {
	if f.Predecessor == nil || f.Roster.IsSelfSuccessor {
		return 0
	}
	return f.Predecessor.Roster.GetQuorumSize()
}

// mergeEvidenceRosters verifies forms, a result of encodeEvidenceRosters or nil, and merges them into f.
// rosterDigest is the one that the evidence names.
func (f *RosterFile) mergeEvidenceRosters(forms []RosterJSON, rosterDigest Digest) (*RosterFile, error) {
	if forms == nil {
		return f, f.FindRoster(rosterDigest).requireRosterDigest(rosterDigest)
	}
	var file *RosterFile
	for index := range forms {
		var err error
		if file, err = decodeEvidenceRoster(file, &forms[index]); err != nil {
			return nil, fmt.Errorf("/rosters/%d: %w", index, err)
		}
		if err := f.requireSameGroup(file); err != nil {
			return nil, newForeignRosterError(err)
		}
	}
	if len(forms) < 2 || file.Roster.digest != rosterDigest {
		return nil, fmt.Errorf("/rosters does not lead from epoch 1 to a later roster with digest %s", rosterDigest)
	}
	merged, err := f.MergeEpochs(file)
	if errors.Is(err, ErrTwoSuccessors) && f.findSupersedingFloor(file) > file.GetSequenceFloor() {
		file.supersededBy, err = f, &supersededError{error: err, file: file}
	} else if errors.Is(err, ErrTwoSuccessors) && file.findSupersedingFloor(f) > f.GetSequenceFloor() {
		return nil, fmt.Errorf("%w: the evidence names a later recovery without its last epochs, so ask the members for theirs: %w",
			ErrOtherBranch, err)
	}
	if err != nil {
		return nil, newForeignRosterError(err)
	}
	return merged, nil
}

// requireSameGroup fails if file is of epoch 1, and f has another first roster. Anyone can sign the successors of such a one.
func (f *RosterFile) requireSameGroup(file *RosterFile) error {
	if file.Predecessor != nil || f.FindEpoch(1) == nil {
		return nil
	}
	return f.FindEpoch(1).requireSameEpoch(file)
}

func newForeignRosterError(cause error) error {
	return fmt.Errorf("the evidence does not follow from the given roster: %w", cause)
}

func decodeEvidenceRoster(predecessor *RosterFile, form *RosterJSON) (*RosterFile, error) {
	file, err := decodeRoster(predecessor, form, false)
	if err != nil {
		return nil, err
	}
	if predecessor != nil && (file.PreviousClosing == nil || len(form.Approvals) != file.countRequiredApprovals()) {
		return nil, fmt.Errorf("roster needs previous_closing and exactly %d approvals", file.countRequiredApprovals())
	}
	return file, file.VerifyLastEpoch()
}

// epochScope is a roster with the closings that bound its links.
type epochScope struct {
	// visitLink is nil, or as in exportVisitor.
	visitLink func(*Roster, *ExportManifest, *Link)
	roster    *Roster
	// starts is a result of ComputeStartSequences, and closing ends the epoch. Either is nil if unknown.
	starts  []uint64
	closing *Closing
	// floor is the SequenceFloor of closing's successor. Unless it is 0, the epoch may have had links beyond the closing.
	floor uint64
	// epochs has roster. It is nil if the verifier has no roster file.
	epochs *RosterFile
	// startTime and hasStartTime are the results of GetStartTime.
	startTime    Time
	hasStartTime bool
	// isSerial limits the verification of an export to one core.
	isSerial bool
}

// findScope requires that f or a predecessor has rosterDigest.
func (f *RosterFile) findScope(rosterDigest Digest) *epochScope {
	file := f.FindEpoch(f.FindRoster(rosterDigest).Epoch)
	scope := &epochScope{roster: file.Roster, epochs: f, starts: file.ComputeStartSequences()}
	scope.startTime, scope.hasStartTime = file.GetStartTime()
	if successor := f.FindEpoch(file.Roster.Epoch + 1); successor != nil {
		scope.closing = successor.PreviousClosing
	}
	if scope.closing != nil {
		scope.floor = f.FindEpoch(file.Roster.Epoch + 1).Roster.SequenceFloor
	}
	return scope
}

func (s *epochScope) requireSequences(sender int, sequences SequenceRange) error {
	name := s.roster.Members[sender].Name
	if s.starts != nil && sequences.First <= s.starts[sender] {
		return fmt.Errorf("%s has sequence %d in epoch %d, but earlier epochs have its sequences up to %d",
			name, sequences.First, s.roster.Epoch, s.starts[sender])
	}
	if s.closing != nil && sequences.Last > max(s.closing.Heads[sender].LastSequence, s.floor) {
		return fmt.Errorf("%s has sequence %d in epoch %d, which closed at its sequence %d: the group never delivered this bulletin",
			name, sequences.Last, s.roster.Epoch, s.closing.Heads[sender].LastSequence)
	}
	return nil
}

func (s *epochScope) requirePosition(sender int, height uint64, digest Digest) error {
	if s.closing == nil {
		return nil
	}
	if end := s.closing.Heads[sender]; height > end.Height && s.floor == 0 || height == end.Height && digest != end.Digest {
		return fmt.Errorf("ready entry %s of %s at height %d is not on the chain that the closing of epoch %d names",
			digest, s.roster.Members[sender].Name, height, s.roster.Epoch)
	}
	return nil
}

// CheckCheckpointBounds requires that checkpoint lies between those closings of f that start and end the epoch of roster,
// which is that of f or a predecessor. Retired keys can sign one that does not. It verifies no signature.
func (f *RosterFile) CheckCheckpointBounds(roster *Roster, checkpoint *Checkpoint) error {
	scope := f.findScope(roster.digest)
	scope.floor = 0
	return scope.requireCheckpoints(&CheckpointPeriod{End: checkpoint})
}

func (s *epochScope) requireCheckpoints(period *CheckpointPeriod) error {
	for _, checkpoint := range period.listCheckpoints() {
		if err := cmp.Or(s.requireAfterStart(checkpoint), s.requireBeforeClosing(checkpoint)); err != nil {
			return err
		}
	}
	return nil
}

// requireAfterStart keeps checkpoint from hiding bulletins of earlier epochs: by its time as the start of a period, or by
// its lengths as the end.
func (s *epochScope) requireAfterStart(checkpoint *Checkpoint) error {
	if s.hasStartTime && checkpoint.Latest < s.startTime {
		return fmt.Errorf("checkpoint lasts until %s, but epoch %d did not begin before %s", checkpoint.Latest, s.roster.Epoch, s.startTime)
	}
	for sender, start := range s.starts {
		if sequence := checkpoint.Lengths[sender].LastSequence; sequence < start {
			return fmt.Errorf("checkpoint has sequence %d of %s in epoch %d, but earlier epochs have its sequences up to %d",
				sequence, s.roster.Members[sender].Name, s.roster.Epoch, start)
		}
	}
	return nil
}

// requireBeforeClosing relies on the rule that a member signs no checkpoint once it takes part in a closing.
func (s *epochScope) requireBeforeClosing(checkpoint *Checkpoint) error {
	if s.closing == nil {
		return nil
	}
	if expiry := s.closing.Certificate.Expiry; checkpoint.Earliest > expiry {
		return fmt.Errorf("checkpoint is at %s, but epoch %d had closed by %s: retired keys signed it",
			checkpoint.Earliest, s.roster.Epoch, expiry)
	}
	for sender, length := range checkpoint.Lengths {
		end := s.closing.Heads[sender]
		if length.Height > end.Height && s.floor == 0 || length.LastSequence > max(end.LastSequence, s.floor) {
			return fmt.Errorf("checkpoint has height %d and sequence %d of %s, but epoch %d closed at height %d and sequence %d",
				length.Height, length.LastSequence, s.roster.Members[sender].Name, s.roster.Epoch, end.Height, end.LastSequence)
		}
	}
	return nil
}

// GetStartTime returns a time before which no honest member ran f's epoch. isKnown is false without PreviousClosing.
func (f *RosterFile) GetStartTime() (start Time, isKnown bool) {
	if f.PreviousClosing == nil {
		return 0, false
	}
	return f.Predecessor.Roster.limitToEpoch(f.PreviousClosing, math.MaxInt64), true
}

// limitToEpoch returns instant or, if that is earlier, the stamp's Earliest of closing, which ends r's epoch or is nil.
// From then on the next epoch may have delivered bulletins, which no statement under r covers.
func (r *Roster) limitToEpoch(closing *Closing, instant Time) Time {
	if closing == nil {
		return instant
	}
	stamp, _ := r.ComputeStamp(closing.Certificate, closing.Certificate.Entries[0]) // No vote of a closing rejects an entry.
	return min(instant, stamp.Earliest)
}

// requireCoverage checks the ranges and the last links of an export.
func (s *epochScope) requireCoverage(coverage *exportCoverage) error {
	for sender, sequences := range coverage.ranges {
		if sequences.GetCount() == 0 {
			continue
		}
		head := coverage.heads[sender]
		if err := cmp.Or(s.requireSequences(sender, sequences), s.requirePosition(sender, head.Height, head.Digest)); err != nil {
			return err
		}
	}
	return nil
}
