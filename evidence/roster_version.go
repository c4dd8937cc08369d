package evidence

import (
	"errors"
	"fmt"
	"math"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// MaxRosterVersion is the latest format version of a roster. A roster has version 1 unless it has an optional term.
const MaxRosterVersion = 2

// The tags of the optional terms. A new term gets the next tag, which changes the digest of no existing roster.
const (
	termStart = iota + 1
	termSelfSuccessor
	termStampWindow
	termProtocol
)

// DefaultProtocol is the version of the peer protocol in a roster that names none.
const DefaultProtocol = 5

// GetProtocol returns the version of the peer protocol that the members speak in this epoch.
func (t *RosterTerms) GetProtocol() uint64 { return max(t.Protocol, DefaultProtocol) }

// appendOptionalTerms appends each term that t has, in this order:
//
//	termStart u8 | start i64
//	termSelfSuccessor u8 | the encoding of AppendRecovery
//	termStampWindow u8 | stamp window (ns) u64
//	termProtocol u8 | protocol u64
func (t *RosterTerms) appendOptionalTerms(buffer []byte) []byte {
	if t.Start != 0 {
		buffer = codec.AppendUint64(append(buffer, termStart), uint64(t.Start))
	}
	if t.IsSelfSuccessor {
		buffer = AppendRecovery(append(buffer, termSelfSuccessor), t.Recovery)
	}
	if t.IsTwoPhase() {
		buffer = codec.AppendUint64(append(buffer, termStampWindow), uint64(t.Limits.StampWindow))
	}
	if t.Protocol != 0 {
		buffer = codec.AppendUint64(append(buffer, termProtocol), t.Protocol)
	}
	return buffer
}

func (t *RosterTerms) getVersion() int {
	if len(t.appendOptionalTerms(nil)) == 0 {
		return 1
	}
	return MaxRosterVersion
}

// getVersion returns the greatest version of f and its predecessors.
func (f *RosterFile) getVersion() (version int) {
	for _, file := range f.ListEpochs() {
		version = max(version, file.Roster.getVersion())
	}
	return version
}

func (t *RosterTerms) validateOptionalTerms() error {
	switch {
	case t.Start < 0 || t.Start > 0 && t.Epoch != 1:
		return fmt.Errorf("start is %s in epoch %d, expected a time after 1970, and only in epoch 1", t.Start, t.Epoch)
	case t.Protocol != 0 && (t.Protocol <= DefaultProtocol || t.Protocol > math.MaxUint32 || !t.IsTwoPhase()):
		return fmt.Errorf("protocol is %d, expected %d to %d, and only with stamp_window",
			t.Protocol, DefaultProtocol+1, uint32(math.MaxUint32))
	case t.IsSelfSuccessor && t.Epoch == 1:
		return errors.New("self_successor is set, expected a predecessor")
	case !t.IsSelfSuccessor && (t.IsRecovery() || len(t.Losses) > 0):
		return errors.New("sequence_floor or losses is present, expected neither without self_successor")
	}
	return nil
}
