package acceptance

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

var buildMutex sync.Mutex

// buildLaterBinary returns the path of a second build, whose peer protocol is stepCount after that of binaryPath.
func buildLaterBinary(t *testing.T, stepCount int) (path string, protocol int) {
	t.Helper()
	var build struct{ Protocol int }
	requireNoError(t, json.Unmarshal([]byte(runCommand(t, 0, "version", "--json")), &build))
	protocol = build.Protocol + stepCount
	path = fmt.Sprint(binaryPath, "-", protocol)
	buildMutex.Lock()
	defer buildMutex.Unlock()
	if _, err := os.Stat(path); err != nil {
		flags := fmt.Sprint("-ldflags=-s -X github.com/hillcrest-clearing/quorate/internal/version.protocol=", protocol)
		if output, err := exec.Command("go", "build", flags, "-o", path, "../cmd/quorate").CombinedOutput(); err != nil {
			t.Fatalf("build quorate: %v\n%s", err, output)
		}
	}
	return path, protocol
}

// stageBinary returns the path of the copy of program at the last of nodes.
func stageBinary(t *testing.T, program string, nodes ...*node) (stagedPath string) {
	t.Helper()
	for _, n := range nodes {
		_, rest, _ := strings.Cut(runCommand(t, 0, "upgrade", "stage", program, "--config", n.getPath("config.toml")), ", as ")
		stagedPath, _, _ = strings.Cut(rest, ".\n")
	}
	return stagedPath
}

func (n *node) waitForUpgradeStates(t *testing.T, expected ...string) {
	t.Helper()
	waitUntil(t, fmt.Sprint("the states of the upgrade are ", expected), func() bool {
		var status struct{ Members []struct{ State string } }
		requireNoError(t, json.Unmarshal([]byte(runCommand(t, 0, n.addConnectionFlags("upgrade", "status", "--json")...)), &status))
		return slices.EqualFunc(status.Members, expected,
			func(member struct{ State string }, state string) bool { return member.State == state })
	})
}

func (n *node) getExecutable() string {
	path, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", n.process.Process.Pid)) // It fails during an execution.
	return path
}

// waitForProtocol waits until each of nodes is ready, in a process of its own staged binary of protocol.
func waitForProtocol(t *testing.T, protocol int, nodes ...*node) {
	t.Helper()
	for _, n := range nodes {
		waitUntil(t, fmt.Sprint(n.name, " runs its staged binary of protocol ", protocol), func() bool {
			return strings.HasPrefix(n.getExecutable(), n.getPath(fmt.Sprintf("upgrade/quorate-%d-", protocol)))
		})
	}
	waitUntilReady(t, nodes...)
}

// applyUpgrade repeats the command while a busy machine makes it fail.
func applyUpgrade(t *testing.T, n *node, protocol int) {
	t.Helper()
	waitUntil(t, "the group adopts the protocol", func() bool {
		exitCode, _, _ := captureCommand(t, n.addConnectionFlags("upgrade", "apply", "--protocol", strconv.Itoa(protocol))...)
		return exitCode == 0
	})
}

// requirePublishesDuring runs `quorate publish`, which retries by id, again and again at n while change runs.
func requirePublishesDuring(t *testing.T, w *workload, n *node, change func()) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	var publisher sync.WaitGroup
	publisher.Go(func() {
		for ctx.Err() == nil {
			body, sendTime := newBody(), getTrueTime()
			if exitCode, _, stderr := captureCommand(t, n.addConnectionFlags("publish", body)...); exitCode != 0 {
				t.Errorf("publish exits with %d, expected 0: %s", exitCode, stderr)
			}
			w.addAttempt(response{status: http.StatusCreated, sendTime: sendTime, receiveTime: getTrueTime()}, body)
		}
	})
	defer publisher.Wait()
	defer cancel()
	change()
}

func TestBuildsOfOneProtocolMixAndRollBack(t *testing.T) {
	t.Parallel()
	other, _ := buildLaterBinary(t, 0)
	c := startCluster(t, 4)
	w := startWorkload(t, c, 200*time.Millisecond)
	defer w.reportViolations(t)
	for _, program := range []string{other, binaryPath} {
		for _, n := range c.nodes[1:] {
			terminateNode(t, n)
			n.program = program
			startNodes(t, n)
			waitUntilReady(t, c.nodes...)
			checkEqual(t, "executable of "+n.name, n.getExecutable(), program)
		}
	}
	w.stopPublishers()
	w.checkFinalState(t)
	checkEqual(t, "epoch", c.nodes[0].getEpochStatus(t).Epoch, 1)
}

