package main

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/checker"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/report"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testlock"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// runMainVariable makes the test binary act as quorate-harness, and so as its nodes.
const runMainVariable = "QUORATE_HARNESS_TEST_RUN_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
		return
	}
	defer testlock.AcquireProcessors()()
	m.Run()
}

type harnessProcess struct {
	*exec.Cmd
	stdout, stderr bytes.Buffer
}

func startHarness(t *testing.T, arguments ...string) *harnessProcess {
	t.Helper()
	return startBinary(t, os.Args[0], arguments...)
}

func startBinary(t *testing.T, binary string, arguments ...string) *harnessProcess {
	t.Helper()
	process := &harnessProcess{Cmd: exec.CommandContext(t.Context(), binary, arguments...)}
	process.Env, process.Stdout, process.Stderr = append(os.Environ(), runMainVariable+"=1"), &process.stdout, &process.stderr
	process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	return process
}

func (p *harnessProcess) waitForExit(t *testing.T, expectedCode int) *harnessProcess {
	t.Helper()
	if err := p.Wait(); p.ProcessState.ExitCode() != expectedCode {
		t.Fatalf("%v ended with %v, expected exit code %d\n%s\n%s", p.Args[1:], err, expectedCode, &p.stdout, &p.stderr)
	}
	return p
}

type result struct {
	Checked   report.Checked `json:"checked"`
	Resources struct {
		RelayChanges report.Spread `json:"relay_changes"`
	} `json:"resources"`
	Violations checker.Violations `json:"violations"`
}

func (p *harnessProcess) parseResult(t *testing.T) (parsed result) {
	t.Helper()
	if err := json.Unmarshal(p.stdout.Bytes(), &parsed); err != nil {
		t.Fatal(err)
	}
	return parsed
}

// checkCoverage requires that a run without violations had something to judge.
func (p *harnessProcess) checkCoverage(t *testing.T) {
	t.Helper()
	if checked := p.parseResult(t).Checked; min(checked.Deliveries, checked.Records, checked.Publishes, checked.TimeAnswers) == 0 {
		t.Errorf("checked %+v, expected deliveries, records, publishes and time answers", checked)
	}
}

func TestScenariosPass(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"crashes", "disks", "network"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			startHarness(t, "run", "testdata/"+name+".toml", "--json").waitForExit(t, 0).checkCoverage(t)
		})
	}
}

func TestViolationExitsWith1(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "scenario.toml")
	if err := os.WriteFile(path, []byte(`expect.max_rss_mib = 1`), 0o600); err != nil {
		t.Fatal(err)
	}
	process := startHarness(t, "run", path, "--nodes=4", "--rate=10", "--duration=1s", "--timeline", "--dir", t.TempDir())
	if output := process.waitForExit(t, exitCodeViolation).stdout.String(); !strings.Contains(output, "max_rss_mib is 1, measured") {
		t.Errorf("the report does not name max_rss_mib:\n%s", output)
	}
}

func TestDiskFaultThatNeverFiresFailsTheRun(t *testing.T) {
	t.Parallel()
	process := startHarness(t, "run", "testdata/idle-disk-faults.toml", "--dir", t.TempDir())
	output := process.waitForExit(t, exitCodeViolation).stdout.String()
	for event, expected := range map[string]bool{
		`"fill_disk" at 1s`: true, `"fail_sync" at 1.5s`: true, `"fail_sync" at 3s`: false,
	} {
		if isReported := strings.Contains(output, event); isReported != expected {
			t.Errorf("a violation names %s: %t, expected %t\n%s", event, isReported, expected, output)
		}
	}
}

func TestInvalidUsageExitsWith2(t *testing.T) {
	t.Parallel()
	for expected, arguments := range map[string][]string{
		"nodes is 0":           {"run", "--nodes=0"},
		"absent.toml":          {"run", "absent.toml"},
		"--quorate":            {"run", "--quorate=./absent"},
		"omit --quorate":       {"run", "--nodes=4", "--behavior=silent", "--quorate=true", "--dir", t.TempDir()},
		"need one machine":     {"prepare", "testdata/network.toml", "--nodes=7", "--hosts=127.0.0.1", "--dir", t.TempDir()},
		`behavior is "absent"`: {"run", "--nodes=4", "--behavior=absent", "--dir", t.TempDir()},
		"set --dir":            {"check", "--dir", t.TempDir(), "history"},
	} {
		if output := startHarness(t, arguments...).waitForExit(t, exitCodeError).stderr.String(); !strings.Contains(output, expected) {
			t.Errorf("%v printed %q, expected it to contain %q", arguments, output, expected)
		}
	}
}

