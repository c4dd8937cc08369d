package superblock

import (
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
			directory := newRejoinedDirectory(t, 1).path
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
	d := &testDirectory{t: t, path: filepath.Join(t.TempDir(), "data"), stores: []StoreVersion{{}}}
	requireNoError(t, os.Mkdir(d.path+".aside", 0o700))
	passTimestampTolerance()
	requireNoError(t, os.Rename(d.path+".aside", d.path))
	if MarkIfRestored(d.path, false) || !MarkIfRestored(d.path, true) {
		t.Fatal("MarkIfRestored differs from hasStore for a moved directory")
	}
	requireNoError(t, os.WriteFile(filepath.Join(d.path, "log"), nil, 0o600))
	d.restartNode(wire.VoterRestored)
	d.commitVote()
	d.restartNode(wire.VoterIntact)
}
