package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
)

func newOutcomeCommand() *cobra.Command {
	var (
		flags connection
		times timeRangeFlags
	)
	command := &cobra.Command{
		Use:   "outcome ID",
		Short: "Tell whether a publish is pending, delivered or dropped",
		Long: `Tell what has become of an id that was published at this node.

"dropped" means that no request so far has delivered the id, or ever will. That includes an id
that the node never received. A node that cannot be certain of it refuses to answer.

Exit codes: 0 delivered, 1 no answer, 2 invalid usage, 4 pending, 5 dropped.`,
		Example: `  quorate outcome --config node-0/config.toml halt-8841`,
		Args: func(_ *cobra.Command, arguments []string) error {
			if len(arguments) != 1 || arguments[0] == "" {
				return fmt.Errorf("the arguments are %q, expected one ID, such as halt-8841", arguments)
			}
			return nil
		},
	}
	command.Flags().StringVar(&times.from, "from-time", "",
		"a `TIME` before the id's first use, such as -24h; needed after a restore of the whole group")
	flags.bindCommand(command, func(node *client.Client, arguments []string) error {
		fromTime, _, err := times.resolveTimes(command, node)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), lookupTimeout)
		defer cancel()
		outcome, err := node.GetOutcome(ctx, arguments[0], fromTime)
		if err != nil {
			return err
		}
		text, result := formatOutcome(outcome)
		if flags.isJSON {
			err = printJSONLine(command.OutOrStdout(), outcome)
		} else {
			_, err = fmt.Fprint(command.OutOrStdout(), text)
		}
		if err != nil {
			return err
		}
		return result
	})
	return command
}

// formatOutcome also returns the command's result.
func formatOutcome(outcome *client.Outcome) (string, error) {
	switch id := terminal.Escape(outcome.ID); {
	case outcome.Record != nil:
		return formatDelivery("Delivered", outcome.Record), nil
	case outcome.State == client.StateDropped:
		text := fmt.Sprintf("Dropped: id %s is not delivered, and will not be unless it is published again\n", id)
		return text, exitError{code: exitCodeDropped}
	default:
		return fmt.Sprintf("Pending: id %s may or may not be delivered\n", id), exitError{code: exitCodeOutcomeUnknown}
	}
}