// remoteRun is a run of testdata/machines.toml in several processes.
type remoteRun struct {
	directory, address string
	reference          *harnessProcess
}

func prepareRemoteRun(t *testing.T, flags ...string) *remoteRun {
	t.Helper()
	basePort, err := localcluster.FindBasePort(5)
	if err != nil {
		t.Fatal(err)
	}
	run := &remoteRun{directory: t.TempDir(), address: "127.0.0.1:" + strconv.Itoa(basePort+8)}
	arguments := []string{"prepare", "testdata/machines.toml", "--nodes=4", "--hosts=127.0.0.1", "--dir", run.directory}
	startHarness(t, slices.Concat(arguments, []string{"--base-port", strconv.Itoa(basePort)}, flags)...).waitForExit(t, 0)
	run.reference = startHarness(t, "reference", "--dir", run.directory, "--listen", run.address)
	return run
}

func (r *remoteRun) getHistoryPath(indexes string) string {
	return filepath.Join(r.directory, indexes+".history")
}

func (r *remoteRun) startMembers(t *testing.T, indexes string) *harnessProcess {
	t.Helper()
	return startHarness(t, "member", "--dir", r.directory, "--reference", r.address, "--index", indexes,
		"--output", r.getHistoryPath(indexes))
}

func (r *remoteRun) stopReference(t *testing.T) {
	t.Helper()
	if err := errors.Join(r.reference.Process.Signal(syscall.SIGTERM), r.reference.Wait()); err != nil {
		t.Fatal(err)
	}
}

func (r *remoteRun) startCheck(t *testing.T, indexLists ...string) *harnessProcess {
	t.Helper()
	arguments := []string{"check", "--dir", r.directory, "--json"}
	for _, indexes := range indexLists {
		arguments = append(arguments, r.getHistoryPath(indexes))
	}
	return startHarness(t, arguments...)
}

func TestRunAcrossProcessesSurvivesAKilledMember(t *testing.T) {
	t.Parallel()
	run := prepareRemoteRun(t)
	survivors, killed := run.startMembers(t, "0,1,2"), run.startMembers(t, "3")
	wait.ForCondition(t.Context(), 50*time.Millisecond, func() bool {
		var recorded history.History
		_, err := recorded.MergeFile(run.getHistoryPath("3"))
		return err == nil && len(recorded.TimeAnswers) > 0
	})
	if err := killed.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	killed.waitForExit(t, -1)
	run.startMembers(t, "3").waitForExit(t, 0)
	survivors.waitForExit(t, 0)
	run.stopReference(t)
	run.startCheck(t, "0,1,2", "3").waitForExit(t, 0).checkCoverage(t)
	if output := run.startCheck(t, "0,1,2").waitForExit(t, exitCodeViolation).stdout.String(); !strings.Contains(output, `"totality"`) {
		t.Errorf("the report without member 3's history does not fail totality:\n%s", output)
	}
}

func TestTableRunsEachFaultFreeSetUpOnce(t *testing.T) {
	t.Parallel()
	path := "testdata/throttle.toml"
	output := startHarness(t, "table", "--runs=1", path, path).waitForExit(t, 0).stdout.String()
	if strings.Count(output, "| throttle --fault-free |") != 1 || strings.Count(output, "| throttle |") != 2 {
		t.Errorf("the table is\n%s\nexpected one fault-free row and two others", output)
	}
}

func TestByzantineMembersAcrossProcessesIncludeTheRelay(t *testing.T) {
	t.Parallel()
	run := prepareRemoteRun(t, "--behavior=silent")
	first, second := run.startMembers(t, "0,1"), run.startMembers(t, "2,3")
	first.waitForExit(t, 0)
	second.waitForExit(t, 0)
	run.stopReference(t)
	run.startCheck(t, "0,1", "2,3").waitForExit(t, 0).checkCoverage(t)
}
