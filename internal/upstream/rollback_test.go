package upstream

import (
	"errors"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/attestation"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// The first 3 of 4 members have signed and attested a recovery that undoes the reader's epoch.
func TestRollbackNeedsAnHonestSignerOfEachQuorumOfTheUndoneRoster(t *testing.T) {
	first := testroster.NewFirstEpoch(4)
	rival := first.Recover(evidence.Recovery{SequenceFloor: 100}, first.GetStartHeads(), 0).File
	signed := &attestation.Attestation{
		Checkpoint: &evidence.Checkpoint{Signatures: []evidence.MemberSignature{{Member: 0}, {Member: 1}, {Member: 2}}},
	}
	for _, each := range []struct {
		renewed  []string
		expected error
	}{
		{[]string{"elm"}, nil},
		{[]string{"elm", "fir"}, ErrUnprovenRollback},
		{[]string{"elm", "node-0"}, ErrUnprovenRollback},
		{[]string{"node-0"}, ErrUnprovenRollback},
		{[]string{"node-3"}, nil},
	} {
		known := first.Adopt(first.NewSuccessor(nil, each.renewed), first.GetStartHeads(), 0).File
		if err := CheckRollback(known, rival, signed); !errors.Is(err, each.expected) || !IsRival(known, rival) || IsRival(rival, known) {
			t.Errorf("with new keys for %q the error is %v, expected %v", each.renewed, err, each.expected)
		}
	}
}
