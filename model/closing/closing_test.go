package closing

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
)

var isLong = flag.Bool("long", false, "also explore the configurations that take minutes")

var (
	withLiar     = Config{MemberCount: 4, LiarCount: 1, BallotCount: 2, RestartCount: 1}
	withWipes    = Config{MemberCount: 4, BallotCount: 1, WipeCount: 2}
	afterUpgrade = Config{MemberCount: 4, LiarCount: 1, BallotCount: 1, RestartCount: 1, HasFirstRelease: true}
)

func TestPropertiesHoldInAllStates(t *testing.T) {
	configs := []Config{withLiar, withWipes, afterUpgrade}
	if *isLong {
		configs = append(configs,
			Config{MemberCount: 4, LiarCount: 1, BallotCount: 3},
			Config{MemberCount: 4, BallotCount: 2, WipeCount: 1},
			Config{MemberCount: 4, LiarCount: 1, BallotCount: 2, HasFirstRelease: true},
			Config{MemberCount: 7, LiarCount: 1, BallotCount: 1, WipeCount: 1})
	}
	for _, config := range configs {
		t.Run(fmt.Sprintf("%+v", config), func(t *testing.T) {
			t.Parallel()
			checker := Checker{Config: config}
			if err := checker.ExploreAll(); err != nil || checker.DecidedCount == 0 {
				t.Fatalf("%d states have a decision, and the error is: %v", checker.DecidedCount, err)
			}
			t.Logf("%d states, %d with a decision", checker.StateCount, checker.DecidedCount)
		})
	}
}

func walkRandomly(checker *Checker, walkCount int) (err error) {
	for seed := 0; seed < walkCount && err == nil; seed++ {
		err = checker.WalkRandomly(rand.New(rand.NewPCG(uint64(seed), 0)))
	}
	return err
}

func TestPropertiesHoldWithALiarAndWipesInTurn(t *testing.T) {
	t.Parallel()
	checker := &Checker{Config: Config{MemberCount: 7, LiarCount: 1, BallotCount: 3, RestartCount: 1, WipeCount: 4}}
	if err := walkRandomly(checker, 2000); err != nil || checker.DecidedCount == 0 {
		t.Fatalf("%d states have a decision, and the error is: %v", checker.DecidedCount, err)
	}
	t.Logf("%d states, %d with a decision", checker.StateCount, checker.DecidedCount)
}

func TestEachMutationViolatesAProperty(t *testing.T) {
	for _, test := range []struct {
		mutation Mutation
		config   Config
	}{
		{ConfirmAfterSeal, withLiar},
		{IgnoreSealedHeight, withLiar},
		{PrepareWithoutLink, withLiar},
		{IgnoreLock, withLiar},
		{NeverUnlock, withLiar},
		{UnlockByOlderBallot, Config{MemberCount: 4, LiarCount: 1, BallotCount: 3}},
		{CommitAfterLaterPrepare, withLiar},
		{SkipRestartWait, withLiar},
		{RejoinWithoutSeal, withWipes},
		{RejoinWithoutLock, Config{MemberCount: 4, BallotCount: 2, WipeCount: 2}},
		{RejoinWithoutLink, withWipes},
		{IgnoreInheritedLock, afterUpgrade},
		{ReleaseOnOneDenial, afterUpgrade},
		{NeverReleaseClaim, afterUpgrade},
		{ForgetCertifiedClaim, afterUpgrade},
		{TrustOneClaim, afterUpgrade},
		{RequireLinkWithCertificate, afterUpgrade},
	} {
		t.Run(string(test.mutation), func(t *testing.T) {
			t.Parallel()
			checker := &Checker{Config: test.config}
			checker.Mutation = test.mutation
			err := walkRandomly(checker, 20_000)
			if err == nil {
				err = checker.ExploreAll()
			}
			violation, isViolation := errors.AsType[*ViolationError](err)
			if !isViolation {
				t.Fatalf("no violation in %d states", checker.StateCount)
			}
			t.Logf("%s, after %d states", violation.Property, checker.StateCount)
		})
	}
}
