package acceptance

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

type epochStatus struct {
	Epoch    int
	Problems []struct{ Code string }
}

func (n *node) getEpochStatus(t *testing.T) epochStatus {
	t.Helper()
	return decodeResponse[epochStatus](t, n.waitForSuccess(t, "/v1/status"), http.StatusOK)
}

func (n *node) waitForProblem(t *testing.T, code string) {
	t.Helper()
	waitUntil(t, n.name+" reports "+code, func() bool {
		return slices.ContainsFunc(n.getEpochStatus(t).Problems, func(problem struct{ Code string }) bool { return problem.Code == code })
	})
}

func waitForEpoch(t *testing.T, epoch int, nodes ...*node) {
	t.Helper()
	for _, n := range nodes {
		waitUntil(t, fmt.Sprint(n.name, " is in epoch ", epoch), func() bool { return n.getEpochStatus(t).Epoch == epoch })
	}
	waitUntilReady(t, nodes...)
}

func (n *node) addConnectionFlags(arguments ...string) []string {
	return append(arguments, "--url", n.url, "--token-file", n.getPath("api-token"))
}

// signSuccessor returns the path of a successor of source's roster, which each of keyDirectories has signed on its own copy.
func signSuccessor(t *testing.T, source *node, keyDirectories []string, changeFlags ...string) string {
	t.Helper()
	directory := t.TempDir()
	current, successor := filepath.Join(directory, "current.json"), filepath.Join(directory, "next.json")
	runCommand(t, 0, source.addConnectionFlags("roster", "fetch", "--output", current)...)
	runCommand(t, 0, append([]string{"roster", "next", current, "--output", successor}, changeFlags...)...)
	for _, keyDirectory := range keyDirectories {
		signedCopy := writeTemporaryFile(t, readFile(t, successor))
		runCommand(t, 0, "roster", "sign", signedCopy, "--dir", keyDirectory)
		runCommand(t, 0, "roster", "merge", successor, signedCopy)
	}
	return successor
}

func listKeyDirectories(nodes ...*node) (directories []string) {
	for _, n := range nodes {
		directories = append(directories, n.directory)
	}
	return directories
}

// applyRoster repeats the command while a busy machine makes it fail.
func applyRoster(t *testing.T, n *node, path string) {
	t.Helper()
	waitUntil(t, "the group adopts the roster", func() bool {
		exitCode, _, _ := captureCommand(t, n.addConnectionFlags("roster", "apply", path)...)
		return exitCode == 0
	})
}

func checkCommandError(t *testing.T, expectedExitCode int, expectedText string, arguments ...string) {
	t.Helper()
	if exitCode, _, stderr := captureCommand(t, arguments...); exitCode != expectedExitCode || !strings.Contains(stderr, expectedText) {
		t.Errorf("quorate %s: exit code is %d with %q, expected %d with %q", arguments, exitCode, stderr, expectedExitCode, expectedText)
	}
}

// newHost returns a node with new keys on new ports, which is not started. keyCommand writes its keys.
func newHost(t *testing.T, name string, keyCommand ...string) *node {
	t.Helper()
	port := findBasePort(t, 1)
	n := &node{name: name, directory: filepath.Join(t.TempDir(), name), url: "http://" + formatAddress(port+1), link: &linkState{}}
	runCommand(t, 0, append(keyCommand, "--dir", n.directory, "--address", formatAddress(port))...)
	n.token, n.source = "token-of-the-new-host", startNTPServer(t)
	requireNoError(t, os.WriteFile(n.getPath("api-token"), []byte(n.token), 0o600))
	settings := fmt.Sprintf(`roster_file = "roster.json"
node_key_file = "node.key"
token_file = "api-token"
data_dir = "data"
peer_listen = %q
api_listen = %q
time_source = "ntp://%s"
`, formatAddress(port), formatAddress(port+1), n.source.connection.LocalAddr())
	requireNoError(t, os.WriteFile(n.getPath("config.toml"), []byte(settings), 0o600))
	registerCleanup(t, n)
	return n
}

