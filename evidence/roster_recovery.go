package evidence

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// Recovery is what a self-successor declares about the history before it. The zero value declares nothing.
type Recovery struct {
	// SequenceFloor is 0, or at least every sequence that any sender can have issued. Each sender continues above it.
	SequenceFloor uint64
	// Losses is in strictly ascending order of CompareLosses. The closing and SequenceFloor declare the links beyond the closing's heads.
	Losses []Loss
}

// Loss declares that the group has given up the links of Sender in Epoch from After.Height+1 to LastHeight.
type Loss struct {
	Epoch  uint64
	Sender string
	// After is the link that precedes them, or the start of the epoch's chain.
	After Position
	// LastHeight > After.Height, and LastSequence >= After.LastSequence.
	LastHeight, LastSequence uint64
}

// CompareLosses orders by Epoch, Sender and After.Height.
func CompareLosses(a, b Loss) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Sender, b.Sender), cmp.Compare(a.After.Height, b.After.Height))
}

// ComputeSequenceLimit returns the greatest sequence that a voter accepts at instant: the number of microseconds since 1970.
func ComputeSequenceLimit(instant Time) uint64 {
	return min(uint64(max(instant, 0))/uint64(time.Microsecond), MaxSequence)
}

// IsRecovery reports whether the epoch before t may have lost bulletins beyond the heads of its closing.
func (t *RosterTerms) IsRecovery() bool { return t.SequenceFloor > 0 }

// computeSelfSuccessorLimits returns the limits of r, which gain a StampWindow if r has three phases.
// The values are part of the roster format, and do not follow ComputeDefaultLimits.
func (r *Roster) computeSelfSuccessorLimits() Limits {
	limits := r.Limits
	switch {
	case r.IsTwoPhase():
	case len(r.Members) <= 100:
		limits.StampWindow = 8 * time.Millisecond
	default:
		limits.StampWindow = 50 * time.Millisecond
	}
	return limits
}

// NewSelfSuccessor returns the next epoch with the members, limits and addresses of f, and with
// two phases. It verifies only once it has its PreviousClosing.
func (f *RosterFile) NewSelfSuccessor(recovery Recovery) (*RosterFile, error) {
	return f.newSelfSuccessor(recovery, f.Roster.Protocol)
}

// NewUpgradeSuccessor is NewSelfSuccessor for an epoch with a later version of the peer protocol.
func (f *RosterFile) NewUpgradeSuccessor(protocol uint64) (*RosterFile, error) {
	if current := f.Roster.GetProtocol(); protocol <= current {
		return nil, fmt.Errorf("protocol is %d, expected a later one than %d", protocol, current)
	}
	return f.newSelfSuccessor(Recovery{}, protocol)
}

// ChangesProtocol reports whether f's epoch has another peer protocol than its predecessor.
func (f *RosterFile) ChangesProtocol() bool {
	return f.Predecessor != nil && f.Roster.Protocol != f.Predecessor.Roster.Protocol
}

func (f *RosterFile) newSelfSuccessor(recovery Recovery, protocol uint64) (*RosterFile, error) {
	current := f.Roster
	file, err := newUnsignedFile(f, RosterTerms{
		ClusterID: current.ClusterID, Epoch: current.Epoch + 1, PreviousDigest: current.digest, Protocol: protocol,
		Limits: current.computeSelfSuccessorLimits(), Members: current.Members, IsSelfSuccessor: true, Recovery: recovery,
	})
	if err != nil {
		return nil, err
	}
	file.Addresses = slices.Clone(f.Addresses)
	return file, nil
}

// AppendRecovery appends: sequence floor u64 | the encoding of AppendLosses.
func AppendRecovery(buffer []byte, recovery Recovery) []byte {
	return AppendLosses(codec.AppendUint64(buffer, recovery.SequenceFloor), recovery.Losses)
}

// ReadRecovery reads the encoding of AppendRecovery. NewSelfSuccessor validates the result.
func ReadRecovery(reader *Reader) Recovery {
	return Recovery{SequenceFloor: readCounter(reader, "sequence floor", 0), Losses: ReadLosses(reader)}
}

// AppendLosses appends:
//
//	count u32 | for each: epoch u64 | sender bytes8 | after: height u64 | last sequence u64 | digest [32]
//	last height u64 | last sequence u64
func AppendLosses(buffer []byte, losses []Loss) []byte {
	return codec.AppendList(buffer, losses, func(buffer []byte, loss Loss) []byte {
		buffer = codec.AppendBytes8(codec.AppendUint64(buffer, loss.Epoch), loss.Sender)
		buffer = codec.AppendUint64(codec.AppendUint64(buffer, loss.After.Height), loss.After.LastSequence)
		return codec.AppendUint64(codec.AppendUint64(AppendDigest(buffer, loss.After.Digest), loss.LastHeight), loss.LastSequence)
	})
}

