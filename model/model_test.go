// The checker shares no memory between goroutines, and the race detector slows it twelvefold.
//go:build !race

package model

import (
	"flag"
	"testing"
)

var isDeep = flag.Bool("deep", false, "also check the deep bounds, and run 100 times as many random executions")

// Trees of links, as values of Config.Parents.
var (
	oneLink       = []int{-1}
	twoRoots      = []int{-1, -1}
	threeRoots    = []int{-1, -1, -1}
	chainAndRoot  = []int{-1, 0, -1}
	twoChildren   = []int{-1, 0, 0}
	chainWithFork = []int{-1, 0, 1, 0}
)

type option func(*Config)

func addByzantineMember(config *Config) { config.ByzantineCount++ }
func addWipe(config *Config)            { config.WipeCount++ }
func addBackups(config *Config)         { config.HasBackups = true }
func addPowerLoss(config *Config)       { config.HasPowerLoss = true }
func addSeals(config *Config)           { config.HasSeals = true }
func addDeliveries(config *Config)      { config.HasDeliveries = true }
func addUpgrade(config *Config)         { config.IsUpgrade, config.HasSeals = true, true }

func buildConfig(memberCount int, parents []int, roundCount uint8, options ...option) Config {
	config := Config{MemberCount: memberCount, Parents: parents, RoundCount: roundCount}
	for _, apply := range options {
		apply(&config)
	}
	return config
}

// buildWalkConfig returns a group with every kind of fault.
func buildWalkConfig(memberCount, byzantineCount int, options ...option) Config {
	config := buildConfig(memberCount, nil, infiniteRound-1, append(options, addBackups, addPowerLoss, addDeliveries)...)
	if config.ByzantineCount, config.WipeCount = byzantineCount, 8; config.IsUpgrade {
		config.RoundCount = 0
	}
	return config
}

func scaleWalkCount(walkCount uint64) uint64 {
	if *isDeep {
		return 100 * walkCount
	}
	return walkCount
}

func TestEveryStateSatisfiesTheProperties(t *testing.T) {
	configs := map[string]Config{
		"Byzantine, chain and root":      buildConfig(4, chainAndRoot, 2, addByzantineMember, addDeliveries),
		"Byzantine, two children":        buildConfig(4, twoChildren, 2, addByzantineMember, addDeliveries),
		"Byzantine, three rounds":        buildConfig(4, twoRoots, 3, addByzantineMember, addDeliveries),
		"Byzantine, power loss":          buildConfig(4, twoRoots, 2, addByzantineMember, addPowerLoss),
		"Byzantine, seals":               buildConfig(4, twoRoots, 2, addByzantineMember, addSeals, addDeliveries),
		"Byzantine, n=5":                 buildConfig(5, twoRoots, 2, addByzantineMember),
		"two wipes or rollbacks":         buildConfig(4, twoRoots, 1, addWipe, addWipe, addBackups),
		"wipe":                           buildConfig(4, twoRoots, 2, addWipe),
		"two wipes, seals":               buildConfig(4, oneLink, 1, addWipe, addWipe, addSeals),
		"upgrade, Byzantine, power loss": buildConfig(4, chainAndRoot, 0, addUpgrade, addByzantineMember, addPowerLoss),
		"upgrade, two wipes":             buildConfig(4, oneLink, 0, addUpgrade, addWipe, addWipe),
	}
	deepConfigs := map[string]Config{
		"Byzantine, three roots":              buildConfig(4, threeRoots, 3, addByzantineMember, addDeliveries),
		"Byzantine, chain and root":           buildConfig(4, chainAndRoot, 3, addByzantineMember),
		"Byzantine, seals, chain and root":    buildConfig(4, chainAndRoot, 2, addByzantineMember, addSeals, addDeliveries),
		"Byzantine, seals, power loss":        buildConfig(4, twoRoots, 2, addByzantineMember, addSeals, addPowerLoss),
		"wipe or rollback":                    buildConfig(4, twoRoots, 2, addWipe, addBackups),
		"two wipes":                           buildConfig(4, twoRoots, 2, addWipe, addWipe),
		"two wipes, seals":                    buildConfig(4, twoRoots, 1, addWipe, addWipe, addSeals),
		"n=6, wipe":                           buildConfig(6, twoRoots, 1, addWipe),
		"n=7, Byzantine, wipe":                buildConfig(7, twoRoots, 1, addByzantineMember, addWipe),
		"upgrade, Byzantine, chain with fork": buildConfig(4, chainWithFork, 0, addUpgrade, addByzantineMember, addPowerLoss),
	}
	for name, config := range deepConfigs {
		if *isDeep {
			configs["deep "+name] = config
		}
	}
	for name, config := range configs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stateCount, err := ExploreAll(config)
			if err != nil {
				t.Fatal(err)
			}
			t.Logf("%d states", stateCount)
		})
	}
}

func TestRandomExecutionsSatisfyTheProperties(t *testing.T) {
	for name, config := range map[string]Config{
		"n=4, Byzantine":                 buildWalkConfig(4, 1),
		"n=4, wipes":                     buildWalkConfig(4, 0),
		"n=6, wipes":                     buildWalkConfig(6, 0),
		"n=7, pairs of wipes, seals":     buildWalkConfig(7, 0, addSeals),
		"n=7, Byzantine, wipes":          buildWalkConfig(7, 1),
		"n=7, Byzantine, wipes, seals":   buildWalkConfig(7, 1, addSeals),
		"n=7, two Byzantine, seals":      buildWalkConfig(7, 2, addSeals),
		"n=8, Byzantine, wipes":          buildWalkConfig(8, 1),
		"n=7, Byzantine, wipes, upgrade": buildWalkConfig(7, 1, addUpgrade),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := ExploreRandomly(config, scaleWalkCount(1000)); err != nil {
				t.Fatal(err)
			}
		})
	}
}
