package acceptance

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// newFollower follows docs/followers.md. The node is not started.
func newFollower(t *testing.T, c *cluster, name string, upstreams ...*node) *node {
	t.Helper()
	address := formatAddress(findBasePort(t, 1))
	n := &node{name: name, directory: filepath.Join(t.TempDir(), name), url: "http://" + address, link: &linkState{}}
	requireNoError(t, os.Mkdir(n.directory, 0o700))
	n.installRoster(t, c.rosterPath)
	runCommand(t, 0, "token", "create", n.getPath("api-token"))
	n.token = strings.TrimSpace(string(readFile(t, n.getPath("api-token"))))
	var items []string
	for index, upstream := range upstreams {
		tokenName := fmt.Sprint("token-", index)
		requireNoError(t, os.WriteFile(n.getPath(tokenName), []byte(upstream.token+"\n"), 0o600))
		items = append(items, upstream.url+"="+tokenName)
	}
	settings := fmt.Sprintf("api_listen = %q\nfollow = %s\n", address, encodeJSON(items))
	requireNoError(t, os.WriteFile(n.getPath("config.toml"), []byte(settings), 0o600))
	registerCleanup(t, n)
	return n
}

func startFollower(t *testing.T, c *cluster, name string, upstreams ...*node) *node {
	t.Helper()
	n := newFollower(t, c, name, upstreams...)
	startNodes(t, n)
	waitUntilReady(t, n)
	return n
}

// checkProvenExport requires that both verifiers accept an export of n, and that it proves its completeness.
func checkProvenExport(t *testing.T, c *cluster, n *node) (report string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "export")
	waitUntil(t, n.name+" exports", func() bool {
		exitCode, _, _ := captureCommand(t, n.addConnectionFlags("export", "--prove-complete", "--output", path)...)
		return exitCode == 0
	})
	checkBothVerifiers(t, c.rosterPath, path)
	return runCommand(t, 0, "verify", "--roster", c.rosterPath, "--require-complete", path)
}

func TestFollowerServesReadsAndRefusesWrites(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	records := publishAlternately(t, c, 6)
	first := startFollower(t, c, "first", c.nodes[0], c.nodes[1])
	second := startFollower(t, c, "second", first)
	feed := second.openStream(t, "from=start")
	feed.checkRecords(t, "stream of a follower's follower", records...)
	feed.waitUntilLive(t)
	runCommand(t, 0, "node", "--config", first.getPath("config.toml"), "--check")

	for _, n := range []*node{first, second} {
		last := c.nodes[2].publishBulletin(t, object{"body": n.name}, http.StatusCreated)
		records = append(records, last)
		result := n.sendUntilAccepted(t, last.getPath(), "")
		checkEqual(t, "record right after its publish", decodeResponse[record](t, result, http.StatusOK), last)
		checkEqual(t, "search", queryRecords(t, n, "limit=3"), records)
		checkProblem(t, n.sendUntilAccepted(t, "/v1/bulletins/node-2/99", ""), http.StatusNotFound, "not_delivered")
		checkProblem(t, n.sendRequest("/v1/bulletins", `{"body": "x"}`), http.StatusForbidden, "read_only")
		checkProblem(t, n.sendRequest("/v1/time", ""), http.StatusServiceUnavailable, "time_unavailable")
		checkBothVerifiers(t, c.rosterPath, saveProof(t, n, last))
		if report := checkProvenExport(t, c, n); !strings.Contains(report, "a follower has no key") || strings.Contains(report, "WARNING") {
			t.Errorf("the report is %q, expected no signer and no warning", report)
		}
		if output := runCommand(t, 0, n.addConnectionFlags("status")...); !strings.Contains(output, "in use") {
			t.Errorf("the status is %q, expected an upstream in use", output)
		}
		n.waitForSuccess(t, "/metrics")
	}

	killNodes(c.nodes[0])
	records = append(records, c.nodes[3].publishBulletin(t, object{"body": "after the upstream's crash"}, http.StatusCreated))
	feed.checkRecords(t, "stream across a change of upstream", records[6:]...)

	killNodes(c.nodes[1], second)
	startNodes(t, second)
	second.waitForRecords(t, records...)
	first.waitForProblem(t, "follower_not_live")
	for _, n := range []*node{first, second} {
		checkProblem(t, n.sendRequest("/v1/bulletins/node-2/99", ""), http.StatusServiceUnavailable, "no_quorum", "catching_up")
	}
}

