package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/ceremony"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

func newRosterSignCommand() *cobra.Command {
	var directory string
	var isLeaving bool
	command := &cobra.Command{
		Use:   "sign FILE --dir DIR",
		Short: "Add this firm's signature to a roster",
		Long: `Sign FILE in place with DIR/identity.key, if this firm's entry equals DIR/member.json.

First review the members and limits with "quorate roster status", and compare the digest with
each other firm over a channel that you trust. That shows that their keys are really theirs.
For a successor, this firm's signature is also its approval of the change.`,
		Example: "  quorate roster sign roster.json --dir keys",
		Args:    cobra.ExactArgs(1),
		RunE: readRosterBefore(func(command *cobra.Command, arguments []string, file *evidence.RosterFile) error {
			member, identityKey, err := readIdentity(directory)
			if err != nil {
				return err
			}
			sign := ceremony.SignRoster
			if isLeaving {
				sign = ceremony.ApproveOwnRemoval
			}
			if err := sign(file, member, identityKey); err != nil {
				return err
			}
			printRosterChanges(command.OutOrStdout(), file)
			return saveSignatures(command.OutOrStdout(), arguments[0], file)
		}),
	}
	command.Flags().StringVar(&directory, "dir", "", "`directory` that \"quorate keygen\" wrote")
	command.Flags().BoolVar(&isLeaving, "leave", false, "approve a successor that removes this firm")
	requireFlags(command, "dir")
	return command
}

func newRosterMergeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "merge FILE SIGNED_COPY...",
		Short: "Add the signatures of signed copies to a roster",
		Long: `Add the signatures of each copy to FILE, in place. FILE keeps its addresses.
Nothing is written if a copy has another digest or an invalid signature.`,
		Example: "  quorate roster merge roster.json signed/*.json",
		Args:    cobra.MinimumNArgs(2),
		RunE: readRosterBefore(func(command *cobra.Command, arguments []string, file *evidence.RosterFile) error {
			for _, path := range arguments[1:] {
				text, err := textfile.Read(path)
				if err != nil {
					return newUsageError(err)
				}
				signedCopy, err := file.ParseCopy(text)
				if err != nil {
					return newUsageError(fmt.Errorf("%s: %w", path, err))
				}
				if err := ceremony.MergeSignatures(file, signedCopy); err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
			}
			return saveSignatures(command.OutOrStdout(), arguments[0], file)
		}),
	}
}

// saveSignatures replaces the roster at path with file, and reports which signatures are missing.
func saveSignatures(output io.Writer, path string, file *evidence.RosterFile) error {
	if err := replaceRoster(path, file); err != nil {
		return err
	}
	fmt.Fprintf(output, "Updated %s, with digest %s.\n", path, file.Roster.GetDigest())
	if err := file.Verify(); err != nil {
		fmt.Fprintf(output, "The %v.\n", err)
	} else {
		printFullySigned(output, file)
	}
	return nil
}
