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
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var measuresFairShare = flag.Bool("fair-share", false, "measure one token's latency during another's upload")

// addToken returns a view of n with a new token. The token's file is api-token in the view's directory.
func (n *node) addToken(t *testing.T, name string, flags ...string) *node {
	t.Helper()
	view := &node{name: name, directory: t.TempDir(), url: n.url}
	arguments := []string{"token", "add", n.getPath("api-token"), "--name", name, "--output", view.getPath("api-token")}
	runCommand(t, 0, append(arguments, flags...)...)
	view.token = strings.TrimSpace(string(readFile(t, view.getPath("api-token"))))
	return view
}

func (n *node) runWithToken(t *testing.T, exitCode int, arguments ...string) {
	t.Helper()
	runCommand(t, exitCode, append(arguments, "--url", n.url, "--token-file", n.getPath("api-token"))...)
}

type auditEntry struct {
	Event, Token, Code string
	FirstSequence      uint64 `json:"first_sequence"`
	LastSequence       uint64 `json:"last_sequence"`
	// Bulletins has only the first item, so that entries are comparable.
	Bulletins [1]auditBulletin
}

func (n *node) readAuditLog(t *testing.T) (entries []auditEntry) {
	t.Helper()
	paths, err := filepath.Glob(n.getPath("data/audit/*.jsonl"))
	requireNoError(t, err)
	for _, path := range paths {
		for line := range strings.Lines(string(readFile(t, path))) {
			var entry auditEntry
			requireNoError(t, json.Unmarshal([]byte(line), &entry))
			entries = append(entries, entry)
		}
	}
	return entries
}

func TestNamedTokensAreLimitedAndAudited(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	member, follower := c.nodes[0], startFollower(t, c, "follower", c.nodes[0])
	desk := member.addToken(t, "equities", "--publish-topic", "eq.", "--read-topic", "eq.", "--id-prefix", "eq-", "--rate", "4")
	hidden := member.publishBulletin(t, object{"topic": "fx.halt", "body": "hidden"}, http.StatusCreated)
	desk.runWithToken(t, 0, "publish", "--topic", "eq.halt", "first")
	desk.runWithToken(t, 3, "publish", "--topic", "fx.halt", "refused")
	desk.runWithToken(t, 3, "publish", "--topic", "eq.halt", "--id", "fx-1", "refused")
	linesPath := desk.getPath("lines.jsonl")
	requireNoError(t, os.WriteFile(linesPath, []byte(strings.Repeat(`{"topic": "eq.halt", "body": "line"}`+"\n", 6)), 0o600))
	desk.runWithToken(t, 0, "publish", "--jsonl", linesPath)

	for _, reader := range []*node{desk, follower.addToken(t, "viewer", "--read-topic", "eq.")} {
		records := queryRecords(t, reader, "limit=3")
		checkEqual(t, "count of readable records", len(records), 7)
		lacksPrefix := func(r record) bool { return !strings.HasPrefix(r.ID, "eq-") }
		checkEqual(t, "an id lacks the prefix", slices.ContainsFunc(records, lacksPrefix), false)
		reader.openStream(t, "from=start").checkRecords(t, "stream of "+reader.name, records...)
		for _, path := range []string{
			hidden.getPath(), hidden.getPath() + "/proof", "/v1/export", "/v1/evidence/links?epoch=1&heights=0,0,0,0",
		} {
			checkProblem(t, reader.sendUntilAccepted(t, path, ""), http.StatusForbidden, "forbidden")
		}
	}

	for _, n := range []*node{member, follower} {
		terminateNode(t, n)
	}
	tokensBySequence, entries := map[uint64]string{}, member.readAuditLog(t)
	for _, entry := range entries {
		for sequence := entry.FirstSequence; entry.Event == "publish" && sequence <= entry.LastSequence; sequence++ {
			tokensBySequence[sequence] = entry.Token
		}
	}
	expected := map[uint64]string{1: ""}
	for sequence := range uint64(7) {
		expected[sequence+2] = "equities"
	}
	checkEqual(t, "token of each sequence", tokensBySequence, expected)
	for _, entry := range []auditEntry{
		{Event: "token_added", Token: "equities"}, {Event: "refusal", Token: "equities", Code: "forbidden"},
	} {
		checkEqual(t, fmt.Sprint("the log has ", entry), slices.Contains(entries, entry), true)
	}
	refusal := auditEntry{Event: "refusal", Token: "viewer", Code: "forbidden"}
	checkEqual(t, "the follower's log has the refusal", slices.Contains(follower.readAuditLog(t), refusal), true)
}

// measureMedian publishes one bulletin every 20 ms for two seconds, and times each from its scheduled start.
func measureMedian(n *node) time.Duration {
	latencies, start := make([]time.Duration, 100), time.Now()
	var requests sync.WaitGroup
	for index := range latencies {
		scheduled := start.Add(time.Duration(index) * 20 * time.Millisecond)
		time.Sleep(time.Until(scheduled))
		requests.Go(func() {
			if latencies[index] = time.Hour; n.sendRequest("/v1/bulletins", `{"body": "halt"}`).status == http.StatusCreated {
				latencies[index] = time.Since(scheduled)
			}
		})
	}
	requests.Wait()
	slices.Sort(latencies)
	return latencies[len(latencies)/2]
}

// TestMeasureFairShare asserts no speed. An upload with the same token shows the queue without shares.
func TestMeasureFairShare(t *testing.T) {
	if !*measuresFairShare {
		t.Skip("needs -fair-share")
	}
	member := startCluster(t, 4).nodes[0]
	light, heavy := member.addToken(t, "light"), member.addToken(t, "heavy")
	batch := encodeJSON(object{"bulletins": slices.Repeat([]object{{"body": strings.Repeat("x", 200)}}, 10_000)})
	for range 3 {
		for _, uploader := range []*node{heavy, light} {
			alone, start := measureMedian(light), time.Now()
			var isStopped atomic.Bool
			var uploadedCount atomic.Int64
			var uploads sync.WaitGroup
			for range 2 {
				uploads.Go(func() {
					for !isStopped.Load() {
						if uploader.sendRequest("/v1/bulletins/batch", batch).status == http.StatusCreated {
							uploadedCount.Add(10_000)
						}
					}
				})
			}
			shared := measureMedian(light)
			isStopped.Store(true)
			uploads.Wait()
			t.Logf("median %s alone, %s while %s uploads %.0f bulletins/s: %.2f times", alone, shared, uploader.name,
				float64(uploadedCount.Load())/time.Since(start).Seconds(), float64(shared)/float64(alone))
		}
	}
}
