package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/report"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
	"github.com/hillcrest-clearing/quorate/internal/timearg"
)

type verifyFlags struct {
	rosterPath, cutoff       string
	timestampRootsPath       string
	isJSON, isCSV, listsRows bool
	comparesProofs           bool
	requiresComplete         bool
	period                   timeRangeFlags
}

func newVerifyCommand() *cobra.Command {
	var flags verifyFlags
	command := &cobra.Command{
		Use:   "verify --roster FILE PATH...",
		Short: "Check a proof, an export or a synchronization log offline",
		Long: `Check a file of evidence against the roster, and report what it proves. The file is the proof of
one bulletin, an export, a synchronization log or a proof of equivocation; "-" is standard input.
Proofs, exports and logs lead from the first roster to their own, so the roster of any epoch serves.
The command uses no network and no clock.

With --require-complete, --from-time and --to-time, each PATH is an export or a directory, such as
a node's archive_dir. Together they must prove that they omit no bulletin of that period.

With --timestamp-ca, each file also needs an RFC 3161 token, which "quorate renew" adds.

Exit codes: 0 valid, 1 invalid, 2 usage error, unreadable input, unknown format version or a roster of another branch.
The rows of --list and --csv are printed while the file is read: rely on them only after exit code 0.`,
		Example: `  quorate verify --roster roster.json proof.json
  quorate verify --roster roster.json --cutoff 2027-01-06T16:00:00+01:00 day.export
  quorate verify --roster roster.json --csv day.export > day.csv
  quorate verify --roster roster.json --require-complete --from-time 2027-01-06 --to-time 2027-01-06 /mnt/archive`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runVerify(command, &flags, arguments)
		},
	}
	command.Flags().StringVar(&flags.rosterPath, "roster", "", "the signed roster `FILE`")
	command.Flags().StringVar(&flags.cutoff, "cutoff", "",
		"compare each bulletin with this `TIME`: RFC 3339 with an offset, or a date (00:00 UTC)")
	command.Flags().BoolVar(&flags.requiresComplete, "require-complete", false,
		"exit 1 unless the export's checkpoints prove that it omits no bulletin of the period that they state")
	command.Flags().BoolVar(&flags.listsRows, "list", false,
		"also print each bulletin of an export, reading of a log, or witness of a proof")
	command.Flags().BoolVar(&flags.isJSON, "json", false, "print one JSON object a line; the last line is the summary")
	command.Flags().BoolVar(&flags.isCSV, "csv", false, "print a table for a spreadsheet, in place of the summary")
	command.Flags().StringVar(&flags.period.from, "from-time", "", "with --require-complete: the first `TIME` of the required period")
	command.Flags().StringVar(&flags.period.to, "to-time", "", "with --require-complete: its last `TIME`; a date is the whole day in UTC")
	command.Flags().BoolVar(&flags.comparesProofs, "compare", false,
		"verify two proofs, and print whether the first bulletin is before, after or overlapping the second")
	command.Flags().StringVar(&flags.timestampRootsPath, "timestamp-ca", "",
		"exit 1 unless each file has a timestamp token under a root certificate in this PEM `FILE`")
	for _, name := range []string{"cutoff", "require-complete", "list", "csv", "from-time", "to-time", "timestamp-ca"} {
		command.MarkFlagsMutuallyExclusive("compare", name)
	}
	command.MarkFlagsMutuallyExclusive("json", "csv")
	requireFlags(command, "roster")
	return command
}

func (f *verifyFlags) buildOptions(hasCutoff bool) (report.Options, error) {
	options := report.Options{ListsRows: f.listsRows, RequiresComplete: f.requiresComplete}
	if f.isJSON {
		options.Format = report.FormatJSON
	} else if f.isCSV {
		options.Format = report.FormatCSV
	}
	if !hasCutoff {
		return options, nil
	}
	if timearg.IsRelative(f.cutoff) {
		return options, fmt.Errorf("--cutoff %q is relative, but verify reads no clock: give a time such as 2027-01-06T16:00:00Z", f.cutoff)
	}
	cutoff, err := timearg.Parse(f.cutoff, time.Time{})
	if err != nil {
		return options, fmt.Errorf("--cutoff: %w", err)
	}
	options.Cutoff = &cutoff
	return options, nil
}

