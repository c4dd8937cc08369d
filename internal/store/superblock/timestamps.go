package superblock

import (
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// timestampTolerance is two ticks of the kernel's coarsest clock for file times.
const timestampTolerance = 20 * time.Millisecond

// fileTimes has Unix nanoseconds, and 0 for a time that is unknown.
type fileTimes struct{ birth, modification, change int64 }

// directoryTimes has the file times that can show a restore. files and siblings have the latest of each kind.
type directoryTimes struct {
	own, parent, record fileTimes
	// files covers the regular files of the directory and of its later epochs, and siblings those of its parent.
	files, siblings fileTimes
}

// HasRestoreTimestamps reports whether the file times of directory show a restore that its record cannot show.
// Call it before any write to directory. It ignores a change time alone, which chown and chmod set on an intact directory too.
func HasRestoreTimestamps(directory string) bool {
	directory, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return false
	}
	return directoryTimes{
		own: readFileTimes(directory), parent: readFileTimes(directory + "/.."), record: readFileTimes(filepath.Join(directory, FileName)),
		files: readLatestTimes(directory, 1), siblings: readLatestTimes(directory+"/..", 0),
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
	isCopied := isLater(min(t.files.birth, t.files.change), t.files.modification)
	return isMoved || isOverwritten || isCopied
}

// isLater takes Unix nanoseconds.
func isLater(first, second int64) bool { return time.Duration(first-second) > timestampTolerance }

// readLatestTimes covers the regular files of directory, and of depth levels of subdirectories.
func readLatestTimes(directory string, depth int) (latest fileTimes) {
	entries, _ := os.ReadDir(directory) // The store reports an unreadable directory.
	for _, entry := range entries {
		var times fileTimes
		if path := filepath.Join(directory, entry.Name()); entry.IsDir() && depth > 0 {
			times = readLatestTimes(path, depth-1)
		} else if entry.Type().IsRegular() {
			times = readFileTimes(path)
		}
		latest = fileTimes{max(latest.birth, times.birth), max(latest.modification, times.modification), max(latest.change, times.change)}
	}
	return latest
}

func readFileTimes(path string) fileTimes {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return fileTimes{}
	}
	return fileTimes{birth: readBirthTime(path), modification: status.Mtim.Nano(), change: status.Ctim.Nano()}
}

// readBirthTime returns Unix nanoseconds, or 0 if that time is unknown.
func readBirthTime(path string) int64 {
	file, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	_, birthTime, _ := readIdentity(int(file.Fd()))
	return birthTime
}
