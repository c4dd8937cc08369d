package ceremony

import (
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestRosterOfAnEarlierReleaseGetsNoSuccessorThatTheUpgradeWouldVoid(t *testing.T) {
	_, err := CreateSuccessor(testroster.NewThreePhaseGroup(4).NewRosterFile(), Change{Limits: evidence.ComputeDefaultLimits(4)})
	if err == nil || !strings.Contains(err.Error(), "quorate roster fetch") {
		t.Errorf("the error is %v, expected the advice to fetch the roster", err)
	}
}