func (n *node) installRoster(t *testing.T, path string) {
	t.Helper()
	requireNoError(t, os.WriteFile(n.getPath("roster.json"), readFile(t, path), 0o600))
}

// checkBothVerifiers requires that each of paths is valid under the roster at rosterPath.
func checkBothVerifiers(t *testing.T, rosterPath string, paths ...string) {
	t.Helper()
	for _, path := range paths {
		runCommand(t, 0, "verify", "--roster", rosterPath, path)
		if _, err := exec.LookPath("node"); err != nil {
			continue
		}
		output, err := exec.Command("node", "../verifier/verify.mjs", rosterPath, path).CombinedOutput()
		if err != nil && strings.Contains(string(output), "a compressed segment requires Node.js") {
			t.Logf("the second verifier is skipped for %s: %s", path, output[max(0, len(output)-200):])
		} else if err != nil {
			t.Errorf("the second verifier refuses %s: %v: %s", path, err, output[max(0, len(output)-500):])
		}
	}
}

// measurePause publishes one bulletin after another at n while change runs, and returns the longest wait.
func measurePause(t *testing.T, w *workload, n *node, change func()) (pause time.Duration) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	var publisher sync.WaitGroup
	publisher.Go(func() {
		for deliveredAt := time.Now(); sleepRandomly(ctx, 10*time.Millisecond); {
			if body := newBody(); sendPublish(w.history, n, []object{{"body": body, "topic": ""}}, []string{body}) {
				pause, deliveredAt = max(pause, time.Since(deliveredAt)), time.Now()
			}
		}
	})
	defer publisher.Wait()
	defer cancel()
	change()
	return
}

