package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
	"github.com/hillcrest-clearing/quorate/internal/timestamping"
)

type exportCommand struct {
	connection
	command    *cobra.Command
	options    client.ExportOptions
	timeRange  timeRangeFlags
	authority  authorityFlags
	outputPath string
	isSyncLog  bool
	epoch      uint64
}

// exportResult is the output of --json.
type exportResult struct {
	Path string `json:"path"`
	Size int64  `json:"bytes"`
	// BulletinCount is nil for a synchronization log.
	BulletinCount *uint64 `json:"bulletin_count,omitzero"`
	client.Completeness
	ProvenThrough *evidence.Time        `json:"proven_through,omitzero"`
	Timestamp     *timestamping.Renewal `json:"timestamp,omitzero"`
}

func newExportCommand() *cobra.Command {
	e := &exportCommand{command: &cobra.Command{
		Use:   "export --output FILE",
		Short: "Write bulletins with their evidence to one file",
		Long: `Write bulletins with their evidence, or the log of past time rounds, to one file that
"quorate verify" checks offline. The file gets its name only once it is complete.
An export covers whatever any honest node had delivered before the request. A node that cannot
confirm this refuses.

An export has one range of sequences for each sender, without a gap but those of a restore.
So with --from-time or --to-time it can also hold neighbors of the matching bulletins.

The file has checkpoints, with which a quorum proves to an auditor that it omits nothing. For a
time range they are included if reaching them adds at most 1%, or with --prove-complete.

With --timestamp-url, the file gets an RFC 3161 token in FILE.timestamps, as from "quorate renew".

` + timeRangeHelp,
		Example: `  quorate export --config node-0/config.toml --output all.export
  quorate export --from-time 2027-01-06 --to-time 2027-01-06 --withhold-bodies --output day.export
  quorate export --sender node-0 --from-sequence 100 --to-sequence 200 --output part.export
  quorate export --sync-log --from-time -7d --output week.synclog`,
		Args: cobra.NoArgs,
	}}
	flags := e.command.Flags()
	flags.StringVarP(&e.outputPath, "output", "o", "", "`FILE` to write or replace; - is standard output")
	flags.StringSliceVar(&e.options.Senders, "sender", nil, "only bulletins of `MEMBER`; repeatable")
	flags.Uint64Var(&e.options.FromSequence, "from-sequence", 0, "first `SEQUENCE` of each sender")
	flags.Uint64Var(&e.options.ToSequence, "to-sequence", 0, "last `SEQUENCE` of each sender")
	e.timeRange.addFlags(e.command)
	flags.BoolVar(&e.options.WithholdBodies, "withhold-bodies", false, "replace each body with a salted hash")
	flags.BoolVar(&e.options.ProveComplete, "prove-complete", false, "widen the range to the enclosing checkpoints, or fail")
	flags.BoolVar(&e.isSyncLog, "sync-log", false, "write the synchronization log in place of bulletins")
	flags.Uint64Var(&e.epoch, "epoch", 0, "with --sync-log: the rounds of this `EPOCH`, and not those of the current one")
	for _, name := range []string{"sender", "from-sequence", "to-sequence", "withhold-bodies", "prove-complete"} {
		e.command.MarkFlagsMutuallyExclusive("sync-log", name)
	}
	e.authority.addFlags(e.command)
	e.addStaleFlag(e.command)
	for _, name := range []string{"from-sequence", "to-sequence", "allow-stale"} {
		e.command.MarkFlagsMutuallyExclusive("prove-complete", name)
	}
	requireFlags(e.command, "output")
	e.bindCommand(e.command, e.runExport)
	return e.command
}

