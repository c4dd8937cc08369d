package main

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/daemon"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

func init() {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		daemon.CoarsenTimers()
	}
}

func newNodeCommand() *cobra.Command {
	var (
		configPath  string
		isCheckOnly bool
	)
	command := &cobra.Command{
		Use:   "node --config FILE",
		Short: "Run one node in the foreground",
		Long: `Run one node until SIGTERM or SIGINT, then exit with 0. Invalid settings exit with 2, and so
does a data directory of another format version, roster or member. SIGHUP is ignored.
With follow, the node needs no key and no time source, and serves a verified copy of the history.

Each flag below, except --config and --check, is also a key of the settings file: --data-dir
is data_dir. The flag wins. Default paths and the file's paths are relative to the file.`,
		Example: `  quorate node --config /etc/quorate/config.toml
  quorate node --config cluster/node-0/config.toml --time-source ntp://10.0.0.5:123
  quorate node --config /etc/quorate/config.toml --check`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if isCheckOnly {
				return checkNode(command, configPath)
			}
			return runNode(command, configPath)
		},
	}
	command.Flags().SortFlags = false
	command.Flags().StringVar(&configPath, "config", "", "TOML settings `file`")
	command.Flags().BoolVar(&isCheckOnly, "check", false, "check the settings, keys, tokens, data directory and addresses, and exit")
	config.AddNodeFlags(command.Flags())
	requireFlags(command, "config")
	return command
}

func runNode(command *cobra.Command, configPath string) error {
	// Neither the end of a terminal session nor the reader of standard error may stop or suspend a node.
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE, syscall.SIGTTOU)
	log := daemon.NewLogWriter(command.ErrOrStderr())
	ctx, stop := newSignalContext(command)
	defer stop()
	defer log.Flush()
	exitCode := exitCodeUsage
	settings, err := config.LoadNode(configPath, command.Flags())
	if err == nil {
		err = daemon.AdmitPeerNames(settings)
	}
	if err == nil {
		err = daemon.Run(ctx, settings, daemon.Environment{Logger: log.NewLogger(settings)})
		exitCode = getNodeExitCode(err)
	}
	if err == nil {
		return nil
	}
	fmt.Fprintf(log, "quorate: %v\n", err) // The write of main could block.
	return exitError{code: exitCode}
}

func checkNode(command *cobra.Command, configPath string) error {
	settings, err := config.LoadNode(configPath, command.Flags())
	if err == nil {
		err = settings.CheckPeerNames()
	}
	if err != nil {
		return newUsageError(err)
	}
	inspection, err := daemon.Check(settings)
	if err != nil {
		return exitError{code: getNodeExitCode(err), err: err}
	}
	output := command.OutOrStdout()
	role := "member " + settings.GetName()
	if settings.IsFollower() {
		role = "a follower"
	}
	fmt.Fprintf(output, "The settings are valid for %s of roster %s.\n", role, settings.Roster.GetDigest())
	if inspection.IsLocked {
		fmt.Fprintf(output, "A running node uses %s. Another can start only after it stops.\n", settings.DataDirectory)
	}
	if len(inspection.MissingFiles) > 0 {
		fmt.Fprintf(output, "WARNING: %s lacks all or part of %s. Move the files back, or the next start fetches their data from peers.\n",
			settings.DataDirectory, strings.Join(inspection.MissingFiles, ", "))
	}
	return nil
}

func getNodeExitCode(err error) int {
	if errors.Is(err, store.ErrIncompatible) {
		return exitCodeUsage
	}
	return exitCodeFailure
}
