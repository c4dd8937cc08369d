package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/internal/localcluster"
)

func newInitCommand() *cobra.Command {
	var options localcluster.Options
	command := &cobra.Command{
		Use:   "init --nodes N --dir DIR",
		Short: "Write the roster, keys and settings of a test cluster",
		Long: `Write a test cluster and start nothing: DIR/roster.json, and for each member a directory
DIR/node-<i> with config.toml, its keys and its API tokens. Existing keys are never overwritten.

All private keys are in one directory, so such a cluster is for tests only. Separate firms
use "quorate keygen" and "quorate roster".`,
		Example: `  quorate init --nodes 4 --dir cluster
  quorate init --nodes 61 --dir large --base-port 20000
  quorate init --nodes 4 --dir lab --hosts 10.0.0.1,10.0.0.2,10.0.0.3,10.0.0.4`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.Validate(); err != nil {
				return newUsageError(err)
			}
			if err := localcluster.Write(options); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), `Wrote a test cluster of %d nodes to %s.

Start all nodes, with a local time source:
  %s
Or start each node, with your time source:
  %s
`, options.NodeCount, options.Directory, formatCommand("dev", "--dir", options.Directory),
				formatCommand("node", "--config", localcluster.GetConfigPath(options.Directory, 0), "--time-source", "ntp://HOST:123"))
			return nil
		},
	}
	addClusterFlags(command, &options, 0)
	command.Flags().StringSliceVar(&options.Hosts, "hosts", nil,
		"one `HOST` per node, for separate machines; nodes then listen on all interfaces")
	requireFlags(command, "nodes", "dir")
	return command
}

func addClusterFlags(command *cobra.Command, options *localcluster.Options, defaultNodeCount int) {
	command.Flags().IntVar(&options.NodeCount, "nodes", defaultNodeCount, "number of nodes")
	command.Flags().StringVar(&options.Directory, "dir", "", "`directory` of the cluster")
	command.Flags().IntVar(&options.BasePort, "base-port", 7000, "node i has the peer port base+2i and the API port base+2i+1")
}