func TestFollowersCrossEpochsAndRecoveries(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	sender := c.nodes[0]
	running := startFollower(t, c, "running", c.nodes...)
	records := []record{sender.publishBulletin(t, object{"body": "first epoch"}, http.StatusCreated)}
	feed := running.openStream(t, "from=start")
	applyRoster(t, sender, signSuccessor(t, sender, listKeyDirectories(c.nodes...), "--window-bytes", "4194304"))
	records = append(records, sender.publishBulletin(t, object{"body": "second epoch"}, http.StatusCreated))
	feed.checkRecords(t, "stream across an epoch", records...)
	waitForEpoch(t, 2, c.nodes...)
	checkProvenExport(t, c, running)

	// The second restore rolls back the recovery of the first.
	backupPaths, lost := backUpNodes(t, c.nodes...), sender.publishBulletin(t, object{"body": "lost"}, http.StatusCreated)
	for index := range 2 {
		running.waitForRecords(t, lost)
		restoreNodes(t, backupPaths, c.nodes...)
		startNodes(t, c.nodes...)
		waitUntilReady(t, c.nodes...)
		next := sender.publishBulletin(t, object{"body": fmt.Sprint("restore ", index)}, http.StatusCreated)
		for _, n := range []*node{running, startFollower(t, c, fmt.Sprint("new-", index), running)} {
			n.waitForRecords(t, append(records, next)...)
			checkProblem(t, n.sendUntilAccepted(t, lost.getPath(), ""), http.StatusGone, "not_stored")
			checkBothVerifiers(t, c.rosterPath, saveProof(t, n, next))
		}
		lost = next
	}
}

func TestFollowerCopiesThreePhaseEpochs(t *testing.T) {
	t.Parallel()
	c, fixture := restoreFixture(t, "killed")
	n := newFollower(t, c, "follower", c.nodes...)
	startNodes(t, append(slices.Clone(c.nodes), n)...)
	waitUntilReady(t, c.nodes...)
	records := checkUpgradedGroup(t, c, fixture)
	n.waitForRecords(t, records...)
	checkProofs(t, c, n, records)
	checkProvenExport(t, c, n)
}

func TestFollowerRepairsDamageAndSurvivesAnUnwritableDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	n := startFollower(t, c, "follower", c.nodes[0])
	records := publishAlternately(t, c, 40)
	n.waitForRecords(t, records...)
	terminateNode(t, n)
	damageData(t, n, 1)
	startNodes(t, n)
	n.waitForRecords(t, records...)

	setFileSizeLimit(t, n, 0)
	next := c.nodes[0].publishBulletin(t, object{"body": "during the failure"}, http.StatusCreated)
	n.waitForProblem(t, "storage_unavailable")
	checkProblem(t, n.sendRequest(next.getPath(), ""), http.StatusServiceUnavailable, "no_quorum", "catching_up")
	setFileSizeLimit(t, n, 1<<40)
	n.waitForRecords(t, append(records, next)...)
	waitUntilReady(t, n)
}

// The followers' clients check the same promises as the members'.
func TestFollowersKeepThePromisesUnderFaults(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	first := startFollower(t, c, "first", c.nodes...)
	second := startFollower(t, c, "second", first, c.nodes[3])
	w := startWorkload(t, c, 40*time.Millisecond)
	defer w.reportViolations(t)
	for _, n := range []*node{first, second} {
		s := newSubscriber()
		w.subscribers[n] = s
		w.startLoop(40*time.Millisecond, func() { s.followStream(w.readContext, w, n) })
		w.startLoop(40*time.Millisecond, func() { w.probeRecord(n) })
		w.startLoop(80*time.Millisecond, func() { w.probeDurability(n) })
		w.startLoop(60*time.Millisecond, func() { w.probeStaleness(w.readContext, n) })
		w.startLoop(500*time.Millisecond, func() { w.probeSearch(n, s) })
	}
	for index, n := range []*node{c.nodes[0], first, c.nodes[1], second, c.nodes[2], first} {
		if index%2 == index/3 {
			signalNodes(syscall.SIGSTOP, n)
			time.Sleep(4 * time.Second)
			signalNodes(syscall.SIGCONT, n)
		} else {
			killNodes(n)
			time.Sleep(time.Second)
			startNodes(t, n)
		}
		waitUntilReady(t, n, first, second)
	}
	w.stopPublishers()
	w.checkFinalState(t)
	w.waitForTotality(t, first, second)
}

