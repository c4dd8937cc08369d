package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/ceremony"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

func newRosterSignCommand() *cobra.Command {
	var directory, signaturePath string
	var isLeaving, printsMessage bool
	command := &cobra.Command{
		Use:   "sign FILE --dir DIR",
		Short: "Add this firm's signature to a roster",
		Long: `Sign FILE in place with DIR/identity.key, if this firm's entry equals DIR/member.json.

First review the members and limits with "quorate roster status", and compare the digest with
each other firm over a channel that you trust. That shows that their keys are really theirs.
For a successor, this firm's signature is also its approval of the change.`,
		Example: `  quorate roster sign roster.json --dir keys

  quorate roster sign roster.json --dir keys --print-message > message    # for an identity key in an HSM
  openssl pkeyutl -sign -rawin -inkey KEY -in message -out signature
  quorate roster sign roster.json --dir keys --signature signature`,
		Args: cobra.ExactArgs(1),
		RunE: lockRosterDuring(func(command *cobra.Command, arguments []string, file *evidence.RosterFile) error {
			member, err := readOwnMember(directory)
			if err != nil {
				return err
			}
			check := ceremony.CheckOwnEntry
			if isLeaving {
				check = ceremony.CheckOwnRemoval
			}
			if err := errors.Join(ceremony.CheckDraft(file), check(file, member)); err != nil {
				return err
			} else if printsMessage {
				return printRosterMessage(command, file)
			}
			signature, err := obtainSignature(file, member, directory, signaturePath)
			if err == nil {
				_, err = file.AddSignature(member.IdentityKey, signature)
			}
			if err != nil {
				return err
			}
			printRosterChanges(command.OutOrStdout(), file)
			return saveSignatures(command.OutOrStdout(), arguments[0], file)
		}),
	}
	command.Flags().StringVar(&directory, "dir", "", "`directory` that \"quorate keygen\" wrote")
	command.Flags().BoolVar(&isLeaving, "leave", false, "approve a successor that removes this firm")
	command.Flags().BoolVar(&printsMessage, "print-message", false, "write the bytes to sign to standard output, and leave FILE as it is")
	command.Flags().StringVar(&signaturePath, "signature", "", "`file` with the Ed25519 signature of those bytes: raw, in hex or in base64")
	command.MarkFlagsMutuallyExclusive("print-message", "signature")
	requireFlags(command, "dir")
	return command
}

func printRosterMessage(command *cobra.Command, file *evidence.RosterFile) error {
	if isTerminal(command.OutOrStdout()) {
		return newUsageError(errors.New("standard output is a terminal, expected a file or a pipe for the binary message"))
	}
	printRosterChanges(command.ErrOrStderr(), file)
	fmt.Fprintf(command.ErrOrStderr(), "The message is that of roster %s.\n", file.Roster.GetDigest())
	_, err := command.OutOrStdout().Write(file.BuildMessage())
	return err
}

// obtainSignature reads the one at signaturePath or, if that is empty, signs with the identity key in directory.
func obtainSignature(file *evidence.RosterFile, member ceremony.Member, directory, signaturePath string) (evidence.Signature, error) {
	if signaturePath != "" {
		signature, err := keyfile.ReadSignature(signaturePath)
		if err != nil {
			return signature, newUsageError(err)
		}
		return signature, nil
	}
	identityKey, err := readIdentityKey(directory, member)
	if err != nil {
		return evidence.Signature{}, err
	}
	return identityKey.Sign(file.BuildMessage()), nil
}

func newRosterMergeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "merge FILE SIGNED_COPY...",
		Short: "Add the signatures of signed copies to a roster",
		Long: `Add the signatures of each copy to FILE, in place. FILE keeps its addresses.
Nothing is written if a copy has another digest or an invalid signature.`,
		Example: "  quorate roster merge roster.json signed/*.json",
		Args:    cobra.MinimumNArgs(2),
		RunE: lockRosterDuring(func(command *cobra.Command, arguments []string, file *evidence.RosterFile) error {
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
