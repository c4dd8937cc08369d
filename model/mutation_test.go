// The checker shares no memory between goroutines, and the race detector slows it twelvefold.
//go:build !race

package model

import (
	"errors"
	"slices"
	"testing"
)

func TestCheckerCatchesEveryMutation(t *testing.T) {
	const walkCount = 20_000
	exploreAll, exploreRandomly := (*Checker).ExploreAll, func(c *Checker) error { return c.ExploreRandomly(walkCount) }
	liar, honest := addLongBatches(buildByzantineSender(4, 1, 5, 0)), buildHonestSender(4, 1, 6, 0)
	// Two quorums of n=4 share two voters, so a defect of rejoin takes two wipes to show.
	twoWipes := omitIntactRestarts(buildByzantineSender(4, 0, 2, 2))
	for _, test := range []struct {
		mutation Mutation
		violated Property
		config   Config
		explore  func(*Checker) error
	}{
		{QuorumIs2FPlus1, Agreement, buildByzantineSender(5, 1, 2, 0), exploreAll},
		{NeverRelease, NoDeadlock, honest, exploreRandomly},
		{ReleaseWithoutCertificate, Agreement, honest, exploreRandomly},
		{ReleaseOnChain, Agreement, buildHonestSender(4, 1, 9, 0), exploreRandomly},
		{ReleaseAnyIncarnation, Agreement, honest, exploreRandomly},
		{ReleaseDescendants, Agreement, liar, exploreRandomly},
		{SkipChainCertificates, NoDeadlock, honest, exploreRandomly},
		{EchoOpeningAtPromise, EchoUniqueness, honest, exploreRandomly},
		{EchoOpeningIgnoringLocks, Agreement, honest, exploreRandomly},
		{EchoOpeningPastAFork, Agreement, buildByzantineSender(4, 1, 3, 0), exploreAll},
		{EchoOpeningIgnoringHead, Agreement, liar, exploreRandomly},
		{EchoBatchBelowPromise, EchoUniqueness, liar, exploreRandomly},
		{EchoCertifiedSequence, EchoUniqueness, liar, exploreRandomly},
		{EchoBatchIgnoringLocks, EchoUniqueness, liar, exploreRandomly},
		{CompareEchoLocksByNumber, NoDeadlock, buildHonestSender(4, 1, 3, 1), exploreAll},
		{AcceptReadyBelowPromise, Agreement, honest, exploreRandomly},
		{AcceptReadyIgnoringLocks, Agreement, liar, exploreRandomly},
		{KeepContradictedLocks, NoDeadlock, liar, exploreRandomly},
		{DeliverUnconfirmed, Completeness, liar, exploreRandomly},
		{CountFewConfirmations, Completeness, liar, exploreRandomly},
		{ConfirmReadyLock, Totality, liar, exploreRandomly},
		{ConfirmOnlyAtPromise, Totality, liar, exploreRandomly},
		{ConfirmOnlyUnforked, Totality, twoWipes, exploreAll},
		{IgnoreWindow, Totality, limitWindow(liar, 2), exploreRandomly},
		{ImplyOneLinkMore, Totality, limitWindow(liar, 2), exploreRandomly},
		{ReadRejoiningHead, Completeness, twoWipes, exploreAll},
		{MergeHeadAsLock, Completeness, twoWipes, exploreAll},
		{AwaitHeadDelivery, NoDeadlock, buildHonestSender(4, 1, 1, 1), exploreAll},
		{FillWindow, NoDeadlock, limitWindow(honest, 2), exploreRandomly},
		{SkipExpiryWait, Agreement, twoWipes, exploreAll},
		{TrustNonEmptyDisk, Agreement, addBackups(twoWipes, 2), exploreAll},
		{CountOneAnswerFewer, Agreement, twoWipes, exploreAll},
		{MergeNoHead, Agreement, twoWipes, exploreAll},
		{MergeNoReadyLocks, Agreement, twoWipes, exploreAll},
		{MergeNoEchoLocks, EchoUniqueness, twoWipes, exploreAll},
		{MergeNoPromise, Agreement, twoWipes, exploreAll},
		{MergeOnePromise, EchoUniqueness, twoWipes, exploreAll},
		{MergeOneReadyLock, Agreement, twoWipes, exploreAll},
		{OmitNonce, NoFalseEquivocation, honest, exploreRandomly},
		{ReopenFromLongest, NoDeadlock, honest, exploreRandomly},
		{IgnoreEqualNumber, NoDeadlock, honest, exploreRandomly},
		{IgnoreOffChainLocks, NoDeadlock, honest, exploreRandomly},
	} {
		t.Run(string(test.mutation), func(t *testing.T) {
			t.Parallel()
			test.config.Mutation = test.mutation
			err := test.explore(&Checker{Config: test.config, Properties: []Property{test.violated}})
			requireViolation(t, err, test.violated)
		})
	}
}

