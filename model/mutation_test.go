//go:build !race

package model

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/model/search"
)

func TestCheckerCatchesEveryMutation(t *testing.T) {
	buildByzantine := func(parents []int, roundCount uint8, options ...option) Config {
		return buildConfig(4, parents, roundCount, append(options, addByzantineMember)...)
	}
	// Two quorums of n=4 share two voters, so a defect of rejoin takes two wipes to show.
	twoWipes := buildConfig(4, oneLink, 1, addWipe, addWipe)
	for _, test := range []struct {
		mutation Mutation
		violated search.Property
		config   Config
	}{
		{QuorumIs2FPlus1, Completeness, buildConfig(5, twoRoots, 1, addByzantineMember)},
		{EchoIgnoringLocks, ClosingCoverage, buildByzantine(twoRoots, 2)},
		{EchoTwiceInRound, EchoUniqueness, buildByzantine(twoRoots, 1)},
		{NeverReplace, ClosingProgress, buildByzantine(twoRoots, 2)},
		{ReplaceByAnyRound, ClosingCoverage, buildByzantine(twoRoots, 2)},
		{DropDescendants, Totality, buildByzantine(chainAndRoot, 2)},
		{LockWithoutPayloads, NoDeadlock, buildByzantine(oneLink, 1)},
		{EvictBeforeSync, RejoinProgress, buildByzantine(twoRoots, 2, addPowerLoss)},
		{ReadyIgnoringEchoes, ClosingCoverage, buildByzantine(twoRoots, 2)},
		{ReadyAboveLock, ClosingCoverage, buildByzantine(twoRoots, 3)},
		{ReadyWithoutLock, Completeness, buildByzantine(oneLink, 1)},
		{ReadyInExpiredRound, ClosingCoverage, buildByzantine(twoRoots, 2, addPowerLoss)},
		{ReadyBeforeSync, Completeness, buildByzantine(oneLink, 1, addPowerLoss)},
		{MixReadyRounds, ClosingCoverage, buildByzantine(twoRoots, 3)},
		{ForgetOutrankedEchoes, EchoUniqueness, buildByzantine(chainAndRoot, 3, addDeliveries)},
		{DeliverOnEchoes, Completeness, buildByzantine(oneLink, 1)},
		{CountFewReadies, Completeness, buildByzantine(oneLink, 1)},
		{CountFewReadies, Completeness, buildByzantine(oneLink, 0, addUpgrade)},
		{AskOnce, AnswerProgress, buildByzantine(chainAndRoot, 2)},
		{AnswerWhileSealed, Completeness, buildByzantine(oneLink, 1, addSeals)},
		{AnswerBeforeRejoin, Completeness, twoWipes},
		{DateLocksAtRejoin, Completeness, twoWipes},
		{SkipExpiryWait, EchoUniqueness, buildByzantine(twoRoots, 1, addPowerLoss)},
		{TrustNonEmptyDisk, Completeness, buildConfig(4, []int{-1, 0}, 1, addWipe, addWipe, addBackups)},
		{CountOneAnswerFewer, Completeness, twoWipes},
		{AwaitDelivery, RejoinProgress, buildByzantine(oneLink, 1)},
		{MergeNoLocks, Completeness, twoWipes},
		{MergeNoSeal, Completeness, buildConfig(4, oneLink, 1, addWipe, addWipe, addSeals)},
		{VoteAfterSeal, ClosingCoverage, buildByzantine(oneLink, 1, addSeals)},
		{VoteAfterSeal, ClosingCoverage, buildByzantine(oneLink, 0, addUpgrade)},
		{CoverNoMergedLocks, ClosingCoverage, buildConfig(4, oneLink, 1, addWipe, addWipe, addSeals)},
		{CoverOutrankedLocks, ClosingProgress, buildByzantine(twoRoots, 2)},
		{PreferHighestRound, ClosingCoverage, buildByzantine(chainAndRoot, 2)},
		{MergeInArrivalOrder, ClosingProgress, buildByzantine(chainAndRoot, 3)},
	} {
		t.Run(string(test.mutation), func(t *testing.T) {
			t.Parallel()
			test.config.Mutation = test.mutation
			_, err := ExploreAll(test.config)
			if search.GetViolatedProperty(err) != test.violated {
				t.Fatalf("result is %v, expected a violation of %s", err, test.violated)
			}
			t.Log(err)
		})
	}
}

