package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
)

// maxListedMemberCount is the group size above which the table omits healthy members.
const maxListedMemberCount = 16

func newStatusCommand() *cobra.Command {
	var (
		flags    connection
		listsAll bool
	)
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health of the node and the group",
		Long: `Show whether the node is ready, how many more failures the group survives, what is wrong and
what to do about it. The exit code is 0 whenever the node answers.`,
		Example: `  quorate status --config node-0/config.toml
  quorate status --json | jq .fault_margin`,
		Args: cobra.NoArgs,
	}
	command.Flags().BoolVar(&listsAll, "all", false,
		fmt.Sprintf("list the healthy members too in a group of more than %d", maxListedMemberCount))
	flags.bindCommand(command, func(node *client.Client, _ []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), lookupTimeout)
		defer cancel()
		status, err := node.GetStatus(ctx)
		if err != nil {
			return err
		}
		if flags.isJSON {
			return printJSONLine(command.OutOrStdout(), status)
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		printSummary(table, status)
		if isMember(status) {
			printMembers(table, status, listsAll || status.MemberCount <= maxListedMemberCount)
		}
		printUpstreams(table, status.Upstreams)
		printProblems(table, status.Problems)
		return table.Flush()
	})
	return command
}

// isMember reports whether the node's key is in the group's roster. Otherwise it has no connections, and knows nothing of the members.
func isMember(status *client.Status) bool {
	return len(status.Upstreams) == 0 && !slices.ContainsFunc(status.Problems, func(problem client.Diagnosis) bool {
		return slices.Contains([]string{"epoch_pending", "key_removed", "upgrade_required", "upgrade_pending"}, problem.Code)
	})
}

func printSummary(output io.Writer, status *client.Status) {
	readiness, trustedTime := "ready", "unavailable"
	if !status.Health.Ready {
		readiness = "NOT READY"
	}
	if status.Time.Now != nil {
		trustedTime = formatInterval(*status.Time.Now)
	}
	margin := fmt.Sprintf("the group survives %s", terminal.FormatCount(status.FaultMargin, "more failure"))
	if status.FaultMargin < 0 {
		margin = fmt.Sprintf("at least %s must recover", terminal.FormatCount(-status.FaultMargin, "member"))
	}
	storage := &status.Storage
	fmt.Fprintf(output, "Node\t%s, %s\n", cmp.Or(status.Member, "follower"), readiness)
	if isMember(status) {
		fmt.Fprintf(output, "Group\t%s, quorum %d, relay %s, epoch %d\n",
			terminal.FormatCount(status.MemberCount, "member"), status.QuorumSize, status.Relay, status.Epoch)
		fmt.Fprintf(output, "Fault margin\t%d of %d: %s\n", status.FaultMargin, status.FaultBound, margin)
		fmt.Fprintf(output, "Delays\tprocessor %s, sync %s\n", toDuration(status.ProcessorDelaySeconds), toDuration(storage.SyncSeconds))
		if len(status.FailedMembers) > 0 {
			fmt.Fprintf(output, "Not counted\t%s\n", terminal.Escape(strings.Join(status.FailedMembers, ", ")))
		}
	}
	if len(status.Gaps) > 0 {
		fmt.Fprintln(output, "Restored\tfrom backups, which undoes any roster change that they lacked: check the members and their keys")
	}
	if len(status.Upstreams) == 0 {
		fmt.Fprintf(output, "Trusted time\t%s\n", trustedTime)
	} else {
		fmt.Fprintf(output, "Group\t%s, epoch %d\n", terminal.FormatCount(status.MemberCount, "member"), status.Epoch)
	}
	fmt.Fprintf(output, "Storage\t%s, %s used, %s free%s\n", terminal.FormatCount(storage.BulletinCount, "bulletin"),
		formatByteCount(float64(storage.UsedBytes)), formatByteCount(float64(storage.FreeBytes)),
		formatDiskLifetime(storage.SecondsUntilFull))
}

func formatDiskLifetime(seconds *float64) string {
	if seconds == nil {
		return ""
	}
	lifetime := "over 10 years"
	if hours := *seconds / 3600; hours < 48 {
		lifetime = fmt.Sprintf("%.1f hours", hours)
	} else if days := hours / 24; days < 3650 {
		lifetime = fmt.Sprintf("%.0f days", days)
	}
	return ", full in " + lifetime + " at the recent rate"
}

func printMembers(output io.Writer, status *client.Status, listsAll bool) {
	connections, hasProblem := map[string]string{status.Member: "this node"}, map[string]bool{}
	for _, peer := range status.Peers {
		connections[peer.Member] = terminal.Escape(formatConnection(&peer))
	}
	for _, problem := range status.Problems {
		for _, member := range problem.Members {
			hasProblem[member] = true
		}
	}
	if listsAll || len(hasProblem) > 0 {
		fmt.Fprintln(output, "\nMEMBER\tDELIVERED\tTIME SOURCE\tOFFSET\tCONNECTION")
	}
	for index, source := range status.TimeSources {
		if listsAll || hasProblem[source.Member] {
			fmt.Fprintf(output, "%s\t%d\t%s\t%s\t%s\n", source.Member, status.Senders[index].DeliveredSequence,
				source.Verdict, formatOffset(source.Offset), connections[source.Member])
		}
	}
	if !listsAll {
		fmt.Fprintf(output, "\n--all also lists the %s without problems.\n",
			terminal.FormatCount(status.MemberCount-len(hasProblem), "member"))
	}
}

func printUpstreams(output io.Writer, upstreams []client.UpstreamStatus) {
	for _, upstream := range upstreams {
		state := "not in use"
		if upstream.InUse {
			state = "in use"
		}
		fmt.Fprintf(output, "Upstream\t%s, %s\n", terminal.Escape(upstream.URL), state)
	}
}

func formatConnection(peer *client.PeerStatus) string {
	switch {
	case !peer.Reachable:
		return fmt.Sprintf("UNREACHABLE at %s: %s", peer.Address, peer.LastError)
	case peer.State != "serving":
		return "connected, but " + peer.State
	case peer.Slow:
		return fmt.Sprintf("connected, but slow: round trip %s, host delay %s",
			toDuration(peer.RoundTripSeconds), toDuration(peer.HostDelaySeconds))
	default:
		return "connected"
	}
}

func toDuration(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(time.Microsecond)
}

func formatOffset(offset *client.Offset) string {
	if offset == nil {
		return "-"
	}
	return fmt.Sprintf("%s ±%s", toDuration(offset.Seconds), toDuration(offset.UncertaintySeconds))
}

func printProblems(output io.Writer, problems []client.Diagnosis) {
	if len(problems) == 0 {
		fmt.Fprintln(output, "\nNo problems.")
	}
	for _, problem := range problems {
		fmt.Fprintf(output, "\n%s: %s\n  %s\n",
			strings.ToUpper(problem.Severity), terminal.Escape(problem.Message), terminal.Escape(problem.Action))
	}
}
