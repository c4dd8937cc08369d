package acceptance

import (
	"debug/elf"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// startNodeThrough runs a node with the command prefix, and returns its directory in /proc.
func startNodeThrough(t *testing.T, prefix ...string) string {
	t.Helper()
	n := initCluster(t, 4).nodes[0]
	process := exec.CommandContext(t.Context(), prefix[0], append(prefix[1:], "node", "--config", n.getPath("config.toml"))...)
	process.Args, process.Stderr = append(process.Args, n.flags...), t.Output()
	requireNoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // The end of the test's context has killed it.
	n.waitForSuccess(t, "/healthz")
	return fmt.Sprint("/proc/", process.Process.Pid)
}

func TestNodeKeepsTheNameOfItsSymbolicLink(t *testing.T) {
	t.Parallel()
	link := filepath.Join(t.TempDir(), "current")
	requireNoError(t, os.Symlink(binaryPath, link))
	checkEqual(t, "process name", string(readFile(t, startNodeThrough(t, link)+"/comm")), "current\n")
}

func TestNodeStartsThroughTheDynamicLoader(t *testing.T) {
	t.Parallel()
	requireNoError(t, buildBinary())
	program, err := elf.Open(binaryPath)
	requireNoError(t, err)
	defer program.Close()
	loader := "/lib64/ld-linux-x86-64.so.2" // It also runs a static program.
	if section := program.Section(".interp"); section != nil {
		text, err := io.ReadAll(section.Open())
		requireNoError(t, err)
		loader = strings.TrimRight(string(text), "\x00")
	} else if _, err := os.Stat(loader); err != nil {
		t.Skip(err)
	}
	startNodeThrough(t, loader, binaryPath)
}
