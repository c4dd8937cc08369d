package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestHelpOmitsEmptyDefaults(t *testing.T) {
	var checkCommand func(command *cobra.Command)
	checkCommand = func(command *cobra.Command) {
		for line := range strings.Lines(command.Flags().FlagUsages()) {
			for _, emptyDefault := range []string{"(default )", "(default 0s)", "(default [])"} {
				if strings.Contains(line, emptyDefault) {
					t.Errorf("the help of %s has %q, expected no %s", command.CommandPath(), line, emptyDefault)
				}
			}
		}
		for _, subcommand := range command.Commands() {
			checkCommand(subcommand)
		}
	}
	checkCommand(newRootCommand())
}
