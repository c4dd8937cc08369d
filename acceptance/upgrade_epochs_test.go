package acceptance

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

var previousRelease = flag.String("previous-release", "", "the commit of -previous-binary, which names its epoch fixture")

// epochFixtureReleases have each written a group with two epochs: see testdata/upgrade/README.md.
var epochFixtureReleases = []string{"84cf6bb", "837759b"}

// fixtureCursorStride is the number of records between two cursors of a savedStream.
const fixtureCursorStride = 37

// savedStream is one node's whole stream. Cursors[i] follows Records[i*fixtureCursorStride].
type savedStream struct {
	Records []record
	Cursors []string
}

func enableFixtureRetention(n *node) {
	n.flags = append(n.flags, "--archive-dir", n.getPath("archive"), "--archive-period", "1s", "--local-retention", "1s")
}

// TestWriteEpochFixture replaces the binary of all tests, so it must run alone.
func TestWriteEpochFixture(t *testing.T) {
	if *previousBinaryPath == "" || *previousRelease == "" {
		t.Skip("-previous-binary or -previous-release is not set")
	}
	binaryPath, buildBinary = *previousBinaryPath, func() error { return nil }
	c, fixture := initCluster(t, 4), &upgradeFixture{Subscribers: map[string]savedSubscriber{}}
	archiving, skipping, fetching := c.nodes[0], c.nodes[2], c.nodes[3]
	enableFixtureRetention(archiving)
	startNodes(t, c.nodes...)
	publishFixtureLinks := func(prefix string, linkCount int, senders ...*node) {
		waitUntilReady(t, c.nodes...)
		for index := range linkCount {
			for _, n := range senders {
				content := newFixtureContent(fmt.Sprint(prefix, index))
				fixture.Records = append(fixture.Records, n.publishBulletin(t, content, http.StatusCreated))
			}
		}
	}
	publishFixtureLinks("all-", fixtureCursorCount, c.nodes...)
	publishFixtureLinks("first-", fixtureLinkCount/2, c.nodes[:2]...)
	applyRoster(t, archiving, signSuccessor(t, archiving, listKeyDirectories(c.nodes...), "--max-stamp-width", "20s"))
	waitForEpoch(t, 2, c.nodes...)
	publishFixtureLinks("second-", fixtureLinkCount/2, c.nodes[1:3]...)
	wipeNode(t, c, fetching, "--catch-up-limit", "100")
	waitForEpoch(t, 2, fetching)
	waitForFetchedHistory(t, fetching)
	wipeNode(t, c, skipping, "--catch-up-limit", "100", "--fetch-history=false")
	waitForEpoch(t, 2, skipping)
	publishFixtureLinks("last-", 2, c.nodes...)

	streams := map[string]savedStream{}
	for _, n := range []*node{archiving, c.nodes[1], fetching} {
		fixture.saveSubscriber(t, n)
		records, cursors := n.openStream(t, "from=start").readRecords(t, len(fixture.Records))
		saved := savedStream{Records: records}
		for chunk := range slices.Chunk(cursors, fixtureCursorStride) {
			saved.Cursors = append(saved.Cursors, chunk[0])
		}
		streams[n.name] = saved
	}
	requireNoError(t, os.WriteFile(c.getPath("streams.json"), []byte(encodeJSON(streams)), 0o600))
	saveEvidence(t, c)
	for name, flags := range map[string][]string{"complete.export": {"--prove-complete"}, "first.synclog": {"--sync-log", "--epoch", "1"}} {
		runCommand(t, 0, append(archiving.addConnectionFlags("export", "--output", c.getPath("evidence/"+name)), flags...)...)
	}
	lastProof := readFile(t, saveProof(t, archiving, fixture.Records[len(fixture.Records)-1]))
	requireNoError(t, os.WriteFile(c.getPath("evidence/last.json"), lastProof, 0o600))
	runCommand(t, 0, archiving.addConnectionFlags("roster", "fetch", "--output", c.getPath("adopted.json"))...)
	waitUntilMoved(t, archiving)
	checkEqual(t, "older stores of "+fetching.name, len(listMatches(t, fetching.getPath("data/*/older-*"))), 1)
	checkEqual(t, skipping.name+" has skipped bulletins", getUnfetchedCount(t, skipping) > 0, true)
	terminateNode(t, fetching)
	killNodes(c.nodes...)
	writeFixture(t, "epochs-"+*previousRelease, c, fixture)
}

// runWithEpochFixtures calls test with a stopped cluster of each of epochFixtureReleases.
func runWithEpochFixtures(t *testing.T, test func(t *testing.T, c *cluster, fixture upgradeFixture, streams map[string]savedStream)) {
	t.Helper()
	for _, release := range epochFixtureReleases {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			c, fixture := restoreFixture(t, "epochs-"+release)
			c.rosterPath = c.getPath("adopted.json")
			enableFixtureRetention(c.nodes[0])
			var streams map[string]savedStream
			requireNoError(t, json.Unmarshal(readFile(t, c.getPath("streams.json")), &streams))
			test(t, c, fixture, streams)
		})
	}
}

