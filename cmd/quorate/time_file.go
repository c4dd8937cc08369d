package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/client"
)

// addTimeFileFlags declares --file and --commit-wait. With the first, command reads a time file and sends no request.
func addTimeFileFlags(command *cobra.Command, isJSON *bool) {
	flags, requestTime := command.Flags(), command.RunE
	path := flags.String("file", "", "read the node's time_file `FILE`, without a request or a token")
	waitsForCommit := flags.Bool("commit-wait", false, "with --file: print the interval once its end has certainly passed")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !flags.Changed("file") {
			if *waitsForCommit {
				return newUsageError(errors.New("--commit-wait is set without --file, expected both"))
			}
			return requestTime(command, arguments)
		}
		for _, name := range []string{"fresh", "readings", "config", "url"} {
			if flags.Changed(name) {
				return newUsageError(fmt.Errorf("--%s is set with --file, which sends no request: expected one of them", name))
			}
		}
		return printFileTime(command, *path, *waitsForCommit, *isJSON)
	}
}

func printFileTime(command *cobra.Command, path string, waitsForCommit, isJSON bool) error {
	file, err := client.OpenTimeFile(path)
	if errors.Is(err, client.ErrTimeUnavailable) {
		return err
	} else if err != nil {
		return newUsageError(fmt.Errorf("--file: %w", err))
	}
	interval, err := file.GetTime()
	if err == nil && waitsForCommit {
		err = file.WaitUntilAfter(command.Context(), interval.Latest)
	}
	switch {
	case err != nil:
	case isJSON:
		err = printJSONLine(command.OutOrStdout(), interval)
	default:
		_, err = fmt.Fprintln(command.OutOrStdout(), formatInterval(interval))
	}
	return err
}