// script is a written execution, for a counterexample that is too long for the search.
type script []step

func (s *script) sendItem(kind stepKind, link int, round uint8, voters ...int) {
	for _, index := range voters {
		*s = append(*s, step{kind, index, link, round})
	}
}

func (s *script) mergeAnswers(index int, peers ...int) {
	for _, peer := range peers {
		s.sendItem(mergeAnswer, peer, 0, index)
	}
}

func (s *script) rejoinVoter(index int, peers ...int) {
	s.mergeAnswers(index, peers...)
	s.sendItem(finishRejoin, 0, 0, index)
}

// requireViolation runs the enabled steps of s, which must violate expected under mutation and nothing without it.
func (s *script) requireViolation(t *testing.T, config Config, mutation Mutation, expected search.Property) {
	t.Helper()
	for config.Mutation, expected = range map[Mutation]search.Property{"": "", mutation: expected} {
		table := newRules(config)
		var current state
		var violated search.Property
		for _, next := range *s {
			if previous := current; violated == "" && table.isEnabled(&current, next) {
				table.ApplyStep(&current, next)
				violated = table.FindViolation(&previous, &current)
			}
		}
		if violated != expected || current.delivered == 0 {
			t.Errorf("mutation %q: violation is %q, expected %q; delivered %b", config.Mutation, violated, expected, current.delivered)
		}
	}
}

func TestLateAnswersLoseADeliveryAfterSuccessiveWipes(t *testing.T) {
	var steps script
	for _, kind := range []stepKind{echoLink, adoptLink, readyLink} {
		steps.sendItem(kind, 0, 1, 0, 1, 2, 3, 4)
	}
	steps.sendItem(restartWiped, 0, 0, 0)
	// Voter 0 collects two empty answers, although only one peer has lost state at a time.
	for _, peer := range []int{1, 2} {
		steps.sendItem(restartWiped, 0, 0, peer)
		steps.mergeAnswers(0, peer)
		steps.rejoinVoter(peer, 3, 4, 5, 6)
	}
	steps.rejoinVoter(0, 5, 6)
	steps.sendItem(restartWiped, 0, 0, 1, 2)
	steps.rejoinVoter(1, 0, 2, 5, 6)
	steps.rejoinVoter(2, 0, 1, 5, 6)
	steps.requireViolation(t, Config{MemberCount: 7, Parents: oneLink, RoundCount: 1, WipeCount: 5}, CountLateAnswers, Completeness)
}

func TestRollbacksWithoutMergedRoundsLoseADelivery(t *testing.T) {
	var steps script
	steps.sendItem(echoLink, 0, 1, 0, 1, 2)
	steps.sendItem(echoLink, 1, 2, 0, 1, 2)
	steps.sendItem(adoptLink, 0, 1, 0, 1, 2)
	steps.sendItem(copyDisk, 0, 0, 0, 1, 2)
	for _, kind := range []stepKind{echoLink, adoptLink, readyLink} {
		steps.sendItem(kind, 0, 3, 0, 1, 2)
	}
	for _, index := range []int{0, 1} {
		steps.sendItem(restartFromBackup, 0, 0, index)
		steps.rejoinVoter(index, 2, 3)
	}
	steps.requireViolation(t, buildConfig(4, twoRoots, 3, addWipe, addWipe, addBackups), MergeNoRounds, ClosingCoverage)
}