func TestStagedUpgradeUnderLoad(t *testing.T) {
	t.Parallel()
	later, protocol := buildLaterBinary(t, 1)
	c := startCluster(t, 7)
	first, changed, missing, unstaged := c.nodes[0], c.nodes[4], c.nodes[5], c.nodes[6]
	early := unstaged.publishBulletin(t, object{"id": "early", "body": newBody()}, http.StatusCreated)
	w := startWorkload(t, c, 200*time.Millisecond)
	defer w.reportViolations(t)
	w.addAttempt(response{status: http.StatusCreated, receiveTime: getTrueTime()}, *early.Body)
	checkCommandError(t, 1, "has staged no later one", first.addConnectionFlags("upgrade", "apply")...)

	stageBinary(t, later, c.nodes[:4]...)
	changedPath, missingPath := stageBinary(t, later, changed), stageBinary(t, later, missing)
	first.waitForUpgradeStates(t, "staged", "staged", "staged", "staged", "staged", "staged", "not_staged")
	waitUntil(t, "the node does not execute "+changedPath+" to check it", func() bool {
		err := os.WriteFile(changedPath, append(readFile(t, later), 0), 0o700)
		if !errors.Is(err, syscall.ETXTBSY) {
			requireNoError(t, err)
		}
		return err == nil
	})
	requireNoError(t, os.Remove(missingPath))
	waitUntil(t, "apply counts neither file", func() bool {
		exitCode, _, stderr := captureCommand(t, first.addConnectionFlags("upgrade", "apply")...)
		checkEqual(t, "exit code of apply", exitCode, 1)
		return strings.Contains(stderr, fmt.Sprintf(
			"4 voting members with a working time source have staged a usable binary of protocol %d, expected at least 6", protocol))
	})
	first.waitForUpgradeStates(t, "staged", "staged", "staged", "staged", "unusable", "not_staged", "not_staged")
	changed.waitForProblem(t, "staged_binary_unusable")
	stageBinary(t, later, changed, missing)

	requirePublishesDuring(t, w, first, func() {
		applyUpgrade(t, unstaged, protocol)
		waitForProtocol(t, protocol, c.nodes[:6]...)
	})
	applyUpgrade(t, first, protocol)
	for range 2 {
		unstaged.waitForProblem(t, "upgrade_required")
		checkProblem(t, unstaged.sendRequest("/v1/bulletins", `{"body": "refused"}`), http.StatusServiceUnavailable, "no_quorum")
		unstaged.waitForRecords(t, early)
		terminateNode(t, unstaged)
		startNodes(t, unstaged)
	}
	stageBinary(t, later, unstaged)
	waitForProtocol(t, protocol, unstaged)
	checkEqual(t, "record of the first id", unstaged.publishBulletin(t, object{"id": "early", "body": early.Body}, http.StatusOK), early)

	// The first binary still starts each node, and executes the staged one.
	terminateNode(t, first)
	killNodes(changed)
	requireNoError(t, os.WriteFile(changedPath, []byte("#!/bin/sh\nexit 3\n"), 0o700))
	startNodes(t, first, changed)
	changed.waitForProblem(t, "upgrade_required")
	changed.waitForProblem(t, "staged_binary_unusable")
	stageBinary(t, later, changed)
	waitForProtocol(t, protocol, c.nodes...)

	// A signed successor keeps the protocol, and the first roster verifies its evidence.
	w.stopPublishers()
	w.checkFinalState(t)
	applyRoster(t, first, signSuccessor(t, first, listKeyDirectories(c.nodes...), "--max-stamp-width", "20s"))
	waitForEpoch(t, 3, c.nodes...)
	last := w.publishLastBulletins(t, c.nodes[:1])[0]
	checkBothVerifiers(t, c.rosterPath, saveProof(t, first, last), writeTemporaryFile(t, first.waitForSuccess(t, "/v1/export").body))
}

