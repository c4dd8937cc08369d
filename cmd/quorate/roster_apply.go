package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/reconfig"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// epochSummary is the JSON form of the result of a command that asks a node for its roster.
type epochSummary struct {
	Epoch        uint64          `json:"epoch"`
	RosterDigest evidence.Digest `json:"roster_digest"`
}

func (c *connection) printEpoch(command *cobra.Command, roster *evidence.Roster, advice string) error {
	if c.isJSON {
		return printJSONLine(command.OutOrStdout(), epochSummary{Epoch: roster.Epoch, RosterDigest: roster.GetDigest()})
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), "The node is in epoch %d, with roster %s.\n%s\n", roster.Epoch, roster.GetDigest(), advice)
	return err
}

func newRosterFetchCommand() *cobra.Command {
	var flags connection
	var outputPath string
	command := &cobra.Command{
		Use:   "fetch --output FILE",
		Short: "Save the rosters that the group has adopted",
		Long: `Save the roster of the node's current epoch, with all earlier ones and their closings.
If FILE exists, it must be a roster of the same chain. It is then extended, and keeps its addresses.
It loses the epochs that a restore of the group has rolled back, and a successor in whose place the group
has adopted another. In a successor without its closing, the addresses that nobody has reviewed are replaced by the node's.`,
		Example: "  sudo quorate roster fetch --config /etc/quorate/config.toml --output /etc/quorate/roster.json",
		Args:    cobra.NoArgs,
	}
	command.Flags().StringVar(&outputPath, "output", "", "roster `file` to create or to extend")
	requireFlags(command, "output")
	flags.bindCommand(command, func(node *client.Client, _ []string) error {
		adopted, err := node.GetRoster(command.Context())
		if err != nil {
			return err
		}
		if err := saveAdoptedRoster(outputPath, adopted); err != nil {
			return err
		}
		return flags.printEpoch(command, adopted.Roster, "Wrote "+outputPath+".")
	})
	return command
}

func saveAdoptedRoster(path string, adopted *evidence.RosterFile) error {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		text, err := encodeRosterFile(adopted)
		if err != nil {
			return err
		}
		return textfile.Create(path, text, textfile.PublicMode)
	}
	return textfile.RunLocked(path, func() error { return extendSavedRoster(path, adopted) })
}

func extendSavedRoster(path string, adopted *evidence.RosterFile) error {
	existing, err := config.ReadSignedRoster(path)
	if err == nil && existing.GetAdopted().IsRolledBackBy(adopted) {
		existing = reconfig.FindCommonEpoch(existing, adopted)
	}
	if err == nil {
		err = config.RestoreFetchedAddresses(path, existing, adopted)
	}
	if err == nil {
		if _, err := existing.MergeEpochs(adopted); errors.Is(err, evidence.ErrTwoSuccessors) {
			existing = existing.GetAdopted() // The group can no longer adopt a successor that has no closing.
		}
		adopted, err = config.ExtendRoster(existing, adopted)
	}
	if err != nil {
		return fmt.Errorf("--output exists, and is left as it is: %w", err)
	}
	return replaceRoster(path, adopted)
}

func newRosterApplyCommand() *cobra.Command {
	var flags connection
	command := &cobra.Command{
		Use:   "apply FILE",
		Short: "Move the running group to the epoch of a fully signed successor",
		Long: `Give the successor in FILE to one current member's node, and wait until the group has adopted it.
Start the nodes that have new keys first, with FILE as their roster_file. Publishes pause for a moment, and
sequences, ids, cursors and proofs carry on. Running the command again, or at several members, is harmless.`,
		Example: "  quorate roster apply next.json --config /etc/quorate/config.toml",
		Args:    cobra.ExactArgs(1),
	}
	flags.bindCommand(command, func(node *client.Client, arguments []string) error {
		successor, err := config.ReadRoster(arguments[0])
		if err != nil {
			return newUsageError(err)
		}
		if err := successor.Verify(); err != nil {
			return fmt.Errorf("%s: %w (`quorate roster status` lists all signatures)", arguments[0], err)
		}
		adopted, err := node.ApplyRoster(command.Context(), successor)
		if err != nil {
			return err
		}
		return flags.printEpoch(command, adopted.Roster, `Each firm now updates its roster_file with "quorate roster fetch".`)
	})
	return command
}
