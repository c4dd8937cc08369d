// The checker shares no memory between goroutines, and the race detector slows it twelvefold.
//go:build !race

package model

import (
	"fmt"
	"testing"
)

func selectVariant(config Config, variant Variant) Config {
	config.Variant = variant
	if variant == GroupBallot {
		config.MaxIncarnation, config.MaxRound = 3, 2
	}
	return config
}

func TestVariantsSatisfyTheProperties(t *testing.T) {
	walkCount := 1000
	exhaustive := map[string]Config{
		"n=4, Byzantine sender and voter, 3 links": buildByzantineSender(4, 1, 3, 0),
		"n=4, Byzantine sender, wipe, window of 1": limitWindow(omitIntactRestarts(buildByzantineSender(4, 0, 2, 1)), 1),
		"n=4, honest sender, window of 2":          limitWindow(buildHonestSender(4, 1, 2, 0), 2),
	}
	if *isDeep {
		walkCount *= 50
		exhaustive["n=4, Byzantine sender and voter, 4 links"] = buildByzantineSender(4, 1, 4, 0)
		exhaustive["n=4, Byzantine sender, two wipes"] = omitIntactRestarts(buildByzantineSender(4, 0, 2, 2))
		exhaustive["n=4, Byzantine sender, wipe or rollback"] = addBackups(buildByzantineSender(4, 0, 2, 1), 1)
		exhaustive["n=5, Byzantine sender and voter, 3 links"] = buildByzantineSender(5, 1, 3, 0)
		exhaustive["n=4, honest sender, 3 links, window of 2"] = limitWindow(buildHonestSender(4, 1, 3, 0), 2)
		exhaustive["n=4, honest sender, wipe"] = buildHonestSender(4, 0, 2, 1)
	}
	random := map[string]Config{
		"n=4, long Byzantine history":   addLongBatches(buildByzantineSender(4, 1, 6, 2)),
		"n=4, long honest history":      limitWindow(addBackups(buildHonestSender(4, 0, 6, 4), 2), 2),
		"n=6, Byzantine sender, wipes":  addBackups(buildByzantineSender(6, 0, 3, 4), 2),
		"n=7, Byzantine sender, window": limitWindow(addBackups(buildByzantineSender(7, 1, 5, 6), 2), 2),
		"n=7, honest sender, window":    limitWindow(addBackups(buildHonestSender(7, 1, 6, 6), 2), 3),
		"n=8, Byzantine sender, wipes":  buildByzantineSender(8, 1, 3, 6),
	}
	for variant := UniqueStamp; variant <= GroupBallot; variant++ {
		run := func(configs map[string]Config, explore func(*Checker) error) {
			for name, config := range configs {
				t.Run(fmt.Sprintf("variant %d, %s", variant, name), func(t *testing.T) {
					t.Parallel()
					checker := Checker{Config: selectVariant(config, variant), Properties: AllProperties}
					if err := explore(&checker); err != nil {
						t.Fatal(err)
					}
					t.Logf("%d states", checker.StateCount)
				})
			}
		}
		run(exhaustive, (*Checker).ExploreAll)
		run(random, func(c *Checker) error { return c.ExploreRandomly(walkCount) })
	}
}

func TestCheckerCatchesEveryVariantMutation(t *testing.T) {
	exploreAll, exploreRandomly := (*Checker).ExploreAll, func(c *Checker) error { return c.ExploreRandomly(50_000) }
	liar, honest := buildByzantineSender(4, 1, 2, 0), buildHonestSender(4, 1, 6, 0)
	twoWipes := omitIntactRestarts(buildByzantineSender(4, 0, 2, 2))
	for _, test := range []struct {
		variant  Variant
		mutation Mutation
		violated Property
		config   Config
		explore  func(*Checker) error
	}{
		{UniqueStamp, DeliverUnconfirmed, Totality, buildByzantineSender(4, 0, 2, 0), exploreAll},
		{SingleLock, FillWindow, NoDeadlock, limitWindow(honest, 2), exploreRandomly},
		{GroupBallot, OmitBallots, Totality, liar, exploreAll},
		{GroupBallot, EchoUnfinishedRound, Totality, liar, exploreAll},
		{GroupBallot, BallotNeedsRoom, Totality, limitWindow(liar, 1), exploreAll},
		{GroupBallot, OpenInUnfinishedRound, NoDeadlock, buildHonestSender(4, 0, 2, 1), exploreAll},
		{GroupBallot, ReadHeadWithoutLock, Completeness, liar, exploreAll},
		{GroupBallot, LockBallotAsLink, Agreement, honest, exploreRandomly},
		{GroupBallot, EchoOpeningIgnoringLocks, Agreement, liar, exploreAll},
		{GroupBallot, AcceptReadyBelowPromise, Agreement, liar, exploreAll},
		{GroupBallot, MergeNoReadyLocks, Totality, twoWipes, exploreAll},
		{GroupBallot, MergeNoEchoLocks, Agreement, twoWipes, exploreAll},
	} {
		t.Run(string(test.mutation), func(t *testing.T) {
			t.Parallel()
			config := selectVariant(test.config, test.variant)
			config.Mutation = test.mutation
			requireViolation(t, test.explore(&Checker{Config: config, Properties: []Property{test.violated}}), test.violated)
		})
	}
}
