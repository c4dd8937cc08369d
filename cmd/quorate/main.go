// Command quorate runs a node of a Byzantine fault-tolerant bulletin and trusted-time
// service, calls a node's API, and verifies evidence offline.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// The exit codes that all commands share.
const (
	exitCodeFailure = 1
	exitCodeUsage   = 2
)

// exitError makes the process exit with code. If err is nil, the command has already reported the failure.
type exitError struct {
	code int
	err  error
}

func (e exitError) Error() string { return fmt.Sprint(e.err) }

func (e exitError) Unwrap() error { return e.err }

// newUsageError reports invalid arguments or settings.
func newUsageError(err error) error { return exitError{code: exitCodeUsage, err: err} }

func main() {
	root := newRootCommand()
	assignExitCodes(root)
	command, err := root.ExecuteC()
	if err == nil {
		return
	}
	failure, hasExitCode := errors.AsType[exitError](err)
	if !hasExitCode { // No command ran: cobra rejected the command line.
		printMessage(os.Stderr, err.Error())
		fmt.Fprintf(os.Stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		os.Exit(exitCodeUsage)
	}
	if failure.err != nil {
		printMessage(command.ErrOrStderr(), err.Error())
	}
	os.Exit(failure.code)
}

// assignExitCodes gives exitCodeFailure to the errors without a code that command and its subcommands return.
func assignExitCodes(command *cobra.Command) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			err := run(command, arguments)
			if _, hasExitCode := errors.AsType[exitError](err); err == nil || hasExitCode {
				return err
			}
			return exitError{code: exitCodeFailure, err: err}
		}
	}
	for _, subcommand := range command.Commands() {
		assignExitCodes(subcommand)
	}
}

// newHangupContext is newSignalContext that also handles SIGHUP, unless nohup has made the process ignore it.
func newHangupContext(command *cobra.Command) (context.Context, context.CancelFunc) {
	if signal.Ignored(syscall.SIGHUP) {
		return newSignalContext(command)
	}
	return newSignalContext(command, syscall.SIGHUP)
}

// newSignalContext returns a context that the first SIGINT, SIGTERM or one of otherSignals cancels. A second signal
// terminates the process, as the first does in a command that does not call this function. After the first, a stalled
// reader of standard error no longer blocks the command.
func newSignalContext(command *cobra.Command, otherSignals ...os.Signal) (context.Context, context.CancelFunc) {
	ctx, stop := signal.NotifyContext(command.Context(), append(otherSignals, os.Interrupt, syscall.SIGTERM)...)
	signalOnly, recordSignal := context.WithCancel(context.Background())
	command.SetErr(newStoppableOutput(signalOnly, command.ErrOrStderr()))
	detach := context.AfterFunc(ctx, func() {
		stop()
		recordSignal()
	})
	return ctx, func() {
		if ctx.Err() == nil {
			detach()
		}
		stop()
	}
}
