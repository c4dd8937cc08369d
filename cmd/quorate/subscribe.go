package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/timearg"
)

// minSaveInterval spaces the saves of --cursor-file between progress lines. A save takes three syncs.
const minSaveInterval = 250 * time.Millisecond

// subscribeGCPercent spaces the collections, which a small live heap makes frequent while a backlog is printed.
const subscribeGCPercent = 400

const unreadLinesNotice = "the reader of the output has not read all lines, so the next run repeats the last ones"

type subscribeCommand struct {
	connection
	command                 *cobra.Command
	options                 client.SubscribeOptions
	filter                  feedFilter
	timeRange               timeRangeFlags
	from, after, cursorPath string
	outputPath, execCommand string
	rosterPath              string
	allowsLoss, skipsGaps   bool
	// maxBatchCount bounds the records of one write, unless it is 0.
	maxCount, maxBatchCount uint64
	saver                   cursorSaver
	// outputSize and tornPipe are those of the cursor file at the start.
	outputSize int64
	tornPipe   string
}

func newSubscribeCommand() *cobra.Command {
	s := &subscribeCommand{command: &cobra.Command{
		Use:   "subscribe",
		Short: "Print bulletins as they are delivered",
		Long: `Print bulletins as the node delivers them, one a line, until SIGINT or SIGTERM. A broken
connection is resumed without gaps or repeats. Standard error says when the feed is not live.

With --cursor-file, a later run continues where this one stopped, at any node of the same
cluster. It passes a bulletin once that is synced to a file (--output, or a redirection), or
once the command of --exec has exited with 0. A crash can repeat the last ones, and loses none.

With several --url, the next node takes over when one fails or is not live. With --roster, no
node is trusted: only verified bulletins are printed, and "live" rests on a quorum's signatures.`,
		Example: `  quorate subscribe --config node-0/config.toml
  quorate subscribe --from now --topic halt
  quorate subscribe --from-time -1h --topic-prefix halt. --key XYZ
  quorate subscribe --json --cursor-file feed.cursor --output feed.jsonl
  quorate subscribe --topic halt --cursor-file halts.cursor --exec ./apply-halt
  quorate subscribe --roster roster.json --url URL1 --token-file FILE1 --url URL2 --token-file FILE2`,
		Args: cobra.NoArgs,
	}}
	flags := s.command.Flags()
	s.filter.addFlags(s.command)
	flags.StringVar(&s.from, "from", "start", "`POSITION` to begin at: start or now")
	flags.StringVar(&s.timeRange.from, "from-time", "", "begin with the intervals that end at or after `TIME`, as in query")
	flags.StringVar(&s.after, "after", "", "begin after `SENDER:SEQUENCE,...`; other senders begin at 1")
	flags.StringVar(&s.options.Position.Cursor, "cursor", "", "begin after the `CURSOR` of a JSON line")
	flags.StringVar(&s.cursorPath, "cursor-file", "",
		"save the position in `FILE`; if it exists, it overrides --from, --from-time, --after and --cursor")
	flags.Uint64Var(&s.maxCount, "count", 0, "exit after `N` bulletins")
	flags.StringVar(&s.outputPath, "output", "", "append the lines to `FILE`")
	flags.StringVar(&s.execCommand, "exec", "", "run the shell `COMMAND` for each bulletin, with its JSON line as standard input")
	flags.Uint64Var(&s.maxBatchCount, "exec-batch", 1, "give one run of --exec up to `N` lines that have already arrived")
	flags.BoolVar(&s.allowsLoss, "allow-loss", false,
		"accept --cursor-file with a pipe, socket or terminal: a reader that crashes loses what it had buffered")
	flags.BoolVar(&s.skipsGaps, "skip-gaps", false,
		"with --cursor-file or --exec, continue where a restore of the group may have lost bulletins")
	flags.StringVar(&s.rosterPath, "roster", "", "verify every bulletin, and that none is withheld, against the roster `FILE`")
	s.command.MarkFlagsMutuallyExclusive("from", "after", "cursor")
	s.command.MarkFlagsMutuallyExclusive("from", "from-time")
	s.command.MarkFlagsMutuallyExclusive("output", "exec")
	s.command.MarkFlagsMutuallyExclusive("roster", "cursor")
	s.hasFailover = true
	s.bindCommand(s.command, s.runSubscribe)
	return s.command
}