// ReadLosses reads the encoding of AppendLosses.
func ReadLosses(reader *Reader) []Loss {
	return codec.ReadList(reader, "losses", math.MaxInt32, func() Loss {
		return Loss{
			Epoch: readCounter(reader, "epoch", 1), Sender: string(reader.ReadBytes8()),
			After: Position{
				Height: readCounter(reader, "height", 0), LastSequence: readCounter(reader, "last sequence", 0), Digest: ReadDigest(reader),
			},
			LastHeight: readCounter(reader, "height", 1), LastSequence: readCounter(reader, "last sequence", 0),
		}
	})
}

// GetSequenceFloor returns the greatest floor of f and its predecessors, which is the last.
func (f *RosterFile) GetSequenceFloor() uint64 {
	if recovery := f.FindLastRecovery(); recovery != nil {
		return recovery.Roster.SequenceFloor
	}
	return 0
}

// FindLastRecovery returns f or its latest predecessor that is a recovery, or nil.
func (f *RosterFile) FindLastRecovery() *RosterFile {
	for f != nil && !f.Roster.IsRecovery() {
		f = f.Predecessor
	}
	return f
}

// validateSelfSuccession keeps node keys, which alone authorize a self-successor, from changing what identity keys have signed.
func (f *RosterFile) validateSelfSuccession() error {
	roster, previous := f.Roster, f.Predecessor.Roster
	if roster.Limits != previous.computeSelfSuccessorLimits() || !slices.Equal(roster.Members, previous.Members) {
		return fmt.Errorf("self-successor differs from epoch %d in its members or limits", previous.Epoch)
	}
	floor, previousFloor := roster.SequenceFloor, f.Predecessor.GetSequenceFloor()
	if roster.IsRecovery() && (floor <= previousFloor || floor > MaxSequence) {
		return fmt.Errorf("sequence_floor is %d, expected %d to %d", floor, previousFloor+1, uint64(MaxSequence))
	}
	for index, loss := range roster.Losses {
		if index > 0 && CompareLosses(roster.Losses[index-1], loss) >= 0 {
			return fmt.Errorf("/losses/%d is out of order, expected ascending epoch, sender and after_height", index)
		}
		if err := f.Predecessor.validateLoss(loss); err != nil {
			return fmt.Errorf("/losses/%d: %w", index, err)
		}
	}
	return nil
}

func (f *RosterFile) validateLoss(loss Loss) error {
	file := f.FindEpoch(loss.Epoch)
	if file == nil {
		return fmt.Errorf("epoch is %d, expected 1 to %d", loss.Epoch, f.Roster.Epoch)
	}
	if _, found := file.Roster.FindMember(loss.Sender); !found {
		return fmt.Errorf("sender is %.64q, expected a member of epoch %d", loss.Sender, loss.Epoch)
	}
	if loss.LastHeight <= loss.After.Height || loss.LastSequence < loss.After.LastSequence ||
		max(loss.LastHeight, loss.LastSequence) > MaxSequence {
		return fmt.Errorf("last_height and last_sequence are %d and %d, expected %d and %d to %d",
			loss.LastHeight, loss.LastSequence, loss.After.Height+1, loss.After.LastSequence, uint64(MaxSequence))
	}
	return nil
}

// verifySelfSuccessor requires the closing, which is the only authorization of f.
func (f *RosterFile) verifySelfSuccessor() error {
	if f.PreviousClosing == nil {
		return errors.New("roster is not fully signed: a self-successor needs previous_closing")
	}
	for sender, head := range f.PreviousClosing.Heads {
		if f.Roster.IsRecovery() && head.LastSequence > f.Roster.SequenceFloor {
			return fmt.Errorf("sequence_floor is %d, expected at least %d, the last sequence of %s",
				f.Roster.SequenceFloor, head.LastSequence, f.Roster.Members[sender].Name)
		}
	}
	return nil
}

type lossJSON struct {
	Epoch         uint64 `json:"epoch"`
	Sender        string `json:"sender"`
	AfterHeight   uint64 `json:"after_height"`
	AfterSequence uint64 `json:"after_sequence"`
	AfterDigest   Digest `json:"after_digest"`
	LastHeight    uint64 `json:"last_height"`
	LastSequence  uint64 `json:"last_sequence"`
}

func encodeLosses(losses []Loss) (forms []lossJSON) {
	for _, loss := range losses {
		forms = append(forms, lossJSON{
			Epoch: loss.Epoch, Sender: loss.Sender, LastHeight: loss.LastHeight, LastSequence: loss.LastSequence,
			AfterHeight: loss.After.Height, AfterSequence: loss.After.LastSequence, AfterDigest: loss.After.Digest,
		})
	}
	return forms
}

func decodeLosses(forms []lossJSON) (losses []Loss) {
	for _, form := range forms {
		losses = append(losses, Loss{
			Epoch: form.Epoch, Sender: form.Sender, LastHeight: form.LastHeight, LastSequence: form.LastSequence,
			After: Position{Height: form.AfterHeight, LastSequence: form.AfterSequence, Digest: form.AfterDigest},
		})
	}
	return losses
}
