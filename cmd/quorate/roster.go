package main

import (
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/addressbook"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

func newRosterCommand() *cobra.Command {
	return addSubcommands(&cobra.Command{
		Use:   "roster",
		Short: "Create, sign, inspect and change the roster",
		Long: `The roster lists the members, their public keys and the group-wide limits. Every member signs
the first one, and a node refuses a roster with a missing signature. Rosters and member files are public.

To replace a key, or to add or remove a firm, the running group adopts a successor: see "quorate roster next".`,
		Example: `  quorate roster create --output roster.json members/*.json   # one firm
  quorate roster sign roster.json --dir keys                  # each firm, on its own copy
  quorate roster merge roster.json signed/*.json              # one firm
  quorate roster status roster.json                           # each firm`,
	},
		newRosterCreateCommand(), newRosterSignCommand(), newRosterMergeCommand(),
		newRosterStatusCommand(), newRosterDigestCommand(), newRosterSetAddressCommand(),
		newRosterNewKeyCommand(), newRosterFetchCommand(), newRosterNextCommand(), newRosterApplyCommand(),
	)
}

// rosterAction is a command whose first argument is the path of file.
type rosterAction func(command *cobra.Command, arguments []string, file *evidence.RosterFile) error

// readRosterBefore returns a cobra RunE that reads the roster, without checking its signatures, and calls action.
func readRosterBefore(action rosterAction) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		file, err := config.ReadRoster(arguments[0])
		if err != nil {
			return newUsageError(err)
		}
		return action(command, arguments, file)
	}
}

// lockRosterDuring is readRosterBefore for an action that replaces the roster.
func lockRosterDuring(action rosterAction) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		run := func() error { return readRosterBefore(action)(command, arguments) }
		if info, err := os.Stat(arguments[0]); err != nil || !info.Mode().IsRegular() {
			return run()
		}
		return textfile.RunLocked(arguments[0], run)
	}
}

// encodeRosterFile fails if config.ReadRoster would refuse the result for its size.
func encodeRosterFile(file *evidence.RosterFile) ([]byte, error) {
	text, err := file.Encode()
	if err == nil && len(text) > textfile.MaxSize {
		return nil, fmt.Errorf("the roster file of epoch %d would have %d bytes, expected at most %d: nothing is written",
			file.Roster.Epoch, len(text), textfile.MaxSize)
	}
	return text, err
}

func replaceRoster(path string, file *evidence.RosterFile) error {
	text, err := encodeRosterFile(file)
	if err != nil {
		return err
	}
	return textfile.Replace(path, text)
}

func newRosterDigestCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "digest FILE",
		Short: "Print the hexadecimal digest of a roster",
		Long: `Print the SHA-256 digest of the roster's signed part, which every proof names.
Addresses and signatures do not affect it.`,
		Example: "  quorate roster digest roster.json",
		Args:    cobra.ExactArgs(1),
		RunE: readRosterBefore(func(command *cobra.Command, _ []string, file *evidence.RosterFile) error {
			fmt.Fprintln(command.OutOrStdout(), file.Roster.GetDigest())
			return nil
		}),
	}
}

func newRosterSetAddressCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "set-address FILE NAME HOST:PORT",
		Short: "Change a member's address; no signature is needed",
		Long: `Change the peer address of one member in FILE. The digest, the signatures and all evidence
stay valid. A running node tries a peer's new address within seconds, besides those that it knows.
It announces a new address of its own at its next start or epoch. FILE.addresses records the change,
so that it outlasts a successor that replaces FILE.`,
		Example: "  quorate roster set-address /etc/quorate/roster.json birch 10.2.0.11:7000",
		Args:    cobra.ExactArgs(3),
		RunE: lockRosterDuring(func(command *cobra.Command, arguments []string, file *evidence.RosterFile) error {
			path, name, address := arguments[0], arguments[1], arguments[2]
			index, found := file.Roster.FindMember(name)
			if !found {
				return newUsageError(fmt.Errorf("%s has no member %q: `quorate roster status` lists the members", path, name))
			}
			if err := evidence.ValidateAddress(address); err != nil {
				return newUsageError(err)
			}
			previousAddress, changed := file.Addresses[index], *file
			changed.Addresses = slices.Clone(file.Addresses)
			changed.Addresses[index] = address
			if err := replaceRoster(path, &changed); err != nil {
				return err
			}
			if err := addressbook.LogMove(path, &changed, name); err != nil {
				return fmt.Errorf("%s has the new address, but a successor that replaces it can undo that: %w", path, err)
			}
			fmt.Fprintf(command.OutOrStdout(), "Changed the address of %s from %s to %s.\n", name, previousAddress, address)
			return nil
		}),
	}
}
