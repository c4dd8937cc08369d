package origin

import (
	"os"
	"path/filepath"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// markerName is that of an empty file that holds the result of HasRestoreTimestamps until the directory is intact.
// The record cannot hold it: its state depends on the opened store, and its replacement changes the file times first.
const markerName = FileName + ".restored"

// DetectRestore is HasRestoreTimestamps with a result that outlasts a crash. Call it before any write to directory.
func DetectRestore(directory string) bool {
	path := filepath.Join(directory, markerName)
	if _, err := os.Stat(path); err == nil {
		return true
	} else if !HasRestoreTimestamps(directory) {
		return false
	}
	// A node starts on a full or read-only disk too, and then stores the record before its first commit.
	if os.WriteFile(path, nil, 0o600) == nil {
		_ = disk.SyncDirectory(disk.OS, directory)
	}
	return true
}
