package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
)

// A command can outlive a killed subscribe, so neither its input nor its lock may depend on that process or on a descriptor of its own.
func TestExecCommandHasItsWholeInputAndKeepsItsLock(t *testing.T) {
	t.Parallel()
	directory, lines := t.TempDir(), bytes.Repeat([]byte("a line\n"), 100_000)
	const script = `exec 3>output; test -f /dev/stdin && cat >&3 && readlink /proc/$$/fd/3 | grep -q cursor.lock`
	writer := &execWriter{ctx: t.Context(), command: &cobra.Command{}, cursorPath: filepath.Join(directory, "cursor")}
	writer.script = "cd " + directory + "; " + script
	_, err := writer.Write(lines)
	requireNoError(t, err)
	if output, err := os.ReadFile(filepath.Join(directory, "output")); !bytes.Equal(output, lines) {
		t.Errorf("the command has read %d bytes with the error %v, expected %d", len(output), err, len(lines))
	}
}

// A daemon that the command has started keeps the descriptor of the lock, so only the removal of that file frees the next run.
func TestExecCommandThatExitsWith255ReleasesItsLock(t *testing.T) {
	t.Parallel()
	writer := &execWriter{ctx: t.Context(), command: &cobra.Command{}, script: "exit 255", cursorPath: filepath.Join(t.TempDir(), "cursor")}
	if _, err := writer.Write([]byte("a line\n")); err == nil {
		t.Error("the write has succeeded, expected the exit status")
	}
	if _, err := os.Stat(writer.cursorPath + ".lock"); !os.IsNotExist(err) {
		t.Errorf("the lock file has the error %v, expected that it does not exist", err)
	}
}