func TestStolenKeyIsReplacedAndMembersChangeUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 7)
	steady, stolen, down, expelled := c.nodes[:4], c.nodes[4], c.nodes[5], c.nodes[6]
	var early []record
	for _, n := range []*node{stolen, down, expelled} {
		early = append(early, n.publishBulletin(t, object{"id": "early", "body": newBody()}, http.StatusCreated))
	}
	down.waitForRecords(t, early...)
	_, cursors := down.openStream(t, "from=start").readRecords(t, len(early))
	firstRoster, earlyProof := writeTemporaryFile(t, readFile(t, c.rosterPath)), saveProof(t, down, early[2])
	openStream := steady[0].openStream(t, "after=node-4:1&sender=node-4")
	killNodes(down)

	w := startWorkload(t, &cluster{rosterPath: firstRoster, nodes: steady, maxRoundAge: c.maxRoundAge, faultBound: 2, quorumSize: 5},
		200*time.Millisecond)
	defer w.reportViolations(t)
	for _, published := range early {
		w.addAttempt(response{status: http.StatusCreated, receiveTime: getTrueTime()}, *published.Body)
	}
	// The process with the stolen key goes on, as the thief's would. The firm sets up another host.
	renewed := newHost(t, stolen.name, "roster", "new-key", "--from", stolen.directory)
	added := newHost(t, "elm", "keygen", "--name", "elm", "--legal-name", "Elm plc")
	successor := signSuccessor(t, steady[1], listKeyDirectories(append(slices.Clone(steady), renewed, added)...),
		"--replace", renewed.getPath("member.json"), "--add", added.getPath("member.json"), "--remove", expelled.name)
	for _, n := range []*node{renewed, added} {
		n.installRoster(t, successor)
		startNodes(t, n)
		n.waitForProblem(t, "epoch_pending")
		_, status, _ := captureCommand(t, n.addConnectionFlags("status")...)
		checkEqual(t, "a waiting node blames no member in "+status, strings.Contains(status, "node-0"), false)
	}
	t.Log("pause:", measurePause(t, w, steady[0], func() {
		applyRoster(t, steady[2], successor)
		waitForEpoch(t, 2, append(slices.Clone(steady), renewed, added)...)
	}))

	for _, n := range []*node{stolen, expelled} {
		n.waitForProblem(t, "key_removed")
		checkProblem(t, n.sendRequest("/v1/bulletins", `{"body": "forged"}`), http.StatusServiceUnavailable, "no_quorum")
		n.waitForRecords(t, early...)
	}
	checkEqual(t, "record of the first id", renewed.publishBulletin(t, object{"id": "early", "body": early[0].Body}, http.StatusOK),
		early[0])
	var late []record
	for index, n := range []*node{renewed, added} {
		body, sendTime := newBody(), getTrueTime()
		late = append(late, n.publishBulletin(t, object{"body": body, "refs": []reference{early[2].reference}}, http.StatusCreated))
		w.addAttempt(response{status: http.StatusCreated, sendTime: sendTime, receiveTime: getTrueTime()}, body)
		checkEqual(t, "sequence of "+n.name, late[index].Sequence, 2-index)
	}
	openStream.checkRecords(t, "the stream that stayed open", late[0])
	w.stopPublishers()
	w.waitForTotality(t, steady...)

	// The node that was down knows only the first roster, and its cursor resumes.
	startNodes(t, down)
	waitForEpoch(t, 2, down)
	all := queryRecords(t, added, "limit=100")
	resumed, _ := down.openStream(t, formatCursorQuery(cursors[len(cursors)-1])).readRecords(t, len(all)-len(early))
	for _, served := range slices.Concat(all, resumed) {
		w.addRecord(served)
	}
	checkEqual(t, "number of distinct records", len(w.references), len(all))
	exportPath, retiredExportPath := filepath.Join(t.TempDir(), "export"), filepath.Join(t.TempDir(), "export")
	runCommand(t, 0, added.addConnectionFlags("export", "--prove-complete", "--output", exportPath)...)
	runCommand(t, 0, expelled.addConnectionFlags("export", "--allow-stale", "--sender", expelled.name, "--output", retiredExportPath)...)
	output := runCommand(t, 0, "verify", "--roster", firstRoster, "--json", exportPath)
	for _, expected := range []string{fmt.Sprintf(`"bulletin_count":%d,`, len(all)), `"omitted_count":0,`} {
		checkEqual(t, expected+" in "+output, strings.Contains(output, expected), true)
	}
	runCommand(t, 0, added.addConnectionFlags("roster", "fetch", "--output", c.rosterPath)...)
	logPath := filepath.Join(t.TempDir(), "log")
	for _, epoch := range []string{"1", "2"} {
		runCommand(t, 0, down.addConnectionFlags("export", "--sync-log", "--epoch", epoch, "--output", logPath)...)
		runCommand(t, 0, "verify", "--roster", c.rosterPath, logPath)
		runCommand(t, 0, "verify", "--roster", firstRoster, logPath)
	}
	checkProblem(t, added.sendRequest("/v1/time/log?epoch=1", ""), http.StatusNotFound, "not_found")
	for _, rosterPath := range []string{firstRoster, c.rosterPath} {
		checkBothVerifiers(t, rosterPath, earlyProof, saveProof(t, added, early[0]), saveProof(t, down, late[0]), exportPath,
			retiredExportPath)
	}
}

