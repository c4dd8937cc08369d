package main

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/ceremony"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

func newRosterCreateCommand() *cobra.Command {
	var (
		outputPath string
		limits     evidence.Limits
	)
	command := &cobra.Command{
		Use:   "create --output FILE MEMBER_FILE...",
		Short: "Create an unsigned roster from member files",
		Long: `Create the unsigned roster of a new cluster from the member files of "quorate keygen".
Each run draws a new cluster id, so run it once and send copies of FILE to all members.
A limit that is not set gets the default that suits the number of members.`,
		Example: `  quorate roster create --output roster.json members/*.json
  quorate roster create --output roster.json --max-stamp-width 10s members/*.json`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, memberPaths []string) error {
			file, err := createRoster(memberPaths, limits)
			if err != nil {
				return newUsageError(err)
			}
			return writeUnsignedRoster(command.OutOrStdout(), outputPath, file)
		},
	}
	addNewRosterFlags(command, &outputPath, &limits)
	return command
}

func writeUnsignedRoster(output io.Writer, path string, file *evidence.RosterFile) error {
	text, err := encodeRosterFile(file)
	if err != nil {
		return err
	}
	if err := textfile.Create(path, text, textfile.PublicMode); err != nil {
		return fmt.Errorf("--output must be a new file: %w", err)
	}
	printRosterTerms(output, file.Roster)
	fmt.Fprintln(output)
	printRosterChanges(output, file)
	signers := "Each member signs"
	if previous := file.Predecessor; previous != nil {
		signers = fmt.Sprintf("Each added or changed member, and at least %d members of epoch %d, sign",
			previous.Roster.GetQuorumSize(), previous.Roster.Epoch)
	}
	fmt.Fprintf(output, "Wrote %s. %s a copy with \"quorate roster sign\".\n", path, signers)
	return nil
}

func addNewRosterFlags(command *cobra.Command, outputPath *string, limits *evidence.Limits) {
	flags := command.Flags()
	flags.StringVar(outputPath, "output", "", "roster `file` to create")
	flags.DurationVar(&limits.MaxStampWidth, "max-stamp-width", 0, "largest width of a bulletin's interval")
	flags.DurationVar(&limits.StampWindow, "stamp-window", 0, "least width of a bulletin's interval")
	flags.DurationVar(&limits.MaxReadingWidth, "max-reading-width", 0, "largest width of a clock reading that counts in a round")
	flags.DurationVar(&limits.BlockLifetime, "block-lifetime", 0, "how long a block can gather votes, and how long a starting node waits")
	flags.Int64Var(&limits.WindowBytes, "window-bytes", 0, "most undelivered payload `bytes` of one sender")
	flags.Int64Var(&limits.SenderBytesPerSecond, "sender-bytes-per-second", 0, "sustained payload `bytes` a second of one sender")
	requireFlags(command, "output")
}

// createRoster uses the default for each zero field of limits.
func createRoster(memberPaths []string, limits evidence.Limits) (*evidence.RosterFile, error) {
	members, err := readMembers(memberPaths)
	if err != nil {
		return nil, err
	}
	return ceremony.CreateRoster(members, fillLimits(limits, evidence.ComputeDefaultLimits(len(members))))
}

func readMembers(paths []string) (members []ceremony.Member, err error) {
	members = make([]ceremony.Member, len(paths))
	for index := 0; index < len(paths) && err == nil; index++ {
		members[index], err = ceremony.ReadMember(paths[index])
	}
	return members, err
}

func fillLimits(limits, defaults evidence.Limits) evidence.Limits {
	return evidence.Limits{
		MaxStampWidth:        cmp.Or(limits.MaxStampWidth, defaults.MaxStampWidth),
		StampWindow:          cmp.Or(limits.StampWindow, defaults.StampWindow),
		MaxReadingWidth:      cmp.Or(limits.MaxReadingWidth, defaults.MaxReadingWidth),
		BlockLifetime:        cmp.Or(limits.BlockLifetime, defaults.BlockLifetime),
		WindowBytes:          cmp.Or(limits.WindowBytes, defaults.WindowBytes),
		SenderBytesPerSecond: cmp.Or(limits.SenderBytesPerSecond, defaults.SenderBytesPerSecond),
	}
}