func (e *exportCommand) runExport(node *client.Client, _ []string) (err error) {
	if e.epoch > 0 && !e.isSyncLog {
		return newUsageError(errors.New("--epoch is set without --sync-log: an export of bulletins covers all epochs"))
	}
	if e.options.ToSequence == 0 && e.command.Flags().Changed("to-sequence") {
		return newUsageError(errors.New("--to-sequence is 0, expected a sequence from 1: omit the flag to export through the last"))
	}
	var authority timestamping.Authority
	if e.authority != (authorityFlags{}) {
		if e.outputPath == "-" {
			return newUsageError(errors.New("--output is -, but a timestamp token is stored beside a file: name one"))
		} else if authority, err = e.authority.loadAuthority(); err != nil {
			return err
		}
	}
	if e.options.FromTime, e.options.ToTime, err = e.timeRange.resolveTimes(e.command, node); err != nil {
		return err
	}
	ctx, stop := newHangupContext(e.command)
	defer stop()
	output, result := e.command.OutOrStdout(), exportResult{Path: e.outputPath}
	if e.outputPath == "-" {
		if isTerminal(output) {
			return newUsageError(errors.New("--output is - and standard output is a terminal: an export is binary, so name a file"))
		}
		if err := e.downloadFile(ctx, node, newStoppableOutput(ctx, output), &result); err != nil {
			return err
		}
		return syncOutput(output)
	}
	err = replaceFile(e.outputPath, func(file *os.File) error {
		if err := e.downloadFile(ctx, node, file, &result); err != nil {
			return fmt.Errorf("%s was not written: %w", e.outputPath, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if authority.URL != "" {
		if result.Timestamp, err = authority.AddToken(ctx, timestamping.GetChainPath(e.outputPath), []string{e.outputPath}); err != nil {
			// Without %w, since the hints for a node's errors do not apply.
			return fmt.Errorf("%s was written without a timestamp token, which `quorate renew` adds: %s", e.outputPath, err.Error())
		}
		printRenewalWarnings(e.command, result.Timestamp)
	}
	return e.printResult(output, &result)
}

func (e *exportCommand) printResult(output io.Writer, result *exportResult) error {
	if e.isJSON {
		return printJSONLine(output, result)
	}
	content := "the synchronization log"
	if result.BulletinCount != nil {
		content = terminal.FormatCount(*result.BulletinCount, "bulletin")
	}
	_, err := fmt.Fprintf(output, "Wrote %s to %s (%s)\n", content, e.outputPath, formatByteCount(float64(result.Size)))
	if err == nil && result.Timestamp != nil {
		err = writeRenewal(output, result.Timestamp)
	}
	return err
}

func (e *exportCommand) downloadFile(ctx context.Context, node *client.Client, output io.Writer, result *exportResult) (err error) {
	export := &client.Export{}
	if e.isSyncLog {
		export.ReadCloser, err = node.OpenEpochSyncLog(ctx, e.epoch, e.options.FromTime, e.options.ToTime)
	} else if export, err = node.OpenExport(ctx, e.options); err == nil {
		result.BulletinCount, result.Completeness, result.ProvenThrough = &export.BulletinCount, export.Completeness, export.ProvenThrough
	}
	if err != nil {
		return err
	}
	defer export.Close()
	switch {
	case len(export.Lost) > 0:
		printNotice(e.command, "the export may be partial: %v", &client.LossError{Lost: export.Lost})
	case export.MayBePartial:
		printNotice(e.command, partialNotice)
	case e.options.FromSequence == 0 && e.options.ToSequence == 0 && !e.isSyncLog && export.ProvenThrough == nil:
		printNotice(e.command, "the file has no checkpoints, so only this node vouches that it is complete: --prove-complete adds them")
	}
	bar := newProgressBar(e.command, "Exporting", export.EstimatedSize, progressbar.OptionShowBytes(true))
	defer func() { _ = bar.Finish() }()
	const stepSize = 1 << 20
	for {
		size, err := io.CopyN(output, export, stepSize)
		if result.Size += size; errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("the transfer failed after %d bytes: %w", result.Size, err)
		}
		if export.EstimatedSize > 0 && result.Size >= bar.GetMax64() {
			bar.ChangeMax64(result.Size + result.Size/10)
		}
		_ = bar.Add64(size)
	}
}
