package evidence_test

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestEveryValidRosterHasARecovery(t *testing.T) {
	t.Parallel()
	buildRecovery := func(memberCount int) error {
		_, err := testroster.NewFirstEpoch(memberCount).File.NewSelfSuccessor(evidence.Recovery{SequenceFloor: 1})
		return err
	}
	requireSuccess(buildRecovery(evidence.MaxClosingMemberCount))
	knownbug.ExpectFailure(t, "K91", buildRecovery(evidence.MaxClosingMemberCount+1))
}
