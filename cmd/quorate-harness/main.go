// Command quorate-harness runs quorate clusters under load and faults, and checks what
// their clients observe against the product's promises. It is never linked into quorate.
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

const (
	exitCodeViolation = 1
	exitCodeError     = 2
)

// errViolation means that the printed report has a violation.
var errViolation = errors.New("the run violated a promise or an expectation")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	err := newRootCommand().ExecuteContext(ctx)
	if err == nil {
		return
	}
	fmt.Fprintln(os.Stderr, "quorate-harness:", err)
	if errors.Is(err, errViolation) {
		os.Exit(exitCodeViolation)
	}
	os.Exit(exitCodeError)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "quorate-harness",
		Short: "Run a quorate cluster under load and faults, and check its promises",
		Long: `Run a quorate cluster under load and faults, and check its promises.

Exit codes: 0 no violation, 1 a violation, 2 invalid usage or a run that could not be completed.`,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newRunCommand(), newSweepCommand(), newTableCommand(), newNodeCommand(), newVersionCommand())
	root.AddCommand(newPrepareCommand(), newReferenceCommand(), newMemberCommand(), newCheckCommand())
	return root
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}
