package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/node"
	"github.com/hillcrest-clearing/quorate/internal/timekeeper"
)

func newDevCommand() *cobra.Command {
	var (
		options localcluster.Options
		isDemo  bool
	)
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local test cluster",
		Long: `Run a test cluster on 127.0.0.1, one process per node, until SIGINT, SIGTERM or SIGHUP.
This command serves the nodes' time itself, so the host clock need not be synchronized.
That time starts at the host clock, or at the stamp of the last bulletin if that is later.

With --dir, the cluster is written as by "quorate init", or reused with its bulletins if it
exists. Without --dir, it is in a temporary directory that is deleted on exit.`,
		Example: `  quorate dev --demo
  quorate dev
  quorate dev --nodes 7 --dir cluster --base-port 9000`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, stop := newSignalContext(command)
			defer stop()
			// A closed terminal also stops the nodes cleanly and deletes a temporary directory. A closed output stops nothing.
			ctx, stopOnHangup := signal.NotifyContext(ctx, syscall.SIGHUP)
			defer stopOnHangup()
			signal.Ignore(syscall.SIGPIPE)
			if options.Directory == "" {
				directory, err := os.MkdirTemp("", "quorate-")
				if err != nil {
					return err
				}
				defer os.RemoveAll(directory)
				options.Directory = directory
			}
			if err := prepareCluster(command, &options, isDemo); err != nil {
				return err
			}
			err := runDevCluster(ctx, command.OutOrStdout(), options, isDemo)
			switch {
			case ctx.Err() == nil:
				return err
			case isDemo:
				return context.Cause(ctx)
			default:
				return nil // A signal is the normal way to stop the cluster.
			}
		},
	}
	addClusterFlags(command, &options, 4)
	command.Flags().BoolVar(&isDemo, "demo", false,
		"publish, deliver and verify one bulletin, then exit; uses free ports unless --base-port is set")
	return command
}

// prepareCluster writes the cluster that options describe, or sets options to the cluster that its directory already has.
func prepareCluster(command *cobra.Command, options *localcluster.Options, prefersFreePorts bool) error {
	if err := options.Validate(); err != nil {
		return newUsageError(err)
	}
	flags := command.Flags()
	existing, err := localcluster.ReadOptions(options.Directory)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if prefersFreePorts && !flags.Changed("base-port") {
			if options.BasePort, err = localcluster.FindBasePort(options.NodeCount); err != nil {
				return err
			}
		}
		// The roster fixes the ports, so a conflict must be found before it is written.
		if err := options.CheckPorts(); err != nil {
			return err
		}
		return localcluster.Write(*options)
	case err != nil:
		return newUsageError(err)
	case flags.Changed("nodes") && options.NodeCount != existing.NodeCount,
		flags.Changed("base-port") && options.BasePort != existing.BasePort:
		return newUsageError(fmt.Errorf(
			"%s has a cluster with --nodes %d and --base-port %d: omit these flags, or set --dir to a new directory",
			options.Directory, existing.NodeCount, existing.BasePort))
	default:
		*options = existing
		return options.CheckPorts()
	}
}

// resetNodeTimes removes the nodes' time state, and returns the latest time floor in their archives. The source of an earlier run can
// differ from the host clock, and the nodes refuse one that has stepped. A node that cannot be read reports why when it starts.
func resetNodeTimes(options localcluster.Options) time.Time {
	var latest evidence.Time
	for index := range options.NodeCount {
		settings, err := config.LoadNode(localcluster.GetConfigPath(options.Directory, index), nil)
		if err != nil {
			continue
		}
		_ = os.Remove(filepath.Join(settings.DataDirectory, timekeeper.StateFileName))
		if entries, _ := os.ReadDir(settings.DataDirectory); len(entries) > 0 && !settings.IgnoreArchivedTime {
			logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
			floor, _ := node.ReadTimeFloor(settings, node.Environment{Logger: logger.With("node", localcluster.FormatMemberName(index))})
			latest = max(latest, floor)
		}
	}
	return latest.ToTime()
}

func runDevCluster(ctx context.Context, output io.Writer, options localcluster.Options, isDemo bool) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "Starting %d nodes in %s ...\n", options.NodeCount, options.Directory)
	startTime := time.Now()
	options.MinTime = resetNodeTimes(options)
	cluster, err := localcluster.Start(executable, options)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	if err := cluster.WaitUntilReady(ctx); err != nil {
		return err
	}
	fmt.Fprintf(output, "All nodes are ready after %s.\n", time.Since(startTime).Round(100*time.Millisecond))
	if isDemo {
		return demo{cluster: cluster, executable: executable, output: output}.runSteps(ctx)
	}
	printDevInstructions(output, cluster)
	for {
		select {
		case <-ctx.Done():
			return nil
		case exit := <-cluster.Exits:
			fmt.Fprintf(output, "%s exited (%v). To restart it:\n  %s\n", localcluster.FormatMemberName(exit.Index), exit.Cause,
				formatCommand("node", "--config", localcluster.GetConfigPath(options.Directory, exit.Index)))
		}
	}
}

func printDevInstructions(output io.Writer, cluster *localcluster.Cluster) {
	const maxListedCount = 10
	fmt.Fprintln(output)
	for index := range min(cluster.NodeCount, maxListedCount) {
		fmt.Fprintf(output, "  %s  %s  pid %d  log %s\n", localcluster.FormatMemberName(index), cluster.GetAPIURL(index),
			cluster.GetProcessID(index), localcluster.GetLogPath(cluster.Directory, index))
	}
	if cluster.NodeCount > maxListedCount {
		fmt.Fprintf(output, "  and %d more\n", cluster.NodeCount-maxListedCount)
	}
	first, last := localcluster.GetConfigPath(cluster.Directory, 0), localcluster.GetConfigPath(cluster.Directory, cluster.NodeCount-1)
	fmt.Fprintln(output, "\nTry these in another terminal, from this working directory:")
	for _, line := range []string{
		formatCommand("publish", "--config", first, "--topic", "halt", "XYZ halted"),
		formatCommand("get", "--config", last, "node-0", "1", "--proof") + " > proof.json",
		formatCommand("verify", "--roster", localcluster.GetRosterPath(cluster.Directory), "proof.json"),
		formatCommand("subscribe", "--config", last, "--from", "start"),
		formatCommand("time", "--config", first),
		formatCommand("status", "--config", first),
	} {
		fmt.Fprintln(output, " ", line)
	}
	fmt.Fprintf(output, "\nThe web page at %s/ asks for the token in %s.\nPress Ctrl-C to stop the cluster.\n",
		cluster.GetAPIURL(0), filepath.Join(localcluster.GetNodeDirectory(cluster.Directory, 0), keyfile.ReadTokenName))
}
