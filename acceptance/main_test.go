package acceptance

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testlock"
)

// waitTimeout bounds every wait for a condition. It detects a hang, and asserts no speed.
const waitTimeout = 90 * time.Second

// minParallelCount is the least default of -parallel. The tests mostly wait, so on two cores
// the default of two would leave the processors idle and bring the package near its timeout.
const minParallelCount = 4

var binaryPath string

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(minParallelCount, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	flag.Parse()
	defer testlock.AcquireProcessors()() // On two cores, the nodes lose their time beside those of the harness.
	directory, err := os.MkdirTemp("", "quorate-acceptance-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "quorate")
	m.Run()
}

var buildBinary = sync.OnceValue(func() error {
	// The test cache records the directories that a test reads, so a source edit invalidates the result.
	for _, root := range []string{"cmd", "client", "evidence", "internal"} {
		err := fs.WalkDir(os.DirFS(".."), root, func(_ string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Name() == "node_modules" {
				return fs.SkipDir
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	if output, err := exec.Command("go", "build", "-o", binaryPath, "../cmd/quorate").CombinedOutput(); err != nil {
		return fmt.Errorf("build quorate: %w\n%s", err, output)
	}
	return nil
})

func newCommand(ctx context.Context, t *testing.T, arguments ...string) *exec.Cmd {
	t.Helper()
	requireNoError(t, buildBinary())
	command := exec.CommandContext(ctx, binaryPath, arguments...)
	command.Env = []string{"GOMAXPROCS=2"} // no PATH: quorate needs no other program
	return command
}

// runCommand runs quorate, requires expectedExitCode and returns the standard output.
func runCommand(t *testing.T, expectedExitCode int, arguments ...string) string {
	t.Helper()
	exitCode, stdout, stderr := captureCommand(t, arguments...)
	if exitCode != expectedExitCode {
		t.Fatalf("quorate %s: exit code is %d, expected %d\n%s%s", strings.Join(arguments, " "), exitCode, expectedExitCode, stdout, stderr)
	}
	return stdout
}

func captureCommand(t *testing.T, arguments ...string) (exitCode int, stdout, stderr string) {
	t.Helper()
	requireNoError(t, buildBinary())
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var stdoutBuffer, stderrBuffer bytes.Buffer
	command := newCommand(ctx, t, arguments...)
	command.Stdout, command.Stderr = &stdoutBuffer, &stderrBuffer
	if err := command.Run(); command.ProcessState == nil {
		t.Fatal(err)
	}
	return command.ProcessState.ExitCode(), stdoutBuffer.String(), stderrBuffer.String()
}

func waitUntil(t *testing.T, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isSatisfied(); time.Sleep(25 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v waiting until %s", waitTimeout, description)
		}
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	requireNoError(t, err)
	return data
}
