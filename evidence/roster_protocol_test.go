package evidence_test

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestOnlyASelfSuccessorRaisesTheProtocol(t *testing.T) {
	t.Parallel()
	const later = evidence.DefaultProtocol + 1
	upgraded, err := testroster.NewFirstEpoch(4).File.NewUpgradeSuccessor(later)
	requireSuccess(err)
	for _, test := range []struct {
		protocol                 uint64
		isSelfSuccessor, isValid bool
	}{
		{later, false, true},
		{later, true, true},
		{later + 1, true, true},
		{later + 1, false, false},
		{0, false, false},
		{0, true, false},
		{evidence.DefaultProtocol, true, false},
		{1 << 32, true, false},
	} {
		terms := upgraded.Roster.RosterTerms
		terms.Epoch, terms.PreviousDigest = 3, upgraded.Roster.GetDigest()
		terms.Protocol, terms.IsSelfSuccessor = test.protocol, test.isSelfSuccessor
		if _, err := upgraded.NewSuccessor(terms, upgraded.Addresses); (err == nil) != test.isValid {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}
