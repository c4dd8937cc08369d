package main

import (
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/ceremony"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
)

func printFullySigned(output io.Writer, file *evidence.RosterFile) {
	fmt.Fprintln(output, "The roster is fully signed.")
	if file.PreviousClosing != nil {
		fmt.Fprintf(output, "The group has adopted it, and closed epoch %d.\n", file.Predecessor.Roster.Epoch)
	} else if file.Predecessor != nil {
		fmt.Fprintln(output, `Start the nodes that have new keys with it, and then run "quorate roster apply" at one current member.`)
	}
}

func newRosterStatusCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "status FILE",
		Short: "Show a roster's members, limits and missing signatures",
		Long: `Show the roster's digest, limits and members, and check each signature.
For a successor, also show its approvals and what it changes.
Exit with 0 if the roster is fully signed, 1 if not, and 2 if FILE is not a readable roster.`,
		Example: "  quorate roster status roster.json",
		Args:    cobra.ExactArgs(1),
		RunE: readRosterBefore(func(command *cobra.Command, _ []string, file *evidence.RosterFile) error {
			output := command.OutOrStdout()
			printRosterTerms(output, file.Roster)
			printRosterMembers(output, file)
			if file.Roster.IsSelfSuccessor {
				printSelfSuccession(output, file)
			} else {
				printRosterApprovals(output, file)
				printRosterChanges(output, file)
			}
			if err := file.Verify(); err != nil {
				return errors.Join(ceremony.CheckDraft(file), err)
			}
			printFullySigned(output, file)
			return nil
		}),
	}
}

func printRosterTerms(output io.Writer, roster *evidence.Roster) {
	limits := roster.Limits
	fmt.Fprintf(output, `digest                   %s
cluster_id               %s
epoch                    %d
members                  %d (tolerates %d faulty; a quorum is %d)
max_stamp_width          %s
max_reading_width        %s
block_lifetime           %s
window_bytes             %d
sender_bytes_per_second  %d
`, roster.GetDigest(), roster.ClusterID, roster.Epoch, roster.GetMemberCount(), roster.GetFaultBound(), roster.GetQuorumSize(),
		limits.MaxStampWidth, limits.MaxReadingWidth, limits.BlockLifetime, limits.WindowBytes, limits.SenderBytesPerSecond)
	if roster.IsTwoPhase() {
		fmt.Fprintf(output, "stamp_window             %s\n", limits.StampWindow)
	}
	if roster.Protocol != 0 {
		fmt.Fprintf(output, "protocol                 %d\n", roster.Protocol)
	}
	if roster.Start != 0 {
		fmt.Fprintf(output, "start                    %s\n", roster.Start)
	}
}

func printRosterMembers(output io.Writer, file *evidence.RosterFile) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nMEMBER\tSIGNATURE\tADDRESS\tLEGAL NAME")
	for index, member := range file.Roster.Members {
		state := "not needed"
		if file.NeedsSignature(index) {
			state = describeSignature(file.Signatures[index], file.HasValidSignature(index))
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", member.Name, state, file.Addresses[index], terminal.Escape(member.LegalName))
	}
	fmt.Fprintln(table)
	table.Flush()
}

func describeSignature(signature *evidence.Signature, isValid bool) string {
	switch {
	case signature == nil:
		return "missing"
	case !isValid:
		return "INVALID"
	}
	return "valid"
}

func printSelfSuccession(output io.Writer, file *evidence.RosterFile) {
	roster := file.Roster
	fmt.Fprintf(output, "The nodes have continued epoch %d with the same members, keys and limits.\n", roster.Epoch-1)
	if !file.Predecessor.Roster.IsTwoPhase() {
		fmt.Fprintln(output, "That was the upgrade from an earlier release, which has added stamp_window.")
	}
	if file.ChangesProtocol() {
		fmt.Fprintf(output, "That was the upgrade to peer protocol %d.\n", roster.GetProtocol())
	}
	if roster.IsRecovery() {
		fmt.Fprintf(output, "That was a restore from backups. Sequences continue above %d.\n", roster.SequenceFloor)
	}
	fmt.Fprintln(output)
}

func printRosterApprovals(output io.Writer, file *evidence.RosterFile) {
	if file.Predecessor == nil {
		return
	}
	table, previous := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0), file.Predecessor.Roster
	fmt.Fprintf(table, "MEMBER OF EPOCH %d\tAPPROVAL (%d needed)\n", previous.Epoch, previous.GetQuorumSize())
	for index, member := range previous.Members {
		fmt.Fprintf(table, "%s\t%s\n", member.Name, describeSignature(file.Approvals[index], file.HasValidApproval(index)))
	}
	fmt.Fprintln(table)
	table.Flush()
}

func printRosterChanges(output io.Writer, file *evidence.RosterFile) {
	if file.Predecessor == nil {
		return
	}
	fmt.Fprintf(output, "Changes from epoch %d, roster %s:\n", file.Predecessor.Roster.Epoch, file.Predecessor.Roster.GetDigest())
	for _, change := range ceremony.ListChanges(file) {
		fmt.Fprintf(output, "  %s\n", terminal.Escape(change))
	}
	fmt.Fprintln(output)
}
