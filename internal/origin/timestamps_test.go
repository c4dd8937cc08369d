package origin

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestChangeOfModeAndOfTheParentIsNoRestore(t *testing.T) {
	for _, test := range []struct {
		name                   string
		isRecursive, isDelayed bool
		createSibling          func(path string) error
	}{
		{"recursive, then a directory", true, false, func(path string) error { return os.Mkdir(path, 0o700) }},
		{"a directory later", false, true, func(path string) error { return os.Mkdir(path, 0o700) }},
		{"then a pid file", false, false, func(path string) error { return os.WriteFile(path, nil, 0o600) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			directory := t.TempDir()
			requireNoError(t, ReadRecord(nil, directory, true).StoreState(true))
			if !test.isRecursive && !test.isDelayed && readBirthTime(directory) == 0 {
				t.Skip("the file system has no birth times")
			}
			passTimestampTolerance()
			requireNoError(t, os.Chmod(directory, 0o700))
			if test.isRecursive {
				requireNoError(t, os.Chmod(filepath.Join(directory, FileName), 0o600))
			}
			if test.isDelayed {
				passTimestampTolerance()
			}
			requireNoError(t, test.createSibling(directory+".sibling"))
			if HasRestoreTimestamps(directory) {
				t.Error("an intact directory counts as restored")
			}
		})
	}
}

// The node has created its files at before, and has written them and changed the directory at after.
func TestBackwardStepOfTheClockIsNoRestore(t *testing.T) {
	before, after := int64(2*time.Hour), int64(time.Hour)
	written, unwritten := fileTimes{before, after, after}, fileTimes{before, before, before}
	for _, times := range []directoryTimes{{own: written, files: written}, {own: written, record: unwritten, files: unwritten}} {
		if times.isRestored() {
			t.Errorf("an intact directory with the times %+v counts as restored", times)
		}
	}
}

func TestDetectedRestoreOutlastsAnInterruptedStartUntilTheRejoin(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data")
	requireNoError(t, os.Mkdir(directory+".aside", 0o700))
	passTimestampTolerance()
	requireNoError(t, os.Rename(directory+".aside", directory))
	for startIndex := range 2 {
		if !DetectRestore(directory) {
			t.Fatalf("start %d does not detect the restore", startIndex)
		}
		requireNoError(t, os.WriteFile(filepath.Join(directory, "log"), nil, 0o600))
	}
	record := ReadRecord(nil, directory, false)
	record.MarkRestored()
	requireNoError(t, errors.Join(record.StoreState(false), record.StoreState(true)))
	if requireState(t, directory, wire.VoterIntact); DetectRestore(directory) {
		t.Error("the directory still counts as restored after its rejoin")
	}
}
