package main

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpointstore"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/report"
	"github.com/hillcrest-clearing/quorate/internal/timearg"
)

func isDirectory(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

// hasTombstone reports whether a node has superseded the file at path, in the bucket from which it was downloaded.
func hasTombstone(path string) bool {
	_, err := os.Stat(path + disk.SupersededSuffix)
	return err == nil
}

// isEmptyFile reports whether path has no bytes. That is how an operator gives up an archive file in a restore.
func isEmptyFile(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Size() == 0
}

// listEvidenceFiles replaces each directory in paths by the exports and checkpoint files below it.
func listEvidenceFiles(paths []string) (files []string, err error) {
	for _, root := range paths {
		if info, err := os.Stat(root); err != nil {
			return nil, err
		} else if !info.IsDir() {
			files = append(files, root)
			continue
		}
		root += string(filepath.Separator) // WalkDir then follows a symbolic link at root.
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || path == root {
				return err
			}
			name := entry.Name()
			if isIgnored := strings.HasPrefix(name, ".") || name == "superseded" || name == "lost+found"; isIgnored && entry.IsDir() {
				return fs.SkipDir
			} else if extension := filepath.Ext(name); !isIgnored && !entry.IsDir() &&
				(extension == ".export" || extension == checkpointstore.FileExtension) && !hasTombstone(path) && !isEmptyFile(path) {
				files = append(files, path)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return files, nil
}

func verifyPeriod(
	command *cobra.Command, flags *verifyFlags, rosterFile *evidence.RosterFile, paths []string, options report.Options,
) error {
	if !flags.requiresComplete || flags.period.from == "" || flags.period.to == "" {
		return newUsageError(errors.New("a period needs all of --require-complete, --from-time and --to-time"))
	} else if timearg.IsRelative(flags.period.from) || timearg.IsRelative(flags.period.to) {
		return newUsageError(errors.New("--from-time or --to-time is relative, but verify reads no clock: give a date such as 2027-01-06"))
	}
	from, to, err := flags.period.resolveTimesAt(time.Time{})
	if err != nil {
		return err
	}
	request := evidence.PeriodRequest{
		Period: evidence.Interval{Earliest: *from, Latest: *to},
		Open:   func(path string) (io.ReadCloser, error) { return os.Open(path) },
	}
	if request.Paths, err = listEvidenceFiles(paths); err != nil {
		return newUsageError(err)
	}
	return convertVerdict("", report.VerifyPeriod(command.OutOrStdout(), rosterFile, request, options))
}
