package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
)

// lockedDirectories has the absolute path of the directory of each lock that this process holds, by the lock's file.
var lockedDirectories sync.Map

// formatDirectoryPrefix returns what the absolute paths below the directory at path start with.
func formatDirectoryPrefix(path string) string {
	absolute, _ := filepath.Abs(path) // It fails only without a working directory, in which no relative path exists.
	return strings.TrimSuffix(absolute, string(filepath.Separator)) + string(filepath.Separator)
}

// checkLockedDirectories refuses to create path if that would create a locked directory again, or one of its
// ancestors. The operator could then not move the original back, and a restart would take the new one for it.
func checkLockedDirectories(path string) error {
	if !isMissing(path) {
		return nil
	}
	prefix := formatDirectoryPrefix(path)
	for _, value := range lockedDirectories.Range {
		if locked := value.(string); (strings.HasPrefix(prefix, locked) || strings.HasPrefix(locked, prefix)) && isMissing(locked) {
			return fmt.Errorf("create %s: the data directory %s was moved or removed while the node ran: %w", path, locked, fs.ErrNotExist)
		}
	}
	return nil
}

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}
