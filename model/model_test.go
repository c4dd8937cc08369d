// The checker shares no memory between goroutines, and the race detector slows it twelvefold.
//go:build !race

package model

import (
	"flag"
	"testing"
)

var isDeep = flag.Bool("deep", false, "also check the deep bounds, and run 100 times as many random executions")

// buildByzantineSender returns a group whose sender signs any tree of linkCount links.
func buildByzantineSender(memberCount, byzantineCount int, linkCount uint16, restartCount uint8) Config {
	config := buildHonestSender(memberCount, byzantineCount, linkCount, restartCount)
	config.IsSenderByzantine, config.MaxIncarnation = true, uint8(linkCount)+1
	return config
}

func buildHonestSender(memberCount, byzantineCount int, linkCount uint16, restartCount uint8) Config {
	return Config{MemberCount: memberCount, ByzantineCount: byzantineCount, LinkCount: linkCount, RestartCount: restartCount}
}

func addBackups(config Config, backupCount uint8) Config {
	config.BackupCount = backupCount
	return config
}

func omitIntactRestarts(config Config) Config {
	config.OmitsIntactRestarts = true
	return config
}

func addLongBatches(config Config) Config {
	config.MaxBatchSize = 2
	return config
}

func limitWindow(config Config, windowSize int) Config {
	config.WindowSize = windowSize
	return config
}

func TestEveryStateSatisfiesTheProperties(t *testing.T) {
	for _, test := range []struct {
		name   string
		config Config
		isDeep bool
	}{
		{"n=4, Byzantine sender and voter", addLongBatches(buildByzantineSender(4, 1, 3, 0)), false},
		{"n=4, Byzantine sender and voter, restart", buildByzantineSender(4, 1, 2, 1), false},
		{"n=4, Byzantine sender, wipe or rollback", addBackups(buildByzantineSender(4, 0, 2, 1), 1), false},
		{"n=4, Byzantine sender, two wipes", omitIntactRestarts(buildByzantineSender(4, 0, 2, 2)), false},
		{"n=4, honest sender, Byzantine voter", buildHonestSender(4, 1, 3, 0), false},
		{"n=4, honest sender, wipe or rollback", addBackups(buildHonestSender(4, 0, 2, 1), 1), false},
		{"n=5, Byzantine sender and voter", buildByzantineSender(5, 1, 3, 0), false},
		{"n=5, Byzantine sender, wipe", omitIntactRestarts(buildByzantineSender(5, 0, 2, 1)), false},
		{"n=4, Byzantine sender and voter, window of 2", limitWindow(buildByzantineSender(4, 1, 3, 0), 2), false},
		{"n=4, Byzantine sender, wipe, window of 1", limitWindow(buildByzantineSender(4, 0, 2, 1), 1), false},
		{"n=4, honest sender, Byzantine voter, window of 2", limitWindow(buildHonestSender(4, 1, 4, 0), 2), false},
		{"deep n=6, Byzantine sender, wipe", omitIntactRestarts(buildByzantineSender(6, 0, 2, 1)), true},
		{"deep n=4, Byzantine sender, two wipes, window of 1", limitWindow(omitIntactRestarts(buildByzantineSender(4, 0, 2, 2)), 1), true},
		{"deep n=7, Byzantine sender and voter, wipe", omitIntactRestarts(buildByzantineSender(7, 1, 2, 1)), true},
		{"deep n=4, Byzantine sender, wipe, window of 2", limitWindow(omitIntactRestarts(buildByzantineSender(4, 0, 3, 1)), 2), true},
		{"deep n=4, honest sender, Byzantine voter, window of 3", limitWindow(buildHonestSender(4, 1, 5, 0), 3), true},
		{"deep n=4, Byzantine sender and voter", buildByzantineSender(4, 1, 4, 0), true},
		{"deep n=4, Byzantine sender and voter, restart", buildByzantineSender(4, 1, 3, 1), true},
		{"deep n=4, Byzantine sender, wipe", buildByzantineSender(4, 0, 3, 1), true},
		{"deep n=4, Byzantine sender, two restarts or wipes", buildByzantineSender(4, 0, 2, 2), true},
		{"deep n=4, honest sender, Byzantine voter", buildHonestSender(4, 1, 4, 0), true},
		{"deep n=4, honest sender, wipe", buildHonestSender(4, 0, 3, 1), true},
		{"deep n=4, honest sender, two restarts or wipes", buildHonestSender(4, 0, 2, 2), true},
	} {
		if test.isDeep && !*isDeep {
			continue
		}
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			checker := Checker{Config: test.config, Properties: AllProperties}
			if err := checker.ExploreAll(); err != nil {
				t.Fatal(err)
			}
			t.Logf("%d states", checker.StateCount)
		})
	}
}

func TestRandomExecutionsSatisfyTheProperties(t *testing.T) {
	walkCount := 2000
	if *isDeep {
		walkCount *= 100
	}
	for name, config := range map[string]Config{
		"n=4, long Byzantine history":                      addLongBatches(buildByzantineSender(4, 1, 6, 2)),
		"n=4, long honest history":                         addBackups(buildHonestSender(4, 0, 7, 4), 2),
		"n=6, Byzantine sender, wipes":                     addBackups(buildByzantineSender(6, 0, 3, 4), 2),
		"n=7, Byzantine sender, pairs of wipes":            addBackups(buildByzantineSender(7, 0, 3, 8), 2),
		"n=7, Byzantine sender and voter, wipes":           addBackups(buildByzantineSender(7, 1, 3, 6), 2),
		"n=7, honest sender, Byzantine voter":              addBackups(buildHonestSender(7, 1, 6, 6), 2),
		"n=7, Byzantine sender and voter, window of 2":     limitWindow(addBackups(buildByzantineSender(7, 1, 5, 6), 2), 2),
		"n=7, honest sender, Byzantine voter, window of 3": limitWindow(buildHonestSender(7, 1, 8, 4), 3),
		"n=8, Byzantine sender and voter, wipes":           buildByzantineSender(8, 1, 3, 6),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checker := Checker{Config: config, Properties: AllProperties}
			if err := checker.ExploreRandomly(walkCount); err != nil {
				t.Fatal(err)
			}
		})
	}
}