// It follows the runbook of docs/followers.md, and then reverses the roles.
func TestStandbyTakesOverWithTheMembersKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	primary, others, name := c.nodes[0], c.nodes[1:], c.nodes[0].name
	standby := newFollower(t, c, "standby", others...)
	requireNoError(t, os.WriteFile(standby.getPath("node.key"), readFile(t, primary.getPath("node.key")), 0o600))
	apiSetting, _, _ := strings.Cut(string(readFile(t, standby.getPath("config.toml"))), "\n")
	requireNoError(t, os.WriteFile(standby.getPath("config.toml"), []byte(apiSetting), 0o600))
	runCommand(t, 0, "roster", "set-address", standby.getPath("roster.json"), name, formatAddress(findBasePort(t, 1)))
	memberFlags := []string{"--time-source", "ntp://" + primary.source.connection.LocalAddr().String()}
	standbyFlags := []string{"--standby-for", name}
	for _, n := range others {
		standbyFlags = append(standbyFlags, "--follow", n.url+"="+n.getPath("api-token"))
	}
	content := object{"id": "before", "body": "at the primary"}
	records := []record{primary.publishBulletin(t, content, http.StatusCreated)}
	for round := range 2 {
		standby.flags = standbyFlags
		startNodes(t, standby)
		standby.waitForRecords(t, records...)
		waitUntil(t, "the margin is whole beside the standby", func() bool { return getFaultMargin(t, others[0]) == c.faultBound })

		killNodes(primary)
		terminateNode(t, standby)
		primary, standby = standby, primary
		primary.flags = memberFlags
		startedAt := time.Now()
		startNodes(t, primary)
		records = append(records, primary.publishBulletin(t, object{"id": fmt.Sprint(round), "body": "after"}, http.StatusCreated))
		t.Logf("the first publish has succeeded %v after the start", time.Since(startedAt))
		checkEqual(t, "sequence", records[round+1].Sequence, round+2)
		checkEqual(t, "repeated id", primary.publishBulletin(t, content, http.StatusOK), records[0])
	}
}

func TestNewFollowerPassesADeclaredLoss(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	sender := c.nodes[3]
	kept := loseEarliestLinks(t, c, sender)
	declareLosses(t, c)
	last := sender.publishBulletin(t, object{"body": "after the recovery"}, http.StatusCreated)
	n := startFollower(t, c, "follower", c.nodes...)
	n.waitForRecords(t, kept[len(kept)-1], last)
	checkProblem(t, n.sendUntilAccepted(t, "/v1/bulletins/node-3/1", ""), http.StatusGone, "not_stored")
}

// The history exceeds the queue that orders it, and begins with a busy sender.
func TestFollowerFetchesALongHistoryInOrder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	var expected []reference
	for _, step := range []struct{ sender, count int }{{0, 70}, {1, 1}, {0, 10}, {2, 20}, {1, 1}} {
		time.Sleep(100 * time.Millisecond) // The order holds for intervals that do not overlap.
		for range step.count {
			published := c.nodes[step.sender].publishBulletin(t, object{"body": strings.Repeat("x", 250<<10)}, http.StatusCreated)
			expected = append(expected, published.reference)
		}
	}
	records, _ := startFollower(t, c, "follower", c.nodes...).openStream(t, "from=start").readRecords(t, len(expected))
	for index, streamed := range records {
		checkEqual(t, fmt.Sprint("record ", index), streamed.reference, expected[index])
	}
}