// At n=7 the sender and the node that delivers are the two faults. Resubmitting every lock does not repair the loss.
func TestUnconfirmedDeliveryIsLostWithItsOnlyCertificate(t *testing.T) {
	withOpening, withSecondStamp := newHistory(), newHistory()
	withOpening.appendBatch(root, 1)
	withOpening.appendOpening(root, 2)
	withSecondStamp.appendLink(withSecondStamp.links[withSecondStamp.appendBatch(root, 1)])
	wipe := omitIntactRestarts(buildByzantineSender(7, 1, 2, 1))
	wipe.OmitsStops = true
	for attackName, links := range map[string]history{"opening entry": withOpening, "two stamps": withSecondStamp} {
		for faultName, config := range map[string]Config{"wipe": wipe, "permanent stop": buildByzantineSender(7, 1, 2, 0)} {
			t.Run(attackName+", "+faultName, func(t *testing.T) {
				t.Parallel()
				config.Mutation = DeliverUnconfirmed
				checker := Checker{Config: config, Properties: []Property{Totality}}
				requireViolation(t, checker.exploreHistory(links), Totality)
			})
		}
	}
}

func requireViolation(t *testing.T, err error, expected Property) {
	t.Helper()
	if violation, isViolation := errors.AsType[*ViolationError](err); !isViolation || violation.Property != expected {
		t.Fatalf("result is %v, expected a violation of %s", err, expected)
	}
	t.Log(err)
}

// The shortest fork under CountLateAnswers takes five wipes at n=7, which neither search reaches.
func TestLateAnswersForkAfterSuccessiveWipes(t *testing.T) {
	const firstStamp, secondStamp = 1, 2
	var script []step
	send := func(kind stepKind, link uint8, voters ...uint8) {
		for _, index := range voters {
			script = append(script, step{kind, index, link})
		}
	}
	merge := func(index uint8, peers ...uint8) {
		for _, peer := range peers {
			send(mergeHonestAnswer, peer, index)
		}
	}
	rejoin := func(index uint8, peers ...uint8) {
		merge(index, peers...)
		send(finishRejoin, 0, index)
	}
	send(echoSubject, firstStamp, 0, 1, 2, 3, 4)
	send(acceptReady, firstStamp, 0, 1, 2, 3, 4)
	send(restartWiped, 0, 0)
	lateAnswerIndex := len(script) + 1
	// Voter 0 collects two empty answers, although only one peer has lost state at a time.
	for _, peer := range []uint8{1, 2} {
		send(restartWiped, 0, peer)
		merge(0, peer)
		rejoin(peer, 3, 4, 5, 6)
	}
	rejoin(0, 5, 6)
	send(restartWiped, 0, 1, 2)
	rejoin(1, 0, 2, 5, 6)
	rejoin(2, 0, 1, 5, 6)
	send(acceptReady, secondStamp, 0, 1, 2, 5, 6)

	links := newHistory()
	links.appendLink(links.links[links.appendBatch(root, 1)])
	for mutation, expectedCount := range map[Mutation]int{"": lateAnswerIndex, CountLateAnswers: len(script)} {
		config := buildByzantineSender(7, 0, 2, 5)
		config.Mutation = mutation
		current, appliedCount := newState(&config, links), 0
		for ; appliedCount < len(script) && slices.Contains(current.appendSteps(nil, &config), script[appliedCount]); appliedCount++ {
			current.applyStep(&config, script[appliedCount])
		}
		if agrees := current.satisfiesProperty(&config, Agreement); appliedCount != expectedCount || agrees != (mutation == "") {
			t.Errorf("mutation %q: %d steps were enabled, expected %d; agreement is %t", mutation, appliedCount, expectedCount, agrees)
		}
	}
}
