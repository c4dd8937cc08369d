package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/report"
)

const preparedDirectoryUsage = "`directory` that prepare wrote"

func newPrepareCommand() *cobra.Command {
	var (
		directory string
		hosts     []string
		basePort  int
	)
	command := &cobra.Command{
		Use:   "prepare [SCENARIO.toml] --hosts HOST,... --dir DIR",
		Short: "Write the cluster directory of a run across machines",
		Long: `Write the keys, settings and scenario of a run across machines. Copy the directory to
every machine, start "reference" on one and "member" on each, then pass the histories to "check".
Member i runs on host i modulo the number of hosts. --nodes defaults to the number of hosts.`,
		Example: `  quorate-harness prepare scenarios/steady.toml --hosts alpha,beta,gamma,delta --dir cluster`,
		Args:    cobra.MaximumNArgs(1),
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&hosts, "hosts", nil, "names or addresses of the machines")
	flags.StringVar(&directory, "dir", "", "new `directory` for the cluster")
	flags.IntVar(&basePort, "base-port", 7000, "first of the 2 ports of each node")
	overrides := addScenarioFlags(flags)
	requireFlags(command, "hosts", "dir")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if !flags.Changed("nodes") {
			if err := flags.Set("nodes", fmt.Sprint(len(hosts))); err != nil {
				return err
			}
		}
		plan, err := overrides.loadScenario(arguments)
		if err != nil {
			return err
		}
		return harness.PrepareCluster(plan, directory, hosts, basePort)
	}
	return command
}

func newReferenceCommand() *cobra.Command {
	var directory, address string
	command := &cobra.Command{
		Use:   "reference --dir DIR --listen HOST:PORT",
		Short: "Serve the true time of a run across machines",
		Long: `Answer the members' clock requests over UDP, and tell them the initial relay over TCP, until SIGTERM.
The load starts the scenario's startup time after this command. Run it on a machine that gets no faults.`,
		Example: `  quorate-harness reference --dir cluster --listen :6999`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			plan, err := readPreparedScenario(directory)
			if err != nil {
				return err
			}
			return harness.RunReference(command.Context(), plan, address)
		},
	}
	command.Flags().StringVar(&directory, "dir", "", preparedDirectoryUsage)
	command.Flags().StringVar(&address, "listen", "", "`HOST:PORT`, for UDP and TCP")
	requireFlags(command, "dir", "listen")
	return command
}

func newMemberCommand() *cobra.Command {
	var options harness.MemberOptions
	command := &cobra.Command{
		Use:   "member --dir DIR --index I --reference HOST:PORT --output FILE",
		Short: "Run this machine's members of a run across machines",
		Long: `Run the nodes of this machine with their reference clocks, their share of the load and
their faults, and append what their clients observe to a history file. After this process is
killed, the same command continues the run.`,
		Example: `  quorate-harness member --dir cluster --index 2 --reference alpha:6999 --output 2.history`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			plan, err := readPreparedScenario(options.Directory)
			if err == nil {
				err = completeOptions(command, &options.Options)
			}
			if err != nil {
				return err
			}
			tuneRuntime()
			return harness.RunMembers(command.Context(), plan, options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", preparedDirectoryUsage)
	flags.IntSliceVar(&options.Indexes, "index", nil, "`indexes` of the members on this machine")
	flags.StringVar(&options.ReferenceAddress, "reference", "", "`HOST:PORT` of the reference command")
	flags.StringVar(&options.HistoryPath, "output", "", "history `file`")
	addQuorateFlag(flags, &options.Options)
	requireFlags(command, "dir", "index", "reference", "output")
	return command
}

func newCheckCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:     "check --dir DIR HISTORY...",
		Short:   "Merge the histories of a run across machines and print the report",
		Example: `  quorate-harness check --dir cluster *.history`,
		Args:    cobra.MinimumNArgs(1),
	}
	command.Flags().StringVar(&directory, "dir", "", preparedDirectoryUsage)
	format := addReportFlags(command.Flags())
	requireFlags(command, "dir")
	command.RunE = func(command *cobra.Command, paths []string) error {
		plan, err := readPreparedScenario(directory)
		if err != nil {
			return err
		}
		run := &history.History{}
		for _, path := range paths {
			if _, err := run.MergeFile(path); err != nil {
				return err
			}
			if run.Setup.MemberCount != plan.Nodes {
				return fmt.Errorf("%s is from a run with %d ready nodes, expected the %d of %s",
					path, run.Setup.MemberCount, plan.Nodes, directory)
			}
		}
		return format.printReport(command.OutOrStdout(), report.Build(plan, run))
	}
	return command
}
