package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
)

type queryCommand struct {
	connection
	command                *cobra.Command
	filter                 feedFilter
	timeRange              timeRangeFlags
	query                  client.Query
	ref, order, cursorPath string
	limit                  uint64
}

func newQueryCommand() *cobra.Command {
	q := &queryCommand{command: &cobra.Command{
		Use:   "query",
		Short: "Search the delivered bulletins",
		Long: `Print the bulletins that match all filters, one a line, in the order in which the node delivered them.
With --order or --latest-per-key, the order is by the end of the interval, and is the same at every node.
The result covers whatever any honest node had delivered before the request. A node that cannot confirm this refuses.

` + timeRangeHelp + ` --as-of is the first instant of what it names.`,
		Example: `  quorate query --config node-0/config.toml --topic halt --from-time -1h
  quorate query --sender node-0 --id halt-8841 --json
  quorate query --ref node-0:42
  quorate query --topic halt --latest-per-key --as-of 2027-01-06T14:30:00Z
  quorate query --from-time 2027-01-06 --to-time 2027-01-06T16:00:00+01:00 --order time_desc --limit 20`,
		Args: cobra.NoArgs,
	}}
	flags := q.command.Flags()
	q.filter.addFlags(q.command)
	flags.StringVar(&q.query.ID, "id", "", "only bulletins with `ID`")
	flags.StringVar(&q.ref, "ref", "", "only bulletins that refer to `SENDER:SEQUENCE`")
	q.timeRange.addFlags(q.command)
	flags.StringVar(&q.order, "order", "", "`ORDER` of the result: time or time_desc")
	flags.BoolVar(&q.query.LatestPerKey, "latest-per-key", false, "only the last bulletin of each key")
	flags.StringVar(&q.timeRange.asOf, "as-of", "", "with --latest-per-key, ignore the intervals that end after `TIME`")
	flags.StringVar(&q.cursorPath, "cursor-file", "", "write the `FILE` with which subscribe continues after the result")
	flags.Uint64Var(&q.limit, "limit", 0, "print at most `N` bulletins (default all)")
	for _, name := range []string{"limit", "as-of", "to-time", "id", "ref"} {
		q.command.MarkFlagsMutuallyExclusive("cursor-file", name)
	}
	q.addStaleFlag(q.command)
	q.bindCommand(q.command, q.runQuery)
	return q.command
}

// resolveFlags completes q.query, except for its times.
func (q *queryCommand) resolveFlags() (err error) {
	q.filter.sortTopics()
	q.filter.applyToQuery(&q.query)
	if q.query.PageSize = client.MaxPageSize; q.limit > 0 {
		q.query.PageSize = int(min(q.limit, client.MaxPageSize))
	}
	switch q.query.Order = client.Order(q.order); {
	case !slices.Contains([]client.Order{"", client.OrderTime, client.OrderTimeDescending}, q.query.Order):
		return fmt.Errorf("--order is %q, expected time or time_desc", q.order)
	case q.timeRange.asOf != "" && !q.query.LatestPerKey:
		return errors.New("--as-of requires --latest-per-key")
	case q.cursorPath != "" && q.order == "" && !q.query.LatestPerKey:
		return errors.New("--cursor-file requires --latest-per-key or --order")
	case q.cursorPath != "": // savePosition must not replace another file, or the position of another feed.
		if _, err := readCursorFile(q.cursorPath, &q.filter); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	case q.ref != "":
		if q.query.Ref, err = client.ParseRef(q.ref); err != nil {
			return fmt.Errorf("--ref: %w", err)
		}
	}
	return nil
}

func (q *queryCommand) runQuery(node *client.Client, _ []string) (err error) {
	if err := q.resolveFlags(); err != nil {
		return newUsageError(err)
	}
	if q.query.FromTime, q.query.ToTime, err = q.timeRange.resolveTimes(q.command, node); err != nil {
		return err
	}
	q.query.AsOf = q.timeRange.resolvedAsOf
	printer := newRecordPrinter(q.command.OutOrStdout(), q.isJSON)
	count, lastPage, err := q.printPages(printer, node)
	if err := cmp.Or(printer.Flush(), err); err != nil {
		return err
	}
	switch {
	case len(lastPage.Lost) > 0:
		printNotice(q.command, "%s; %v", terminal.FormatCount(count, "matching bulletin"), &client.LossError{Lost: lastPage.Lost})
	case lastPage.CompleteThrough == nil:
		printNotice(q.command, "%s at this node; %s", terminal.FormatCount(count, "matching bulletin"), partialNotice)
	case count == 0 && !q.isJSON:
		printNotice(q.command, "no bulletin matches (complete through %s)", lastPage.CompleteThrough)
	}
	return q.savePosition(lastPage.Position)
}

// printPages prints up to q.limit records, or all if that is 0. It returns the last page that it has read.
func (q *queryCommand) printPages(printer recordPrinter, node *client.Client) (count uint64, page *client.Page, err error) {
	for page, err = range node.QueryPages(q.command.Context(), q.query) {
		if err != nil {
			return count, nil, err
		}
		for index := range page.Records {
			if record := &page.Records[index]; q.query.LatestPerKey {
				err = printer.printKeyState(record, slices.Contains(page.OverlappingKeys, record.GetKey()))
			} else {
				err = printer.printRecord(record, "")
			}
			if count++; err != nil || count == q.limit {
				return count, page, err
			}
		}
	}
	return count, page, nil
}

// savePosition writes --cursor-file once the output is durable.
func (q *queryCommand) savePosition(position *client.Position) error {
	if q.cursorPath == "" {
		return nil
	} else if position == nil {
		return fmt.Errorf("--cursor-file %s is not written, since the node lacks older bulletins: ask another node", q.cursorPath)
	} else if err := syncOutput(q.command.OutOrStdout()); err != nil {
		return err
	}
	saved := cursorFile{feedFilter: q.filter, FromTime: q.query.FromTime, Position: *position}
	return replaceFile(q.cursorPath, func(file *os.File) error { return printJSONLine(file, saved) })
}
