package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/daemon"
	"github.com/hillcrest-clearing/quorate/internal/staging"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/version"
)

func init() {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		daemon.CoarsenTimers()
		runtime.LockOSThread() // For daemon.ExecuteProgram.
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
			return runNodeAcrossUpgrades(command, configPath)
		},
	}
	command.Flags().SortFlags = false
	command.Flags().StringVar(&configPath, "config", "", "TOML settings `file`")
	command.Flags().BoolVar(&isCheckOnly, "check", false, "check the settings, keys, tokens, data directory and addresses, and exit")
	config.AddNodeFlags(command.Flags())
	requireFlags(command, "config")
	return command
}

func runNodeAcrossUpgrades(command *cobra.Command, configPath string) error {
	// Neither the end of a terminal session nor the reader of standard error may stop or suspend a node.
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE, syscall.SIGTTOU)
	// A signal that this program has caught would not reach the next one.
	signals := make(chan os.Signal, 1)
	err := runNode(command, configPath, signals)
	due, isDue := errors.AsType[*staging.DueError](err)
	if signal.Stop(signals); !isDue {
		return err
	} else if len(signals) > 0 {
		return nil
	}
	return daemon.ExecuteProgram(due.Program)
}

// runNode also sends SIGINT and SIGTERM to signals.
func runNode(command *cobra.Command, configPath string, signals chan<- os.Signal) error {
	log := daemon.NewLogWriter(command.ErrOrStderr())
	if err := daemon.ExecuteStagedProgram(configPath, command.Flags()); err != nil {
		fmt.Fprintf(log, "quorate: the staged binary is not usable: %v\n", err)
	}
	ctx, stop := newSignalContext(command)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, func() { signal.Stop(signals) }) // A second signal terminates the process.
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
	if _, isDue := errors.AsType[*staging.DueError](err); err == nil || isDue {
		return err
	}
	fmt.Fprintf(log, "quorate: %v\n", err) // The write of main could block.
	return exitError{code: exitCode}
}

func checkNode(command *cobra.Command, configPath string) error {
	if err := daemon.ExecuteStagedProgram(configPath, command.Flags()); err != nil {
		return fmt.Errorf("the staged binary is not usable: %w", err)
	}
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
	if group, own := settings.GetGroupProtocol(), version.GetProtocol(); group != own && !settings.IsFollower() {
		fmt.Fprintf(output, "WARNING: this binary speaks peer protocol %d, and the group %d. It would only serve its records.\n",
			own, group)
	}
	if settings.IsFollower() && settings.StandbyFor != "" {
		if err := config.CheckStandby(configPath, command.Flags()); err != nil {
			fmt.Fprintf(output, "WARNING: this standby could not start as %s: %v\n", settings.StandbyFor, err)
		}
	}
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
