package superblock

import (
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// timestampTolerance is two ticks of the kernel's coarsest clock for file times.
const timestampTolerance = 20 * time.Millisecond

// LogPrefix starts the names of the files that each commit writes, and that no node renames or links.
const LogPrefix = "log-"

// fileTimes has Unix nanoseconds, and 0 for a time that is unknown.
type fileTimes struct{ birth, modification, change int64 }

// directoryTimes has the file times that can show a restore. files and siblings have the latest of each kind.
type directoryTimes struct {
	own, parent, record fileTimes
	// link is that of linkName, and logs has the latest times of the write-ahead logs.
	link, logs fileTimes
	// files covers the regular files of the directory and of its later epochs, and siblings those of its parent.
	files, siblings fileTimes
}

// HasRestoreTimestamps reports whether the file times of directory show a restore that its record cannot show.
// Call it before any write to directory. It ignores new change times of all files, which chown -R sets on an intact directory too.
func HasRestoreTimestamps(directory string) bool {
	directory, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return false
	}
	return directoryTimes{
		own: readFileTimes(directory), parent: readFileTimes(directory + "/.."), record: readFileTimes(filepath.Join(directory, FileName)),
		link: readFileTimes(filepath.Join(directory, linkName)), logs: readLatestTimes(directory, LogPrefix, 1),
		files: readLatestTimes(directory, "", 1), siblings: readLatestTimes(directory+"/..", "", 0),
	}.isRestored()
}

func (t directoryTimes) isRestored() bool {
	// A rename changes the directory and none of its files. It modifies the parent at that instant, and creates no file there.
	isMoved := isLater(t.own.change, max(t.own.modification, t.files.change)) &&
		!isLater(t.own.change, t.parent.modification) && !isLater(t.parent.modification, t.own.change) &&
		isLater(t.parent.modification, t.siblings.birth)
	// A node writes the record once, before it renames it into the directory.
	isOverwritten := isLater(t.record.modification, max(t.own.modification, t.record.birth))
	// A copy has kept its modification times. After a backward step of the clock, the change times precede a birth too.
	isCopied := isLater(min(max(t.files.birth, t.link.birth), t.files.change), t.files.modification)
	// rsync --inplace has written a log and reset its modification time, and has skipped the record, which chown -R would not.
	lastWrite := max(t.files.modification, t.own.modification)
	isLogOverwritten := isLater(t.logs.change, t.files.modification) && t.record.change > 0 && !isLater(t.record.change, lastWrite)
	return isMoved || isOverwritten || isCopied || isLogOverwritten
}

// isLater takes Unix nanoseconds.
func isLater(first, second int64) bool { return time.Duration(first-second) > timestampTolerance }

// readLatestTimes covers the regular files with a name prefix in directory, and in depth levels of subdirectories.
func readLatestTimes(directory, prefix string, depth int) (latest fileTimes) {
	entries, _ := os.ReadDir(directory) // The store reports an unreadable directory.
	for _, entry := range entries {
		var times fileTimes
		if path := filepath.Join(directory, entry.Name()); entry.IsDir() && depth > 0 {
			times = readLatestTimes(path, prefix, depth-1)
		} else if entry.Type().IsRegular() && strings.HasPrefix(entry.Name(), prefix) {
			times = readFileTimes(path)
		}
		latest = fileTimes{max(latest.birth, times.birth), max(latest.modification, times.modification), max(latest.change, times.change)}
	}
	return latest
}

// readFileTimes does not follow a symbolic link.
func readFileTimes(path string) fileTimes {
	var status unix.Stat_t
	if unix.Lstat(path, &status) != nil {
		return fileTimes{}
	}
	return fileTimes{birth: readBirthTime(path), modification: status.Mtim.Nano(), change: status.Ctim.Nano()}
}
