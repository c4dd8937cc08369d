package main

import (
	"context"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
)

func newTimeCommand() *cobra.Command {
	var (
		flags                   connection
		isFresh, printsReadings bool
	)
	command := &cobra.Command{
		Use:   "time",
		Short: "Print the trusted time",
		Long: `Print an interval that contained the true time during the request. The node refuses,
and the exit code is 1, if too few time sources agree.`,
		Example: `  quorate time --config node-0/config.toml
  quorate time --fresh --readings
  quorate time --file /run/quorate/time --commit-wait`,
		Args: cobra.NoArgs,
	}
	command.Flags().BoolVar(&isFresh, "fresh", false, "wait for a time round that begins after the request")
	command.Flags().BoolVar(&printsReadings, "readings", false, "also print the round with each member's reading")
	flags.bindCommand(command, func(node *client.Client, _ []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), lookupTimeout)
		defer cancel()
		getTime, output := node.GetTime, command.OutOrStdout()
		if isFresh {
			getTime = node.GetFreshTime
		}
		trusted, err := getTime(ctx)
		switch {
		case err != nil:
		case flags.isJSON:
			err = printJSONLine(output, trusted)
		default:
			_, err = fmt.Fprintln(output, formatInterval(trusted.Interval))
		}
		if err != nil || !printsReadings {
			return err
		}
		round, err := node.GetRound(ctx, trusted.Round.ID)
		if err != nil {
			return err
		}
		if flags.isJSON {
			return printJSONLine(output, round)
		}
		return printRound(output, round)
	})
	addTimeFileFlags(command, &flags.isJSON)
	command.AddCommand(newTimeResetCommand())
	return command
}

func newTimeResetCommand() *cobra.Command {
	var flags connection
	command := &cobra.Command{
		Use:   "reset",
		Short: "Make a node forget its earlier time",
		Long: `A node refuses time sources that contradict its earlier time, also after a restart. If the
earlier time was wrong, run this at each node: they then accept what the sources agree on.
First check the sources against an independent clock. After a reset, the group serves
wrong time if they are wrong together.`,
		Example: "  quorate time reset --config node-0/config.toml",
		Args:    cobra.NoArgs,
	}
	flags.bindCommand(command, func(node *client.Client, _ []string) error {
		if err := node.ResetTime(command.Context()); err != nil {
			return err
		}
		if flags.isJSON {
			return printJSONLine(command.OutOrStdout(), map[string]string{"status": "reset"})
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), "The node has forgotten its earlier time. It serves time once n-f sources agree.")
		return err
	})
	return command
}

func printRound(output io.Writer, round *client.Round) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\nRound %s\nMEMBER\tEARLIEST\tLATEST\tCOUNTED\n(agreed)\t%s\t%s\t\n",
		terminal.Escape(round.ID), round.Earliest, round.Latest)
	for _, reading := range round.Readings {
		if member := terminal.Escape(reading.Member); reading.Latest == 0 { // The member signed that its source gave no sample.
			fmt.Fprintf(table, "%s\t-\t-\tfalse\n", member)
		} else {
			fmt.Fprintf(table, "%s\t%s\t%s\t%t\n", member, reading.Earliest, reading.Latest, reading.Counted)
		}
	}
	return table.Flush()
}
