package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/timearg"
)

const timeRangeHelp = `A TIME is RFC 3339 with an offset (2027-01-06T15:30:00+01:00), a date in UTC (2027-01-06),
"now", or a signed duration from the node's trusted time (-90s, -1h30m, -7d). The range
includes the whole day, minute or second that --to-time names.`

// timeRangeFlags are --from-time, --to-time and --as-of.
type timeRangeFlags struct {
	from, to, asOf string
	// resolveTimes sets resolvedAsOf.
	resolvedAsOf *evidence.Time
	// startTime, unless it is zero, is the host's time from which relative times count, however long resolveTimes waits for a node.
	startTime time.Time
}

func (f *timeRangeFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.from, "from-time", "", "only intervals that end at or after `TIME`")
	command.Flags().StringVar(&f.to, "to-time", "", "only intervals that begin at or before `TIME`")
}

// resolveTimes returns nil for an unset flag. Relative times use the group's clock, which
// stamped the bulletins, unless none of nodes has trusted time.
func (f *timeRangeFlags) resolveTimes(command *cobra.Command, nodes ...*client.Client) (from, to *evidence.Time, err error) {
	now := cmp.Or(f.startTime, time.Now())
	if timearg.IsRelative(f.from) || timearg.IsRelative(f.to) || timearg.IsRelative(f.asOf) {
		switch trusted, err := readTrustedTime(command.Context(), nodes); {
		case client.HasCode(err, client.CodeTimeUnavailable):
			printNotice(command, "the node has no trusted time, so relative times use this host's clock")
		case err != nil:
			return nil, nil, err
		case f.startTime.IsZero():
			now = trusted
		default:
			now = trusted.Add(-time.Since(f.startTime))
		}
	}
	return f.resolveTimesAt(now)
}

// readTrustedTime returns the end of the interval of the first of nodes that has one. Its error has CodeTimeUnavailable if any node's has.
func readTrustedTime(ctx context.Context, nodes []*client.Client) (_ time.Time, failure error) {
	for _, node := range nodes {
		ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
		trusted, err := node.GetTime(ctx)
		if cancel(); err == nil {
			return trusted.Latest.ToTime(), nil
		} else if !client.HasCode(failure, client.CodeTimeUnavailable) {
			failure = err
		}
	}
	return time.Time{}, failure
}

// resolveTimesAt is resolveTimes with relative times that count from now.
func (f *timeRangeFlags) resolveTimesAt(now time.Time) (from, to *evidence.Time, err error) {
	if from, _, err = parseTimeFlag("--from-time", f.from, now); err != nil {
		return nil, nil, err
	}
	if _, to, err = parseTimeFlag("--to-time", f.to, now); err != nil {
		return nil, nil, err
	}
	if f.resolvedAsOf, _, err = parseTimeFlag("--as-of", f.asOf, now); err != nil {
		return nil, nil, err
	}
	if from != nil && to != nil && *from > *to {
		return nil, nil, newUsageError(fmt.Errorf("--from-time %s is after --to-time %s", from, to))
	}
	return from, to, nil
}

// parseTimeFlag returns the first and the last instant that text names, or nil if it is empty.
func parseTimeFlag(name, text string, now time.Time) (first, last *evidence.Time, err error) {
	if text == "" {
		return nil, nil, nil
	}
	span, err := timearg.ParseSpan(text, now)
	if err != nil {
		return nil, nil, newUsageError(fmt.Errorf("%s: %w", name, err))
	}
	return &span.Earliest, &span.Latest, nil
}
