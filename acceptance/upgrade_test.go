package acceptance

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// The fixtures of these tests are files that the previous release wrote: see testdata/upgrade/README.md.

func TestPreviousEvidenceVerifiesWithoutRelease(t *testing.T) {
	t.Parallel()
	c, _ := restoreFixture(t, "stopped")
	paths, err := filepath.Glob(c.getPath("evidence/*"))
	requireNoError(t, err)
	checkEqual(t, "file count", len(paths), 7)
	for _, path := range paths {
		runCommand(t, 0, "verify", "--roster", c.rosterPath, path)
		if filepath.Ext(path) == ".synclog" {
			continue
		}
		output := runCommand(t, 0, "verify", "--roster", c.rosterPath, "--cutoff", "2062-01-01", "--json", "--list", path)
		if !strings.Contains(output, `"cutoff":"unproven_release"`) || strings.Contains(output, `"cutoff":"before"`) {
			t.Errorf("report on %s is %.1000s, expected only unproven releases", path, output)
		}
	}
}

func TestPreviousDataDirectoryIsServedWithoutPeers(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"stopped", "killed"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, fixture := restoreFixture(t, name)
			for _, n := range c.nodes {
				startNodes(t, n)
				records := fixture.Subscribers[n.name].Records
				n.waitForRecords(t, records...)
				checkProofs(t, c, n, records)
				checkEqual(t, "release of a previous record", readRelease(t, n, records[len(records)-1]), nil)
				terminateNode(t, n)
			}
		})
	}
}

func TestGroupContinuesFromPreviousDataDirectories(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"stopped", "killed"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, fixture := restoreFixture(t, name)
			startNodes(t, c.nodes...)
			waitUntilReady(t, c.nodes...)
			for _, n := range c.nodes {
				checkSavedSubscriber(t, n, fixture.Subscribers[n.name])
			}
			records := checkUpgradedGroup(t, c, fixture)

			wipedNode := c.nodes[0]
			killNodes(wipedNode)
			requireNoError(t, os.RemoveAll(wipedNode.getPath("data")))
			startNodes(t, wipedNode)
			checkHistory(t, c, wipedNode, records)
			checkIdempotency(t, wipedNode, records)
		})
	}
}

// The closing of the recovery must cover the ready locks of the first release.
func TestGroupRecoversFromBackupsOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	c, fixture := restoreFixture(t, "killed")
	for _, n := range c.nodes {
		markRestored(t, n)
	}
	startNodes(t, c.nodes...)
	checkUpgradedGroup(t, c, fixture)
}

// The wiped member fetches history that no confirmation certificate covers yet.
func TestMemberThatIsWipedDuringTheUpgradeCatchesUp(t *testing.T) {
	t.Parallel()
	c, fixture := restoreFixture(t, "killed")
	requireNoError(t, os.RemoveAll(c.nodes[0].getPath("data")))
	startNodes(t, c.nodes...)
	checkUpgradedGroup(t, c, fixture)
}

// checkUpgradedGroup publishes at each node, requires one complete history at all, and returns it.
func checkUpgradedGroup(t *testing.T, c *cluster, fixture upgradeFixture) []record {
	t.Helper()
	records := slices.Clone(fixture.Records)
	// No new bulletin is needed for the previous ones to arrive.
	for _, n := range c.nodes {
		n.waitForRecords(t, records...)
	}
	for _, n := range c.nodes {
		checkIdempotency(t, n, fixture.Records)
		for _, id := range fixture.UnansweredIDs[n.name] {
			result := n.sendUntilAccepted(t, "/v1/bulletins?timeout=80s", encodeJSON(newFixtureContent(id)))
			expectedStatus := http.StatusCreated
			if result.status == http.StatusOK {
				expectedStatus = http.StatusOK
			}
			records = append(records, decodeResponse[record](t, result, expectedStatus))
		}
		published := n.publishBulletin(t, newFixtureContent("after-upgrade"), http.StatusCreated)
		if readRelease(t, n, published) == nil {
			t.Errorf("proof of %v has no release", published)
		}
		records = append(records, published)
	}
	for _, n := range c.nodes {
		checkHistory(t, c, n, records)
	}
	return records
}

// checkHistory requires that n serves records with their proofs, and exports them and nothing else.
func checkHistory(t *testing.T, c *cluster, n *node, records []record) {
	t.Helper()
	n.waitForRecords(t, records...)
	checkProofs(t, c, n, records)
	export := n.sendUntilAccepted(t, "/v1/export", "")
	var summary struct {
		Export struct {
			BulletinCount int `json:"bulletin_count"`
		}
	}
	output := runCommand(t, 0, "verify", "--roster", c.rosterPath, "--json", writeTemporaryFile(t, export.body))
	requireNoError(t, json.Unmarshal([]byte(output), &summary))
	checkEqual(t, n.name+" export's bulletin count", summary.Export.BulletinCount, len(records))
}

// checkProofs requires the proof of each record, and verifies a sample that includes the last.
func checkProofs(t *testing.T, c *cluster, n *node, records []record) {
	t.Helper()
	for index, expected := range records {
		result := n.sendUntilAccepted(t, expected.getPath()+"/proof", "")
		checkEqual(t, "bulletin of the proof", decodeResponse[struct{ Bulletin record }](t, result, http.StatusOK).Bulletin, expected)
		if (len(records)-1-index)%50 == 0 {
			runCommand(t, 0, "verify", "--roster", c.rosterPath, writeTemporaryFile(t, result.body))
		}
	}
}

func readRelease(t *testing.T, n *node, delivered record) *interval {
	t.Helper()
	return decodeResponse[struct{ Release *interval }](t, n.waitForSuccess(t, delivered.getPath()+"/proof"), http.StatusOK).Release
}

// checkIdempotency publishes each of n's records again, and the first one with other content.
func checkIdempotency(t *testing.T, n *node, records []record) {
	t.Helper()
	records = slices.DeleteFunc(slices.Clone(records), func(r record) bool { return r.Sender != n.name })
	for _, expected := range records {
		checkEqual(t, "record of a repeated id", n.publishBulletin(t, newFixtureContent(expected.ID), http.StatusOK), expected)
	}
	conflict := n.sendUntilAccepted(t, "/v1/bulletins", encodeJSON(object{"id": records[0].ID, "body": "other"}))
	checkProblem(t, conflict, http.StatusConflict, "id_conflict")
}

func checkSavedSubscriber(t *testing.T, n *node, saved savedSubscriber) {
	t.Helper()
	streamed, _ := n.openStream(t, "cursor="+saved.Cursor).readRecords(t, len(saved.Records))
	checkSavedRecords(t, n.name+" records after the cursor", streamed, saved.Records)
	checkEqual(t, n.name+" page after the token", n.readFixturePage(t, "&page_token="+saved.PageToken).Bulletins, saved.NextPage)

	output := runCommand(t, 0, "subscribe", "--url", n.url, "--token-file", n.getPath("api-token"), "--json",
		"--allow-loss", "--cursor-file", writeTemporaryFile(t, []byte(saved.CursorFile)), "--count", strconv.Itoa(len(saved.Records)))
	var records []record
	requireNoError(t, json.Unmarshal(fmt.Appendf(nil, "[%s]", strings.ReplaceAll(strings.TrimSpace(output), "\n", ",")), &records))
	checkSavedRecords(t, n.name+" records after the cursor file", records, saved.Records)
}
