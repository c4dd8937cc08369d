// Command certificates compares the product's batched Ed25519 certificates with BLS12-381 aggregates, on one core.
package main

import (
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func main() {
	runtime.GOMAXPROCS(1)
	if err := newRootCommand().Execute(); err != nil {
		fmt.Fprintln(os.Stderr, "certificates:", err)
		os.Exit(1)
	}
}

// options holds the flags.
type options struct {
	memberCounts []int
	duration     time.Duration
}

func newRootCommand() *cobra.Command {
	var o options
	command := &cobra.Command{
		Use:           "certificates",
		Short:         "Compare batched Ed25519 certificates with BLS aggregates",
		Example:       "  go -C bench run ./cmd/certificates --nodes 61,1000",
		Args:          cobra.NoArgs,
		SilenceUsage:  true,
		SilenceErrors: true,
		RunE:          func(command *cobra.Command, _ []string) error { return o.compareSchemes(command.OutOrStdout()) },
	}
	flags := command.Flags()
	flags.IntSliceVar(&o.memberCounts, "nodes", []int{16, 61, 301, 1000}, "group sizes")
	flags.DurationVar(&o.duration, "duration", 30*time.Millisecond, "least time for which each operation is repeated")
	return command
}

func (o options) compareSchemes(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "nodes\tscheme\tbytes\tsign ms\trelay ms\tnode ms\tfind 1 ms\tfind f ms")
	for _, memberCount := range o.memberCounts {
		if memberCount < 4 || memberCount > evidence.MaxMemberCount {
			return fmt.Errorf("--nodes has %d, expected 4 to %d", memberCount, evidence.MaxMemberCount)
		}
		group := testroster.NewGroup(memberCount)
		for _, measured := range listVariants() {
			if err := o.measureVariant(table, group, measured); err != nil {
				return err
			}
		}
	}
	return table.Flush()
}

// measureVariant writes one row. Every timed call also checks its result.
func (o options) measureVariant(table io.Writer, group *testroster.Group, measured variant) error {
	s := measured.newScheme(group)
	votes := measured.signQuorum(s, group.GetQuorumSize())
	certificate := s.buildCertificate(votes)
	oneInvalid, oneVoter := falsifyVotes(s, votes, 1)
	manyInvalid, manyVoters := falsifyVotes(s, votes, group.GetFaultBound())
	fmt.Fprintf(table, "%d\t%s\t%d", group.GetMemberCount(), measured.name, len(certificate))
	for _, operation := range []struct {
		name string
		run  func() bool
	}{
		{"sign", func() bool { return slices.Equal(s.signVote(0, votes[0].interval).signature, votes[0].signature) }},
		{"relay", func() bool { return s.verifyCertificate(s.buildCertificate(votes)) }},
		{"node", func() bool { return s.verifyCertificate(certificate) }},
		{"find 1", func() bool { return slices.Equal(findInvalidByBisection(s, oneInvalid), oneVoter) }},
		{"find f", func() bool { return slices.Equal(findInvalidSingly(s, manyInvalid), manyVoters) }},
	} {
		median, isCorrect := o.measureMedian(operation.run)
		if !isCorrect {
			return fmt.Errorf("%s gives a wrong result for %q at %d nodes",
				measured.name, operation.name, group.GetMemberCount())
		}
		fmt.Fprintf(table, "\t%.3g", float64(median)/float64(time.Millisecond))
	}
	fmt.Fprintln(table)
	return nil
}

// measureMedian calls run at least once, and stops at the first call that returns false.
func (o options) measureMedian(run func() bool) (median time.Duration, isCorrect bool) {
	var samples []time.Duration
	for end := time.Now().Add(o.duration); len(samples) == 0 || time.Now().Before(end); {
		startedAt := time.Now()
		if !run() {
			return 0, false
		}
		samples = append(samples, time.Since(startedAt))
	}
	slices.Sort(samples)
	return samples[len(samples)/2], true
}
