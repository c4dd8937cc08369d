package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/daemon"
	"github.com/hillcrest-clearing/quorate/internal/node"
	"github.com/hillcrest-clearing/quorate/internal/staging"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/byzantine"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/faultnode"
)

func init() {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		daemon.CoarsenTimers()
		runtime.LockOSThread() // For daemon.ExecuteProgram.
	}
}

func newNodeCommand() *cobra.Command {
	var (
		configPath, actionLogPath, leaderPath, timeFileLogPath string
		readsFaults, hasHostFaults, isCheckOnly, isPhysical    bool
	)
	command := &cobra.Command{
		Use:   "node --config FILE",
		Short: "Run one node, as quorate node does, with faults inside the process",
		Long:  `Run one node. The commands run and member start it; it takes every flag of "quorate node".`,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := daemon.ExecuteStagedProgram(configPath, command.Flags()); err != nil {
				return err
			}
			settings, err := config.LoadNode(configPath, command.Flags())
			if err != nil {
				return err
			} else if isCheckOnly {
				_, err := daemon.Check(settings)
				return err
			}
			var environment daemon.Environment
			if !readsFaults {
				return runDaemon(command.Context(), settings, environment, func() error { return nil })
			}
			wrapper := byzantine.NewWrapper(command.Context(), actionLogPath)
			injector, err := faultnode.NewInjector(os.Stdin, command.OutOrStdout(), filepath.Dir(configPath), wrapper.SetRole)
			if err != nil {
				return err
			}
			environment.WrapNetwork = func(
				settings *config.Node, send node.SendFunc, handle node.HandleFunc,
			) (node.SendFunc, node.HandleFunc) {
				send, handle = wrapper.WrapNetwork(settings, send, handle)
				return byzantine.RecordLeader(command.Context(), leaderPath, settings.Self, send), handle
			}
			environment.HandleOpen = wrapper.SetService
			if hasHostFaults {
				environment.Counter, environment.FS = injector.Counter, injector.FS
			}
			ctx, cancel := context.WithCancelCause(command.Context())
			go func() { cancel(injector.Run()) }()
			if timeFileLogPath != "" {
				machine := injector.Counter.NewTimeFileMachine(isPhysical)
				environment.TimeFileMachine = machine
				go func() { cancel(injector.Counter.LogTimeFileReads(ctx, machine, settings.TimeFile, timeFileLogPath)) }()
			}
			if err := runDaemon(ctx, settings, environment, injector.HandOver); err != nil || command.Context().Err() != nil {
				return err
			}
			return errors.Join(errors.New("fault injection failed"), context.Cause(ctx))
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&configPath, "config", "", "TOML settings `file`")
	flags.StringVar(&actionLogPath, "action-log", os.DevNull, "`file` in which the behavior counts its actions")
	flags.StringVar(&leaderPath, "leader-file", os.DevNull, "`file` in which the node keeps the opener of its newest time round")
	flags.StringVar(&timeFileLogPath, "time-file-log", "", "with --read-faults: `file` that gets regular reads of time_file")
	flags.BoolVar(&isPhysical, "physical", false, "with --time-file-log: time_file has no host clock, as on a physical machine")
	flags.BoolVar(&readsFaults, "read-faults", false, "read faults and a Byzantine role from standard input, one JSON object a line")
	flags.BoolVar(&hasHostFaults, "host-faults", false, "use the counter and the file system that --read-faults controls, which are slower")
	flags.BoolVar(&isCheckOnly, "check", false, "check the settings and the data directory, and exit")
	config.AddNodeFlags(flags)
	requireFlags(command, "config")
	return command
}

// runDaemon is daemon.Run. For an upgrade it calls handOver, and executes the staged program.
func runDaemon(ctx context.Context, settings *config.Node, environment daemon.Environment, handOver func() error) error {
	err := daemon.Run(ctx, settings, environment)
	due, isDue := errors.AsType[*staging.DueError](err)
	if !isDue {
		return err
	} else if err := handOver(); err != nil || ctx.Err() != nil {
		return err
	}
	return daemon.ExecuteProgram(due.Program)
}
