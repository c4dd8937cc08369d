package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/staging"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
)

func newUpgradeCommand() *cobra.Command {
	return addSubcommands(&cobra.Command{
		Use:   "upgrade",
		Short: "Move the running group to a later peer protocol",
		Long: `Each firm stages the new binary when it likes. Once enough have, any one of them applies the upgrade,
and each node executes its own staged binary. A release with the same protocol needs none of this:
install it and restart the node. "quorate version" prints a binary's protocol.`,
		Example: `  sudo quorate upgrade stage ./quorate --config /etc/quorate/config.toml
  quorate upgrade apply --config /etc/quorate/config.toml`,
	}, newUpgradeStageCommand(), newUpgradeStatusCommand(), newUpgradeApplyCommand())
}

func newUpgradeStageCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "stage BINARY --config FILE",
		Short: "Copy a binary into upgrade_dir, and consent to its protocol",
		Long: `Copy BINARY into upgrade_dir, in place of any other with its protocol. Run it on the node's host.
The node checks the copy, and then consents to an upgrade to its protocol.`,
		Example: "  sudo quorate upgrade stage ./quorate --config /etc/quorate/config.toml",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, groupProtocol, err := config.LoadUpgradeSettings(configPath, nil)
			if err != nil {
				return newUsageError(err)
			}
			program, build, err := staging.Stage(command.Context(), directory, arguments[0], groupProtocol)
			if err != nil {
				return err
			}
			advice := `"quorate upgrade status" shows whether the node accepts it, and who else has staged.`
			if program.Protocol == groupProtocol {
				advice = "The group speaks that protocol already. The copy runs only in place of a binary of an earlier one, at each start."
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Staged release %s, of protocol %d, as %s.\n%s\n",
				terminal.Escape(build.Release), program.Protocol, program.Path, advice)
			return err
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "the node's settings `FILE`")
	requireFlags(command, "config")
	return command
}

func newUpgradeStatusCommand() *cobra.Command {
	var flags connection
	command := &cobra.Command{
		Use:     "status",
		Short:   "Show what each member runs and has staged",
		Example: "  quorate upgrade status --config /etc/quorate/config.toml",
		Args:    cobra.NoArgs,
	}
	flags.bindCommand(command, func(node *client.Client, _ []string) error {
		status, err := node.GetUpgradeStatus(command.Context())
		if err != nil {
			return err
		} else if flags.isJSON {
			return printJSONLine(command.OutOrStdout(), status)
		}
		return printUpgradeStatus(command.OutOrStdout(), status)
	})
	return command
}

func printUpgradeStatus(output io.Writer, status *client.UpgradeStatus) error {
	table, stagedCounts := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0), map[uint64]int{}
	fmt.Fprintln(table, "MEMBER\tRELEASE\tSTATE\tSTAGED")
	for _, member := range status.Members {
		staged := ""
		if member.StagedProtocol != 0 {
			staged = fmt.Sprintf("protocol %d, release %s, SHA-256 %.16s", member.StagedProtocol, member.StagedRelease, member.StagedSHA256)
		}
		if member.State == client.UpgradeStaged {
			stagedCounts[member.StagedProtocol]++
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n",
			terminal.Escape(member.Name), terminal.Escape(member.Release), terminal.Escape(member.State), terminal.Escape(staged))
	}
	fmt.Fprintf(table, "\nThe group speaks protocol %d. An upgrade needs %d of its %d members.\n",
		status.Protocol, status.RequiredCount, len(status.Members))
	for _, protocol := range slices.Sorted(maps.Keys(stagedCounts)) {
		fmt.Fprintf(table, "Staged protocol %d: %d.\n", protocol, stagedCounts[protocol])
	}
	if status.StagedError != "" {
		fmt.Fprintf(table, "This node's staged binary is not usable: %s\n", terminal.Escape(status.StagedError))
	}
	return table.Flush()
}

func newUpgradeApplyCommand() *cobra.Command {
	var flags connection
	var protocol uint64
	command := &cobra.Command{
		Use:   "apply",
		Short: "Close the epoch, so that each node executes its staged binary",
		Long: `Move the group to a staged protocol, if enough members have staged it. This cannot be undone.
Publishes pause for some seconds, and sequences, ids, cursors and proofs carry on. A member that has
not staged only serves its records until it does. With --protocol, running the command again is harmless.`,
		Example: "  quorate upgrade apply --config /etc/quorate/config.toml",
		Args:    cobra.NoArgs,
	}
	command.Flags().Uint64Var(&protocol, "protocol", 0, "the protocol `version` (default: the one that this node has staged)")
	flags.bindCommand(command, func(node *client.Client, _ []string) error {
		if protocol == 0 {
			status, err := node.GetUpgradeStatus(command.Context())
			if err != nil {
				return err
			}
			for _, member := range status.Members {
				if member.Name == status.Member {
					protocol = member.StagedProtocol
				}
			}
			if protocol == 0 {
				return fmt.Errorf("the group speaks protocol %d, and this node has staged no later one: "+
					"run `quorate upgrade stage`, or set --protocol", status.Protocol)
			}
		}
		if err := node.ApplyUpgrade(command.Context(), protocol); err != nil {
			return err
		} else if flags.isJSON {
			return printJSONLine(command.OutOrStdout(), map[string]uint64{"protocol": protocol})
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "The group has adopted protocol %d, and each node executes its staged binary.\n"+
			"Each firm now installs that release, and updates its roster_file with \"quorate roster fetch\".\n", protocol)
		return err
	})
	return command
}
