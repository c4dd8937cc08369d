package origin

import (
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// timestampTolerance is two ticks of the kernel's coarsest clock for file times.
const timestampTolerance = 20 * time.Millisecond

// HasRestoreTimestamps reports whether the file times of directory show a restore that its record cannot show.
// Call it before any write to directory. It ignores a change time alone, which chown and chmod set on an intact directory too.
func HasRestoreTimestamps(directory string) bool {
	directory, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return false
	}
	var own, parent, record unix.Stat_t
	if unix.Stat(directory, &own) != nil || unix.Stat(directory+"/..", &parent) != nil {
		return false
	}
	// A rename sets the change time of the directory and the modification time of its parent.
	isMoved := isLater(own.Ctim.Nano(), own.Mtim.Nano()) && !isLater(own.Ctim.Nano(), parent.Mtim.Nano())
	// A node writes the record before it renames it into the directory.
	isOverwritten := unix.Stat(filepath.Join(directory, FileName), &record) == nil && isLater(record.Mtim.Nano(), own.Mtim.Nano())
	return isMoved || isOverwritten || hasFileBornAfterLastWrite(directory)
}

// isLater takes Unix nanoseconds.
func isLater(first, second int64) bool { return time.Duration(first-second) > timestampTolerance }

// hasFileBornAfterLastWrite finds a copy that has kept its modification times, and that no node has written since.
// It covers the files of directory and of its subdirectories, which hold the later epochs.
func hasFileBornAfterLastWrite(directory string) bool {
	var lastBirth, lastWrite int64
	var visitFiles func(directory string, depth int)
	visitFiles = func(directory string, depth int) {
		entries, _ := os.ReadDir(directory) // The store reports an unreadable directory.
		for _, entry := range entries {
			if path := filepath.Join(directory, entry.Name()); entry.IsDir() && depth > 0 {
				visitFiles(path, depth-1)
			} else if info, err := entry.Info(); err == nil && info.Mode().IsRegular() {
				lastBirth, lastWrite = max(lastBirth, readBirthTime(path)), max(lastWrite, info.ModTime().UnixNano())
			}
		}
	}
	visitFiles(directory, 1)
	return isLater(lastBirth, lastWrite)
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
