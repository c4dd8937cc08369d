package main

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/objectstore"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
	"github.com/hillcrest-clearing/quorate/internal/testkit/s3server"
)

var bucketSeed = flag.Uint64("bucket-seed", 1, "the seed of TestCombinedFaultsKeepThePromisesWithABucket")

// A slow machine gets through fewer episodes in the same duration. Each one still ends with all kinds of complete answers.
func TestCombinedFaultsKeepThePromises(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 3; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			process := startHarness(t, "run", "../../scenarios/combined.toml", fmt.Sprint("--seed=", seed),
				"--rate=20", "--duration=30s", "--json")
			process.waitForExit(t, 0).checkCoverage(t)
			answers := process.parseResult(t).Checked.Answers
			for _, kind := range []string{
				"search", "search_in_time_order", "export", "outcome", "not_delivered", "follower", "time_file", "verified_feed",
			} {
				if answers[kind] == 0 {
					t.Errorf("the checked answers are %v, expected some of the kind %q", answers, kind)
				}
			}
		})
	}
}

// A standby would need a prefix of its own, and the faults of an archive are those of a directory.
// An export makes several requests for each file and sender, so with periods of 1 s it would outlast its timeout.
func TestCombinedFaultsKeepThePromisesWithABucket(t *testing.T) {
	t.Parallel()
	server := s3server.Start(t)
	bucket, err := objectstore.NewBucket(server.Settings)
	if err != nil {
		t.Fatal(err)
	}
	runChangedScenario(t, "combined", func(plan *scenario.Scenario) {
		plan.Seed, plan.Rate, plan.Duration.Duration = *bucketSeed, 20, 40*time.Second
		plan.Draw = slices.DeleteFunc(plan.Draw, func(name string) bool {
			return slices.Contains([]string{"retention", "standby", "fail_archive", "unmount_archive"}, name)
		})
		plan.Settings = map[string]any{
			"archive_url": server.Settings.URL, "archive_endpoint": server.Settings.Endpoint,
			"archive_credentials_file": server.Settings.CredentialsFile, "archive_period": "10s", "local_retention": "1s",
		}
		for index := range plan.Nodes {
			if err := periodfile.MarkRoot(bucket.OpenFS(), server.Settings.GetRoot()+"/"+localcluster.FormatMemberName(index)); err != nil {
				t.Fatal(err)
			}
		}
	})
	if keys := server.ListKeys(t, ".export"); len(keys) == 0 {
		t.Error("the bucket has no archive file, expected some")
	}
}

func TestSweepPrintsTheCommandOfEachFailedSeed(t *testing.T) {
	t.Parallel()
	directory, plan := t.TempDir(), scenario.NewDefault()
	path := filepath.Join(directory, "low limit.toml")
	plan.Rate, plan.Duration.Duration, plan.Expect.MaxRSSMiB = 10, time.Second, 1
	if err := plan.WriteFile(path); err != nil {
		t.Fatal(err)
	}
	process := startHarness(t, "sweep", path, "--nodes=4", "--seed=7", "--runs=2", "--jobs=2", "--dir", directory)
	output := process.waitForExit(t, exitCodeViolation).stdout.String()
	for _, seed := range []int{7, 8} {
		if expected := fmt.Sprintf("%s run '%s' --seed=%d --nodes=4\n", os.Args[0], path, seed); !strings.Contains(output, expected) {
			t.Errorf("the output is\n%s\nexpected it to contain %q", output, expected)
		}
	}
	if kept, _ := filepath.Glob(filepath.Join(directory, "*", "output.txt")); len(kept) != 2 {
		t.Errorf("the kept outputs are %v, expected 2", kept)
	}
}

func TestUpgradeWithAPromotedStandbyAndDesks(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "scenario.toml")
	if err := os.WriteFile(path, []byte(`nodes = 4
rate = 20
duration = "8s"
extended_probes = true
event = [
  { at = "0s", action = "desk", count = "n" },
  { at = "0s", action = "start_standby", members = [3] },
  { at = "1s", action = "upgrade", members = [3] },
  { at = "2s", action = "wait_for_recovery" },
  { at = "3s", action = "promote_standby", members = [3], for = "100ms" },
  { at = "3s", action = "desk", count = "n" },
  { at = "4s", action = "wait_for_recovery" },
]
expect = { outage = [{ from = "0s" }] }
`), 0o600); err != nil {
		t.Fatal(err)
	}
	process := startHarness(t, "run", path, "--json").waitForExit(t, 0)
	if log := process.stderr.String(); !strings.Contains(log, `msg="the members are ready" epoch=2`) {
		t.Errorf("the log is\n%s\nexpected the upgrade to epoch 2", log)
	}
}