func readAuditorRoster(path string) (*evidence.RosterFile, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	file, err := evidence.ParseRosterFileStrictly(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %s", path, report.FormatError(err))
	}
	return file, nil
}

func runVerify(command *cobra.Command, flags *verifyFlags, paths []string) error {
	options, err := flags.buildOptions(command.Flags().Changed("cutoff"))
	if err != nil {
		return newUsageError(err)
	}
	options.WarningOutput = command.ErrOrStderr()
	if options.TimestampRoots, err = readTimestampRoots(flags.timestampRootsPath); err != nil {
		return newUsageError(err)
	}
	rosterFile, err := readAuditorRoster(flags.rosterPath)
	if err != nil {
		return newUsageError(err)
	}
	if err := rosterFile.Verify(); err != nil {
		return fmt.Errorf("INVALID: %s: %w", flags.rosterPath, err)
	}
	subject := strings.Join(paths, ", ")
	switch {
	case flags.comparesProofs:
		err = compareProofs(command, rosterFile, paths, options)
	case command.Flags().Changed("from-time") || command.Flags().Changed("to-time"):
		if len(paths) > 1 {
			subject = fmt.Sprintf("%d paths", len(paths))
		}
		err = verifyPeriod(command, flags, rosterFile, paths, options)
	case len(paths) > 1 || isDirectory(paths[0]):
		err = newUsageError(errors.New("a directory or several files need --require-complete, --from-time and --to-time"))
	default:
		err = verifyFile(command, rosterFile, paths[0], options)
	}
	if err == nil && flags.isCSV {
		fmt.Fprintf(command.ErrOrStderr(), "VALID: %s, under roster %s\n", subject, rosterFile.Roster.GetDigest())
	}
	return err
}

func compareProofs(command *cobra.Command, rosterFile *evidence.RosterFile, paths []string, options report.Options) error {
	var inputs [2]report.NamedInput
	if len(paths) != len(inputs) {
		return newUsageError(fmt.Errorf("--compare needs 2 proofs, and the number of paths is %d", len(paths)))
	}
	for index, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return newUsageError(err)
		}
		defer file.Close()
		inputs[index] = report.NamedInput{Reader: file, Path: path}
	}
	return convertVerdict("", report.CompareProofs(command.OutOrStdout(), rosterFile, inputs, options))
}

func verifyFile(command *cobra.Command, rosterFile *evidence.RosterFile, path string, options report.Options) (err error) {
	if info, err := os.Stat(path); options.TimestampRoots != nil && (path == "-" || err == nil && !info.Mode().IsRegular()) {
		return newUsageError(fmt.Errorf("--timestamp-ca needs a regular file with its tokens beside it, and the path is %s", path))
	}
	input := io.NopCloser(command.InOrStdin())
	if path != "-" {
		if input, err = os.Open(path); err != nil {
			return newUsageError(err)
		}
		options.Paths = []string{path}
	}
	defer input.Close()
	return convertVerdict(path+": ", report.Verify(command.OutOrStdout(), rosterFile, input, options))
}

// convertVerdict gives an error of package report its exit code, and starts its text with prefix.
func convertVerdict(prefix string, err error) error {
	switch {
	case errors.Is(err, evidence.ErrUnreadable), errors.Is(err, evidence.ErrUnknownFormatVersion), errors.Is(err, evidence.ErrOtherBranch),
		errors.Is(err, report.ErrOutput), errors.Is(err, report.ErrNoBulletins):
		return newUsageError(errors.New(prefix + report.FormatError(err)))
	case err != nil:
		return fmt.Errorf("INVALID: %s%s", prefix, report.FormatError(err))
	}
	return nil
}
