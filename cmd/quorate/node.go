package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/daemon"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

func newNodeCommand() *cobra.Command {
	var (
		configPath  string
		isCheckOnly bool
	)
	command := &cobra.Command{
		Use:   "node --config FILE",
		Short: "Run one node in the foreground",
		Long: `Run one node until SIGTERM or SIGINT, then exit with 0. Invalid settings exit with 2, and so
does a data directory of another format version, roster or member.

Each flag below, except --config and --check, is also a key of the settings file: --data-dir
is data_dir. The flag wins. Default paths and the file's paths are relative to the file.`,
		Example: `  quorate node --config /etc/quorate/config.toml
  quorate node --config cluster/node-0/config.toml --time-source ntp://10.0.0.5:123
  quorate node --config /etc/quorate/config.toml --check`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, stop := newSignalContext(command)
			defer stop()
			settings, err := config.LoadNode(configPath, command.Flags())
			if err != nil {
				return newUsageError(err)
			}
			if isCheckOnly {
				fmt.Fprintf(command.OutOrStdout(), "The settings are valid for member %s of roster %s.\n",
					settings.Roster.Members[settings.Self].Name, settings.Roster.GetDigest())
				return nil
			}
			if err = daemon.Run(ctx, settings, daemon.Environment{}); errors.Is(err, store.ErrIncompatible) {
				return newUsageError(err)
			}
			return err
		},
	}
	command.Flags().SortFlags = false
	command.Flags().StringVar(&configPath, "config", "", "TOML settings `file`")
	command.Flags().BoolVar(&isCheckOnly, "check", false, "validate the settings, roster, keys and tokens, and exit")
	config.AddNodeFlags(command.Flags())
	requireFlags(command, "config")
	return command
}
