package main

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/internal/harness/checker"
	"github.com/hillcrest-clearing/quorate/internal/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/harness/report"
	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// runMainVariable makes the test binary act as quorate-harness, and so as its nodes.
const runMainVariable = "QUORATE_HARNESS_TEST_RUN_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
		return
	}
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
	Checked    report.Checked     `json:"checked"`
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
		"need one machine":     {"prepare", "testdata/network.toml", "--nodes=7", "--hosts=127.0.0.1", "--dir", t.TempDir()},
		`behavior is "absent"`: {"run", "--nodes=4", "--behavior=absent", "--dir", t.TempDir()},
		"set --dir":            {"check", "--dir", t.TempDir(), "history"},
	} {
		if output := startHarness(t, arguments...).waitForExit(t, exitCodeError).stderr.String(); !strings.Contains(output, expected) {
			t.Errorf("%v printed %q, expected it to contain %q", arguments, output, expected)
		}
	}
}

func TestRunAcrossProcessesSurvivesAKilledMember(t *testing.T) {
	t.Parallel()
	basePort, err := localcluster.FindBasePort(5)
	if err != nil {
		t.Fatal(err)
	}
	directory, port := t.TempDir(), strconv.Itoa(basePort+8)
	startHarness(t, "prepare", "testdata/machines.toml", "--nodes=4", "--hosts=127.0.0.1", "--base-port", strconv.Itoa(basePort),
		"--dir", directory).waitForExit(t, 0)
	reference := startHarness(t, "reference", "--dir", directory, "--listen", "127.0.0.1:"+port)
	survivorPath, killedPath := filepath.Join(directory, "survivors.history"), filepath.Join(directory, "killed.history")
	startMembers := func(indexes, path string) *harnessProcess {
		return startHarness(t, "member", "--dir", directory, "--reference", "127.0.0.1:"+port, "--index", indexes, "--output", path)
	}
	survivors, killed := startMembers("0,1,2", survivorPath), startMembers("3", killedPath)
	wait.ForCondition(t.Context(), 50*time.Millisecond, func() bool {
		var recorded history.History
		_, err := recorded.MergeFile(killedPath)
		return err == nil && len(recorded.TimeAnswers) > 0
	})
	if err := killed.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	killed.waitForExit(t, -1)
	startMembers("3", killedPath).waitForExit(t, 0)
	survivors.waitForExit(t, 0)
	if err := errors.Join(reference.Process.Signal(syscall.SIGTERM), reference.Wait()); err != nil {
		t.Fatal(err)
	}
	startHarness(t, "check", "--dir", directory, "--json", survivorPath, killedPath).waitForExit(t, 0).checkCoverage(t)
	incomplete := startHarness(t, "check", "--dir", directory, survivorPath).waitForExit(t, exitCodeViolation)
	if output := incomplete.stdout.String(); !strings.Contains(output, "FAIL: totality") {
		t.Errorf("the report without member 3's history does not fail totality:\n%s", output)
	}
}