// hasLateRecord reports whether a record follows one whose interval began after its own had ended.
func hasLateRecord(records []record) bool {
	var maxEarliest time.Time
	for _, r := range records {
		if r.Interval.Latest.Before(maxEarliest) {
			return true
		} else if r.Interval.Earliest.After(maxEarliest) {
			maxEarliest = r.Interval.Earliest.Time
		}
	}
	return false
}

// checkSavedRecords expects the records that an earlier release has served, and no late one.
// Only if saved has a late record may the order differ, and then only across senders.
func checkSavedRecords(t *testing.T, name string, actual, saved []record) {
	t.Helper()
	checkEqual(t, name+": has a late record", hasLateRecord(actual), false)
	if hasLateRecord(saved) {
		compareSenders := func(a, b record) int { return strings.Compare(a.Sender, b.Sender) }
		actual = slices.SortedStableFunc(slices.Values(actual), compareSenders)
		saved = slices.SortedStableFunc(slices.Values(saved), compareSenders)
	}
	checkEqual(t, name, actual, saved)
}

// checkSavedStream resumes from each cursor of saved. An empty sender selects all.
func checkSavedStream(t *testing.T, n *node, saved savedStream, sender string) {
	t.Helper()
	for index, cursor := range saved.Cursors {
		expected, query := saved.Records[index*fixtureCursorStride+1:], "cursor="+cursor
		if sender != "" {
			expected = slices.DeleteFunc(slices.Clone(expected), func(r record) bool { return r.Sender != sender })
			query += "&sender=" + sender
		}
		if len(expected) == 0 {
			continue
		}
		records, _ := n.openStream(t, query).readRecords(t, len(expected))
		checkSavedRecords(t, fmt.Sprint(n.name, " records after cursor ", index), records, expected)
	}
}

func TestPreviousEvidenceOfTwoEpochsVerifies(t *testing.T) {
	t.Parallel()
	runWithEpochFixtures(t, func(t *testing.T, c *cluster, _ upgradeFixture, _ map[string]savedStream) {
		t.Helper()
		paths, archiveFiles := listMatches(t, c.getPath("evidence/*")), listArchiveFiles(t, c.nodes[0])
		checkEqual(t, "file count", len(paths), 10)
		paths = slices.DeleteFunc(paths, func(path string) bool { return filepath.Ext(path) == ".synclog" && countRounds(t, c, path) > 0 })
		checkBothVerifiers(t, c.rosterPath, append(paths, archiveFiles[0], archiveFiles[len(archiveFiles)-1])...)
		runCommand(t, 0, "verify", "--roster", c.rosterPath, "--require-complete", c.getPath("evidence/complete.export"))
	})
}

func TestPreviousEpochsAreServedWithoutPeers(t *testing.T) {
	t.Parallel()
	runWithEpochFixtures(t, func(t *testing.T, c *cluster, fixture upgradeFixture, streams map[string]savedStream) {
		t.Helper()
		for name, saved := range streams {
			n := c.getNode(name)
			startNodes(t, n)
			n.waitForRecords(t, fixture.Records...)
			checkProofs(t, c, n, fixture.Records)
			// A stream of all senders waits for a quorum, since the upgrade may have interrupted a catch-up.
			for _, sender := range c.nodes {
				checkSavedStream(t, n, saved, sender.name)
			}
			terminateNode(t, n)
		}
	})
}

func TestGroupContinuesFromPreviousEpochs(t *testing.T) {
	t.Parallel()
	runWithEpochFixtures(t, func(t *testing.T, c *cluster, fixture upgradeFixture, streams map[string]savedStream) {
		t.Helper()
		startNodes(t, c.nodes...)
		waitUntilReady(t, c.nodes...)
		waitForFetchedHistory(t, c.nodes[2])
		for name, saved := range streams {
			checkSavedStream(t, c.getNode(name), saved, "")
			checkSavedSubscriber(t, c.getNode(name), fixture.Subscribers[name])
		}
		records := checkUpgradedGroup(t, c, fixture)
		for _, n := range c.nodes {
			report := exportAndVerify(t, c, n, n.addConnectionFlags()...) // config.toml has the fixture's ports.
			checkEqual(t, n.name+" bulletins of a complete export", report.BulletinCount, len(records))
		}
		for epoch, name := range map[string]string{"1": "first.synclog", "2": "rounds.synclog"} {
			path := c.getPath("upgraded-" + name)
			runCommand(t, 0, c.nodes[0].addConnectionFlags("export", "--output", path, "--sync-log", "--epoch", epoch)...)
			if actual, previous := countRounds(t, c, path), countRounds(t, c, c.getPath("evidence/"+name)); actual < previous {
				t.Errorf("the synchronization log of epoch %s has %d rounds, and had %d before the upgrade", epoch, actual, previous)
			}
		}
	})
}

// countRounds verifies the synchronization log at path.
func countRounds(t *testing.T, c *cluster, path string) int {
	t.Helper()
	var summary struct {
		SyncLog struct {
			RoundCount int `json:"round_count"`
		} `json:"synchronization_log"`
	}
	requireNoError(t, json.Unmarshal([]byte(runCommand(t, 0, "verify", "--roster", c.rosterPath, "--json", path)), &summary))
	return summary.SyncLog.RoundCount
}