func TestClosingSurvivesACrashAndWipesInTurn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	w := startWorkload(t, c, 200*time.Millisecond)
	defer w.reportViolations(t)
	successor := signSuccessor(t, c.nodes[0], listKeyDirectories(c.nodes[:3]...), "--max-stamp-width", "20s")
	// Two members cannot store their seals, so the closing stops halfway.
	for _, n := range c.nodes[2:] {
		requireNoError(t, os.MkdirAll(n.getPath("data/seal/obstacle"), 0o700))
	}
	waitUntil(t, "the closing starts", func() bool {
		return c.nodes[0].sendRequest("/v1/roster?timeout=100ms", string(readFile(t, successor))).code == "outcome_unknown"
	})
	other := signSuccessor(t, c.nodes[0], listKeyDirectories(c.nodes[1:]...), "--max-stamp-width", "25s")
	c.nodes[1].waitForProblem(t, "epoch_closing")
	checkCommandError(t, 1, "two successors", c.nodes[1].addConnectionFlags("roster", "apply", other)...)
	for _, step := range []struct {
		n       *node
		isWiped bool
	}{{c.nodes[0], false}, {c.nodes[1], true}, {c.nodes[0], true}} {
		if killNodes(step.n); step.isWiped {
			replaceData(t, step.n, "")
		}
		startNodes(t, step.n)
		step.n.waitForProblem(t, "epoch_closing")
		waitUntil(t, step.n.name+" has rejoined", func() bool {
			return strings.Contains(string(step.n.waitForSuccess(t, "/v1/status").body), `"caught_up":true`)
		})
	}
	for _, n := range c.nodes[2:] {
		requireNoError(t, os.RemoveAll(n.getPath("data/seal")))
	}
	waitForEpoch(t, 2, c.nodes...)
	checkCommandError(t, 1, "two successors", c.nodes[1].addConnectionFlags("roster", "apply", other)...)
	w.checkFinalEpoch(t, successor)
}

// checkFinalEpoch is checkFinalState for a group that has adopted the roster at path.
func (w *workload) checkFinalEpoch(t *testing.T, path string) {
	t.Helper()
	w.stopPublishers()
	// A synchronization log does not carry the rosters.
	runCommand(t, 0, w.cluster.nodes[0].addConnectionFlags("roster", "fetch", "--output", w.cluster.rosterPath)...)
	checkEqual(t, "adopted roster", runCommand(t, 0, "roster", "digest", w.cluster.rosterPath), runCommand(t, 0, "roster", "digest", path))
	w.checkFinalState(t)
}

func TestEpochsChangeWithFaultsAtRandomMoments(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	w := startWorkload(t, c, 100*time.Millisecond)
	defer w.reportViolations(t)
	// node-3 rotates its key in each epoch, the first time with a restart, and the others keep the first roster file.
	rotated, oldCopy := c.nodes[3], ""
	successor := ""
	for index, fault := range []string{"crash", "wipe", "restore", "crash of all"} {
		keys := filepath.Join(t.TempDir(), "keys")
		runCommand(t, 0, "roster", "new-key", "--from", rotated.directory, "--dir", keys)
		successor = signSuccessor(t, c.nodes[0], append(listKeyDirectories(c.nodes[:2]...), keys), "--replace", keys+"/member.json")
		rotated.installRoster(t, successor)
		rotated.flags = append(rotated.flags, "--roster-file", rotated.getPath("roster.json"))
		failed := c.nodes[1:2]
		if fault == "crash of all" {
			failed = c.nodes[:3]
		}
		requireNoError(t, os.WriteFile(rotated.getPath("node.key"), readFile(t, keys+"/node.key"), 0o600))
		if fault == "crash" {
			terminateNode(t, rotated)
			startNodes(t, rotated)
			rotated.waitForProblem(t, "epoch_pending")
		}
		waitUntil(t, "the closing starts", func() bool {
			return !c.nodes[0].sendRequest("/v1/roster?timeout=1ms", string(readFile(t, successor))).isRefusal()
		})
		delay := rand.N(time.Second)
		t.Logf("%s after %s", fault, delay)
		time.Sleep(delay)
		switch killNodes(failed...); fault {
		case "crash":
			oldCopy = backUpData(t, failed[0])
		case "wipe":
			replaceData(t, failed[0], "")
		case "restore":
			replaceData(t, failed[0], oldCopy)
		}
		startNodes(t, failed...)
		waitForEpoch(t, index+2, c.nodes...)
	}
	terminateNode(t, rotated)
	startNodes(t, rotated)
	waitUntilReady(t, rotated)
	w.checkFinalEpoch(t, successor)
}