// Each upgrade starts with the first binary and all earlier staged ones in place.
func TestUpgradesSurviveKillsAtEachStep(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	w := startWorkload(t, c, 200*time.Millisecond)
	defer w.reportViolations(t)
	messages := []string{"sealed the epoch", "the group has adopted a roster", "executing the staged binary", "node started"}
	for index, message := range messages {
		later, protocol := buildLaterBinary(t, index+1)
		stageBinary(t, later, c.nodes...)
		c.nodes[0].waitForUpgradeStates(t, "staged", "staged", "staged", "staged")
		countMessages := func() int { return strings.Count(string(readFile(t, c.nodes[1].directory+".log")), message) }
		previousCount := countMessages()
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		var applier sync.WaitGroup
		applier.Go(func() {
			for sleepRandomly(ctx, 100*time.Millisecond) {
				c.nodes[0].sendRequest(fmt.Sprint("/v1/upgrade?protocol=", protocol), "{}")
			}
		})
		for countMessages() == previousCount && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		killNodes(c.nodes...)
		requireNoError(t, ctx.Err())
		startNodes(t, c.nodes...)
		waitForProtocol(t, protocol, c.nodes...)
		cancel()
		applier.Wait()
	}
	w.stopPublishers()
	w.checkFinalState(t)
}

func TestMembersThatMissAnUpgradeJoinIt(t *testing.T) {
	t.Parallel()
	later, protocol := buildLaterBinary(t, 1)
	c := startCluster(t, 4)
	first, late := c.nodes[0], c.nodes[3]
	early := late.publishBulletin(t, object{"body": "early"}, http.StatusCreated)
	restartLate := func(program string, prepare func()) {
		killNodes(late)
		prepare()
		late.program = program
		startNodes(t, late)
	}
	wipeLate := func() { requireNoError(t, os.RemoveAll(late.getPath("data"))) }

	staged, unstaged := startFollower(t, c, "staged", first), startFollower(t, c, "unstaged", first)
	stageBinary(t, later, staged)

	// Its operator installs the binary too early.
	restartLate(later, func() {})
	late.waitForProblem(t, "upgrade_pending")
	stageBinary(t, later, c.nodes[:3]...)
	applyUpgrade(t, first, protocol)
	waitForProtocol(t, protocol, first, staged)
	waitForEpoch(t, 2, late, unstaged)

	// An empty disk knows only the first roster, with either binary.
	restartLate(later, wipeLate)
	waitForEpoch(t, 2, late)
	stageBinary(t, later, late)
	restartLate(binaryPath, wipeLate)
	waitForProtocol(t, protocol, late)
	late.waitForRecords(t, early)

	// It is paused during the next upgrade.
	later, protocol = buildLaterBinary(t, 2)
	stageBinary(t, later, c.nodes...)
	signalNodes(syscall.SIGSTOP, late)
	applyUpgrade(t, first, protocol)
	waitForProtocol(t, protocol, c.nodes[:3]...)
	signalNodes(syscall.SIGCONT, late)
	waitForProtocol(t, protocol, late)
	last := late.publishBulletin(t, object{"body": "last"}, http.StatusCreated)
	staged.waitForRecords(t, early, last)
	unstaged.waitForRecords(t, early, last)
	terminateNode(t, late)
}

func TestStageRefusesUnusableBinaries(t *testing.T) {
	t.Parallel()
	_, protocol := buildLaterBinary(t, 1)
	c := startCluster(t, 1)
	n := c.nodes[0]
	writeScript := func(protocol int) string {
		const script = "#!/bin/sh\n[ $1 = version ] && echo '{\"release\": \"v9\", \"protocol\": %d}' && exit\n" +
			"echo unknown key >&2\nexit 2\n"
		return writeTemporaryFile(t, fmt.Appendf(nil, script, protocol))
	}
	for expected, path := range map[string]string{
		"no such file":                  n.getPath("absent"),
		"is not a regular file":         n.directory,
		"expected a quorate binary for": n.getPath("config.toml"),
		"expected at least the group's": writeScript(1),
	} {
		checkCommandError(t, 1, expected, "upgrade", "stage", path, "--config", n.getPath("config.toml"))
	}
	checkCommandError(t, 2, "read settings", "upgrade", "stage", binaryPath, "--config", n.getPath("absent"))
	files, _ := filepath.Glob(n.getPath("upgrade/*"))
	checkEqual(t, "files in upgrade_dir", len(files), 0)

	stageBinary(t, writeScript(protocol), n)
	n.waitForUpgradeStates(t, "unusable")
	output := runCommand(t, 0, n.addConnectionFlags("upgrade", "status")...)
	checkEqual(t, "the cause is in "+output, strings.Contains(output, "unknown key"), true)
	checkCommandError(t, 1, "0 voting members", n.addConnectionFlags("upgrade", "apply")...)
	checkProblem(t, n.sendRequest("/v1/upgrade?protocol=6&path=/bin/sh", "{}"), http.StatusBadRequest, "invalid_request")
}
