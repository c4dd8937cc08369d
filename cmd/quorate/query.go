package main

import (
	"cmp"
	"iter"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
)

func newQueryCommand() *cobra.Command {
	var (
		flags     connection
		timeRange timeRangeFlags
		query     client.Query
		limit     uint64
	)
	command := &cobra.Command{
		Use:   "query",
		Short: "Search the delivered bulletins",
		Long: `Print the bulletins that match all filters, one a line, in the order in which the node delivered them.
The result covers whatever any honest node had delivered before the request. A node that cannot confirm this refuses.

` + timeRangeHelp,
		Example: `  quorate query --config node-0/config.toml --topic halt --from-time -1h
  quorate query --sender node-0 --id halt-8841 --json
  quorate query --from-time 2027-01-06 --to-time 2027-01-06T16:00:00+01:00 --limit 20`,
		Args: cobra.NoArgs,
	}
	command.Flags().StringVar(&query.Sender, "sender", "", "only bulletins of `MEMBER`")
	command.Flags().StringVar(&query.ID, "id", "", "only bulletins with `ID`")
	command.Flags().StringVar(&query.Topic, "topic", "", "only bulletins with `TOPIC`")
	timeRange.addFlags(command)
	command.Flags().Uint64Var(&limit, "limit", 0, "print at most `N` bulletins (default all)")
	flags.addStaleFlag(command)
	flags.bindCommand(command, func(node *client.Client, _ []string) (err error) {
		if query.FromTime, query.ToTime, err = timeRange.resolveTimes(command, node); err != nil {
			return err
		}
		if query.PageSize = client.MaxPageSize; limit > 0 {
			query.PageSize = int(min(limit, client.MaxPageSize))
		}
		printer := newRecordPrinter(command.OutOrStdout(), flags.isJSON)
		count, completeness, err := printPages(printer, node.QueryPages(command.Context(), query), limit)
		if err := cmp.Or(printer.Flush(), err); err != nil {
			return err
		}
		switch {
		case len(completeness.Lost) > 0:
			printNotice(command, "%s; %v", terminal.FormatCount(count, "matching bulletin"), &client.LossError{Lost: completeness.Lost})
		case completeness.CompleteThrough == nil:
			printNotice(command, "%s at this node; %s", terminal.FormatCount(count, "matching bulletin"), partialNotice)
		case count == 0 && !flags.isJSON:
			printNotice(command, "no bulletin matches (complete through %s)", completeness.CompleteThrough)
		}
		return nil
	})
	return command
}

// printPages prints up to limit records, or all if limit is 0. It returns the completeness of the last page that it read.
func printPages(
	printer recordPrinter, pages iter.Seq2[*client.Page, error], limit uint64,
) (count uint64, completeness client.Completeness, err error) {
	for page, err := range pages {
		if err != nil {
			return count, completeness, err
		}
		completeness = page.Completeness
		for index := range page.Records {
			err := printer.printRecord(&page.Records[index], "")
			if count++; err != nil || count == limit {
				return count, completeness, err
			}
		}
	}
	return count, completeness, nil
}