func (s *subscribeCommand) runSubscribe(node *client.Client, _ []string) error {
	if err := s.resolvePosition(); err != nil {
		return newUsageError(err)
	}
	if s.options.Fallbacks = s.fallbacks; s.command.Flags().Changed("roster") {
		var err error
		if s.options.Roster, err = config.ReadSignedRoster(s.rosterPath); err != nil {
			return newUsageError(fmt.Errorf("--roster: %w", err))
		}
	}
	if s.timeRange.from != "" {
		if err := s.resolveFromTime(node); err != nil {
			return err
		}
	}
	debug.SetGCPercent(subscribeGCPercent)
	ctx, stop := newSignalContext(s.command)
	defer stop()
	destination, closeDestination, err := s.openDestination(ctx)
	if err != nil {
		return newUsageError(err)
	}
	defer closeDestination()
	subscription, err := node.Subscribe(ctx, s.options)
	if err != nil && ctx.Err() != nil {
		return nil //nolint:nilerr // A signal is the usual end.
	} else if err != nil {
		return err
	}
	defer subscription.Close()
	if start := s.options.Position; start.Cluster == "" && start.Cursor != subscription.GetPosition().Cursor {
		printNotice(s.command, "--cursor-file %s names no cluster, and its cursor is not this node's: "+
			"resuming after its sequences, which skips bulletins if it is of another cluster", s.cursorPath)
	}
	printer, output := newRecordPrinter(destination, s.isJSON || s.execCommand != ""), newFeedOutput(ctx, destination)
	printer.Reset(output)
	output.mayBeTorn = s.tornPipe != "" && s.tornPipe == output.pipeID
	s.saver = cursorSaver{
		path: s.cursorPath, output: output, saved: cursorFile{feedFilter: s.filter, FromTime: s.options.FromTime, OutputSize: s.outputSize},
	}
	// A file that cannot be written must fail before any output.
	if err := s.commitOutput(subscription, printer); err != nil {
		return newUsageError(err)
	}
	if s.cursorPath != "" {
		output.saveState = s.saver.saveProgress
		if err := output.repairLastLine(s.outputSize); err != nil {
			return err
		}
	}
	if err = s.printEvents(subscription, printer); errors.Is(err, context.Canceled) {
		err = nil
	}
	if commitError := s.commitOutput(subscription, printer); errors.Is(commitError, errReaderStalled) {
		printNotice(s.command, unreadLinesNotice)
		return output.saveState()
	} else if commitError != nil {
		return cmp.Or(err, commitError, output.saveState())
	}
	isComplete, saveError := s.saver.waitForReader()
	if !isComplete {
		printNotice(s.command, unreadLinesNotice)
	}
	return errors.Join(err, saveError)
}

// resolveFromTime trusts only a quorum under a roster, since a false time would skip bulletins.
func (s *subscribeCommand) resolveFromTime(first *client.Client) (err error) {
	if s.options.Roster != nil {
		var now evidence.Time
		if timearg.IsRelative(s.timeRange.from) {
			if now, err = first.WaitForAttestedTime(s.command.Context(), s.options.Roster, s.fallbacks...); err != nil {
				return err
			}
		}
		s.options.FromTime, _, err = s.timeRange.resolveTimesAt(now.ToTime())
		return err
	}
	s.timeRange.startTime = time.Now()
	s.options.FromTime, _, err = s.timeRange.resolveTimes(s.command, append([]*client.Client{first}, s.fallbacks...)...)
	return err
}

func (s *subscribeCommand) resolvePosition() (err error) {
	s.filter.sortTopics()
	s.filter.applyToSubscription(&s.options)
	if s.options.FromNow = s.from == "now"; s.from != "now" && s.from != "start" {
		return fmt.Errorf("--from is %q, expected start or now; --from-time begins at a time", s.from)
	}
	if s.after != "" {
		if s.options.Position.After, err = client.ParseSequences(s.after); err != nil {
			return fmt.Errorf("--after: %w", err)
		}
	}
	if s.cursorPath == "" {
		return nil
	}
	saved, err := readCursorFile(s.cursorPath, &s.filter)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case saved == nil:
		return fmt.Errorf("--cursor-file %s is empty, so its position is lost: delete it, and choose one with --from or --after",
			s.cursorPath)
	}
	s.options.FromTime, s.timeRange.from = saved.FromTime, ""
	s.options.Position, s.outputSize, s.tornPipe = saved.Position, saved.OutputSize, saved.TornPipe
	return nil
}

func (s *subscribeCommand) printEvents(subscription *client.Subscription, printer recordPrinter) error {
	wasLive := true
	for count, flushedCount := uint64(0), uint64(0); s.maxCount == 0 || count < s.maxCount; {
		event, err := subscription.ReadEvent()
		switch _, isLoss := errors.AsType[*client.LossError](err); {
		case isLoss:
			err = s.handleLoss(subscription, err)
		case err != nil:
			return err
		case event.Record != nil:
			count++
			err = printer.printRecord(event.Record, event.Cursor)
		case wasLive && !event.Live:
			wasLive = false
			if s.options.Roster != nil {
				printNotice(s.command, "the feed is not live: it is catching up, or no node proves that it has the latest bulletins")
			} else {
				printNotice(s.command, "the feed is not live: the node is unreachable, is behind or has no quorum")
			}
		case !wasLive && event.Live:
			wasLive = true
			printNotice(s.command, "the feed is live")
		}
		switch {
		case err != nil || (event.Record != nil && subscription.HasBufferedEvent() && count-flushedCount != s.maxBatchCount):
		case event.Record != nil && time.Since(s.saver.saveTime) < minSaveInterval:
			flushedCount, err = count, s.flushOutput(subscription, printer)
		default:
			flushedCount, err = count, s.commitOutput(subscription, printer)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// handleLoss stops a feed that runs unattended, whose consumer would see no notice.
func (s *subscribeCommand) handleLoss(subscription *client.Subscription, loss error) error {
	if !s.skipsGaps && (s.cursorPath != "" || s.execCommand != "") {
		return fmt.Errorf("%w: reconcile the consumer's state, and then run once with --skip-gaps", loss)
	}
	printNotice(s.command, "%v", loss)
	subscription.AcceptLoss()
	return nil
}

// flushOutput writes all printed records, and then records the position after them.
func (s *subscribeCommand) flushOutput(subscription *client.Subscription, printer recordPrinter) error {
	err := printer.Flush()
	if err == nil && s.cursorPath != "" {
		s.saver.addPosition(subscription.GetPosition())
	}
	return err
}

// commitOutput is flushOutput that also saves the cursor file.
func (s *subscribeCommand) commitOutput(subscription *client.Subscription, printer recordPrinter) error {
	if err := s.flushOutput(subscription, printer); err != nil || s.cursorPath == "" {
		return err
	}
	return s.saver.saveProgress()
}
