package closing

import (
	"errors"
	"fmt"
	"testing"
)

var (
	withRolledBackRecovery = RecoveryConfig{HasLiar: true, LinkCount: 2, RestoreCount: 2}
	withLeftOutMember      = RecoveryConfig{HasLeftOutMember: true, LinkCount: 2, RestoreCount: 1}
	withNewerBackup        = RecoveryConfig{LinkCount: 2, RestoreCount: 1}
	withFalseClaim         = RecoveryConfig{HasLiar: true, HasIntactMember: true, LinkCount: 2, RestoreCount: 1}
	withoutRestore         = RecoveryConfig{HasLiar: true, LinkCount: 2, PowerLossCount: 2}
)

func TestRecoveryPropertiesHoldInAllStates(t *testing.T) {
	configs := []RecoveryConfig{
		withRolledBackRecovery, withLeftOutMember, withNewerBackup, withFalseClaim, withoutRestore,
		{HasLiar: true, HasIntactMember: true, LinkCount: 2, RestoreCount: 1, PowerLossCount: 1},
		{LinkCount: 2, WipeCount: 2, PowerLossCount: 1},
		{HasLiar: true, LinkCount: 2, RestoreCount: 1, PowerLossCount: 1},
	}
	if *isLong {
		configs = append(configs,
			RecoveryConfig{HasLeftOutMember: true, LinkCount: 2, RestoreCount: 2},
			RecoveryConfig{HasLiar: true, LinkCount: 3, RestoreCount: 3})
	}
	for _, config := range configs {
		t.Run(fmt.Sprintf("%+v", config), func(t *testing.T) {
			t.Parallel()
			checker := RecoveryChecker{RecoveryConfig: config}
			if err := checker.ExploreAll(); err != nil || checker.ResumedCount == 0 {
				t.Fatalf("the group has resumed in %d states, and the error is: %v", checker.ResumedCount, err)
			}
			t.Logf("%d states, %d after the group has resumed", checker.StateCount, checker.ResumedCount)
		})
	}
}

func TestEachMutationOfARecoveryViolatesItsProperty(t *testing.T) {
	for _, test := range []struct {
		mutation Mutation
		config   RecoveryConfig
		expected Property
	}{
		{VoteAfterRestore, withNewerBackup, UniqueSequence},
		{UseFixedStride, withRolledBackRecovery, UniqueSequence},
		{IgnoreSequenceLimit, RecoveryConfig{HasLiar: true, LinkCount: 3, RestoreCount: 1}, UniqueSequence},
		{TrustEveryRecovery, withRolledBackRecovery, UniqueSequence},
		{ClearLostStateAtAnswer, withRolledBackRecovery, UniqueSequence},
		{IgnoreLossReports, withFalseClaim, UniqueSequence},
		{IgnoreAbsentMembers, withFalseClaim, UniqueSequence},
		{TrustNoRecovery, withNewerBackup, NoNeedlessRecovery},
		{RecoverWithQuorum, withNewerBackup, Retention},
		{SealOnOneStatement, withoutRestore, NoNeedlessRecovery},
		{RecoverAtFirstStart, withoutRestore, NoNeedlessRecovery},
	} {
		t.Run(string(test.mutation), func(t *testing.T) {
			t.Parallel()
			checker := RecoveryChecker{RecoveryConfig: test.config}
			checker.Mutation = test.mutation
			err := checker.ExploreAll()
			if violation, isViolation := errors.AsType[*ViolationError](err); !isViolation || violation.Property != test.expected {
				t.Fatalf("the error after %d states is %v, expected a violation of %s", checker.StateCount, err, test.expected)
			}
		})
	}
}
