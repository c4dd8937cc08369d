package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// execWriter runs script once for each write, with the written lines as its standard input.
type execWriter struct {
	ctx     context.Context
	command *cobra.Command
	// cursorPath is empty without --cursor-file.
	script, cursorPath string
}

// Write succeeds only if the script exits with 0. Once ctx has ended, a running script has readerTimeout to do so.
func (w *execWriter) Write(lines []byte) (int, error) {
	if err := w.runScript(lines); err != nil && w.ctx.Err() != nil {
		return 0, errReaderStalled
	} else if err != nil {
		return 0, fmt.Errorf("--exec %q: %w, so the bulletins from %.80s on are not acknowledged", w.script, err, lines)
	}
	return len(lines), nil
}

func (w *execWriter) runScript(lines []byte) error {
	input, err := createInput(lines)
	if err != nil {
		return err
	}
	defer input.Close()
	// The shell holds the lock, whatever the script does with the descriptors of its subshell. The exit keeps those two apart.
	shell := exec.CommandContext(w.ctx, "/bin/sh", "-c", `(eval "shift; $1"); exit $?`, "sh", w.script)
	shell.Stdin, shell.Stdout, shell.Stderr = input, w.command.OutOrStdout(), os.Stderr
	shell.Cancel, shell.WaitDelay, shell.SysProcAttr = nil, readerTimeout, &syscall.SysProcAttr{Setsid: true}
	if w.cursorPath != "" {
		lock, err := w.acquireLock()
		if err != nil {
			return err
		}
		shell.ExtraFiles = []*os.File{lock}
		defer func() {
			if state := shell.ProcessState; state == nil || !wasKilled(state) {
				_ = os.Remove(lock.Name()) // A daemon that the script has started keeps its descriptor.
			}
			lock.Close()
		}()
	}
	err = shell.Run()
	if state := shell.ProcessState; state != nil && wasKilled(state) {
		_ = syscall.Kill(-state.Pid(), syscall.SIGKILL) // It fails if the killed shell has left no process.
	}
	return err
}

// wasKilled reports whether a signal has ended the shell or its subshell. No signal gives a code such as the 255 of ssh.
func wasKilled(state *os.ProcessState) bool {
	const signalExitCodeOffset, maxSignalNumber = 128, 64
	return !state.Exited() || state.ExitCode() > signalExitCodeOffset && state.ExitCode() <= signalExitCodeOffset+maxSignalNumber
}

// createInput returns a file in memory with lines. Unlike a pipe, it stays whole if subscribe is killed.
func createInput(lines []byte) (*os.File, error) {
	descriptor, err := unix.MemfdCreate("bulletins", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the input: %w", err)
	}
	input := os.NewFile(uintptr(descriptor), "bulletins")
	if _, err := input.WriteAt(lines, 0); err != nil {
		return nil, errors.Join(err, input.Close())
	}
	return input, nil
}

// acquireLock returns a locked file, which the script inherits. A script that outlives a killed subscribe thus delays
// the next run, and cannot apply its bulletin after later ones.
func (w *execWriter) acquireLock() (*os.File, error) {
	for hasWaited := false; ; hasWaited = true {
		lock, err := os.OpenFile(w.cursorPath+".lock", os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return nil, err
		} else if err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
			return lock, nil
		} else if lock.Close(); !errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("lock %s: %w", lock.Name(), err)
		} else if !hasWaited {
			printNotice(w.command, "waiting until the --exec command of an earlier run ends, or %s is deleted", lock.Name())
		}
		if !wait.ForDuration(w.ctx, readerPollInterval) {
			return nil, w.ctx.Err()
		}
	}
}
