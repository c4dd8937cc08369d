package staging

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/version"
)

func stageScript(t *testing.T, directory, release string, protocol uint64) Program {
	t.Helper()
	source := filepath.Join(t.TempDir(), "quorate")
	err := os.WriteFile(source, fmt.Appendf(nil, "#!/bin/sh\necho '{\"release\": %q, \"protocol\": %d}'\n", release, protocol), 0o600)
	program, _, stageErr := Stage(t.Context(), directory, source, version.GetProtocol())
	if err := errors.Join(err, stageErr); err != nil {
		t.Fatal(err)
	}
	return program
}

// Root stages the program, and the user of the packaged unit runs it.
func TestStagedProgramIsExecutableForOthersUnderAnyUmask(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o077))
	directory := filepath.Join(t.TempDir(), "upgrade")
	for _, path := range []string{stageScript(t, directory, "v1", version.GetProtocol()+1).Path, directory} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o755 {
			t.Errorf("%s is %v with the error %v, expected mode 0755", path, info, err)
		}
	}
}

func TestOnlyTheLastProgramOfTheGroupsLaterProtocolIsFound(t *testing.T) {
	directory, own := t.TempDir(), version.GetProtocol()
	stageScript(t, directory, "v0", own)
	stageScript(t, directory, "v1", own+1)
	expectedPaths := []string{"", stageScript(t, directory, "v1.1", own+1).Path, "", stageScript(t, directory, "v3", own+3).Path}
	for step, expected := range expectedPaths {
		if program, err := FindSuccessor(directory, own+uint64(step)); err != nil || program.Path != expected {
			t.Errorf("step %d: the path is %q with the error %v, expected %q", step, program.Path, err, expected)
		}
	}
	if entries, err := os.ReadDir(directory); len(entries) != 3 {
		t.Errorf("the directory has %v with the error %v, expected one file for each protocol", entries, err)
	}
}