func TestBadSuccessorsAreRefusedAndChangeNothing(t *testing.T) {
	t.Parallel()
	c, foreign := startCluster(t, 4), initCluster(t, 4)
	n, keys := c.nodes[0], listKeyDirectories(c.nodes...)
	startNodes(t, foreign.nodes[0])
	first := n.publishBulletin(t, object{"body": "first"}, http.StatusCreated)
	var hosts []*node
	for _, name := range []string{"elm", "fir"} {
		hosts = append(hosts, newHost(t, name, "keygen", "--name", name, "--legal-name", name))
	}
	addFlags := []string{"--add", hosts[0].getPath("member.json"), "--add", hosts[1].getPath("member.json")}
	foreignKeys, allKeys := listKeyDirectories(foreign.nodes[:3]...), slices.Concat(keys, listKeyDirectories(hosts...))
	for expected, path := range map[string]string{
		"2 members of epoch 1 approve it, expected at least 3":   signSuccessor(t, n, keys[:2], "--remove", "node-3"),
		"no signature of elm, fir; 1 members of epoch 1 approve": signSuccessor(t, n, keys[:1], addFlags...),
		"no signature of elm, fir":                               signSuccessor(t, n, keys, addFlags...),
		"wrong predecessor":                                      signSuccessor(t, foreign.nodes[0], foreignKeys, "--remove", "node-3"),
		"start the nodes of elm at":                              signSuccessor(t, n, allKeys, addFlags...),
	} {
		waitUntil(t, "the node refuses with "+expected, func() bool {
			result := n.sendRequest("/v1/roster", string(readFile(t, path)))
			return result.status >= http.StatusBadRequest && strings.Contains(string(result.body), expected)
		})
		checkCommandError(t, 1, expected, n.addConnectionFlags("roster", "apply", path)...)
	}
	checkProblem(t, n.sendRequest("/v1/roster", "{"), http.StatusBadRequest, "invalid_request")
	checkEqual(t, "sequence", n.publishBulletin(t, object{"body": "second"}, http.StatusCreated).Sequence, 2)
	checkEqual(t, "epoch", n.getEpochStatus(t).Epoch, 1)

	// Two members apply different successors at once.
	paths := []string{signSuccessor(t, n, keys, "--max-stamp-width", "20s"), signSuccessor(t, n, keys, "--max-stamp-width", "25s")}
	results := make([]response, len(paths))
	var requests sync.WaitGroup
	for index, path := range paths {
		text := string(readFile(t, path))
		requests.Go(func() {
			for isRefused := true; isRefused && t.Context().Err() == nil; isRefused = results[index].isRefusal() {
				results[index] = c.nodes[index].sendRequest("/v1/roster?timeout=80s", text)
			}
		})
	}
	requests.Wait()
	waitForEpoch(t, 2, c.nodes...)
	winner := slices.IndexFunc(results, func(result response) bool { return result.status == http.StatusOK })
	if winner < 0 {
		t.Fatalf("neither successor is adopted: %v", results)
	}
	checkProblem(t, results[1-winner], http.StatusConflict, "roster_conflict")
	applyRoster(t, c.nodes[3], paths[winner])

	// A node whose roster_file is the other successor goes on in the adopted one.
	terminateNode(t, c.nodes[2])
	c.nodes[2].flags = append(c.nodes[2].flags, "--roster-file", paths[1-winner])
	replaceData(t, c.nodes[2], "")
	startNodes(t, c.nodes[2])
	waitForEpoch(t, 2, c.nodes[2])
	c.nodes[2].waitForRecords(t, first, n.publishBulletin(t, object{"body": "third"}, http.StatusCreated))
}
