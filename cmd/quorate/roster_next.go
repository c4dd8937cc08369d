package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/ceremony"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
)

func readOwnMember(directory string) (ceremony.Member, error) {
	member, err := ceremony.ReadMember(filepath.Join(directory, ceremony.MemberFileName))
	if err != nil {
		return member, newUsageError(err)
	}
	return member, nil
}

// readIdentityKey reads that of member in a directory of "quorate keygen".
func readIdentityKey(directory string, member ceremony.Member) (evidence.PrivateKey, error) {
	identityKey, err := keyfile.ReadKey(filepath.Join(directory, keyfile.IdentityKeyName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newUsageError(fmt.Errorf("%w (for a key in an HSM, set --print-message and --signature in turn)", err))
	} else if err != nil {
		return nil, newUsageError(err)
	}
	return identityKey, member.CheckIdentityKey(identityKey)
}

func newRosterNewKeyCommand() *cobra.Command {
	var source, directory, address string
	command := &cobra.Command{
		Use:   "new-key --from DIR --dir DIR",
		Short: "Generate a new node key for a firm that keeps its identity key",
		Long: `Write a new directory like that of "quorate keygen", with the same names and identity key and a new node key.
If the identity key is lost or stolen too, run "quorate keygen" with the same --name instead.`,
		Example: "  quorate roster new-key --from keys --dir keys-2",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			member, err := readOwnMember(source)
			if err != nil {
				return err
			}
			identityKey, err := readIdentityKey(source, member)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return newUsageError(err)
			}
			member.Address, member.KeepsAddress = cmp.Or(address, member.Address), address == ""
			keys, err := ceremony.RenewNodeKey(member, identityKey)
			if err != nil {
				return newUsageError(err)
			}
			if err := keys.Write(directory); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), `Wrote the keys of %s to %s, with a new node.key.
Send member.json to the firm that runs "quorate roster next --replace", and sign the result with --dir %[2]s.
`, member.Name, directory)
			if identityKey == nil {
				fmt.Fprintf(command.OutOrStdout(), "%s has no identity.key, so sign with --print-message and --signature.\n", source)
			}
			return nil
		},
	}
	command.Flags().StringVar(&source, "from", "", "`directory` of the current keys")
	command.Flags().StringVar(&directory, "dir", "", "output `directory`")
	command.Flags().StringVar(&address, "address", "", "`HOST:PORT` of the node with the new key, if it moves")
	requireFlags(command, "from", "dir")
	return command
}

func newRosterNextCommand() *cobra.Command {
	var (
		outputPath                string
		addedPaths, replacedPaths []string
		change                    ceremony.Change
	)
	command := &cobra.Command{
		Use:   "next FILE --output FILE",
		Short: "Create the unsigned successor of a roster",
		Long: `Create the roster of the next epoch from the current one, which "quorate roster fetch" gives.
It needs the signature of each member that it adds or changes, and the approval of a quorum of the
current members. A member that it removes has no part in it. A limit that is not set stays as it is.`,
		Example: `  quorate roster new-key --from keys --dir keys-2              # the firm whose key was stolen
  quorate roster fetch --config config.toml --output now.json  # one firm
  quorate roster next now.json --output next.json --replace birch.json --add elm.json --remove oak
  quorate roster sign next.json --dir keys                     # each firm, on its own copy
  quorate roster merge next.json signed/*.json                 # one firm
  quorate roster apply next.json --config config.toml          # one firm, once the nodes with new keys run`,
		Args: cobra.ExactArgs(1),
		RunE: readRosterBefore(func(command *cobra.Command, arguments []string, current *evidence.RosterFile) error {
			if err := current.Verify(); err != nil {
				return newUsageError(fmt.Errorf("%s: %w", arguments[0], err))
			}
			var addedError, replacedError error
			change.Added, addedError = readMembers(addedPaths)
			change.Replaced, replacedError = readMembers(replacedPaths)
			if err := errors.Join(addedError, replacedError); err != nil {
				return newUsageError(err)
			}
			change.Limits = fillLimits(change.Limits, current.Roster.Limits)
			successor, err := ceremony.CreateSuccessor(current, change)
			if err != nil {
				return newUsageError(err)
			}
			return writeUnsignedRoster(command.OutOrStdout(), outputPath, successor)
		}),
	}
	command.Flags().StringArrayVar(&addedPaths, "add", nil, "member `file` of a new firm; repeatable")
	command.Flags().StringArrayVar(&replacedPaths, "replace", nil, "member `file` with new keys of a current firm; repeatable")
	command.Flags().StringArrayVar(&change.Removed, "remove", nil, "`name` of a firm to remove; repeatable")
	addNewRosterFlags(command, &outputPath, &change.Limits)
	return command
}
