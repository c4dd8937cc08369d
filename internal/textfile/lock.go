package textfile

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// RunLocked calls edit, which reads the existing file at path and may Replace it, while no other call does so for that file.
func RunLocked(path string, edit func() error) error {
	for {
		// NFS locks only a file that is open for writing. Replace needs no such permission.
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			file, err = os.Open(path)
		}
		if err != nil {
			return err
		}
		if err := unix.Flock(int(file.Fd()), unix.LOCK_EX); err != nil {
			return errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
		}
		// The previous holder may have replaced the locked file.
		if IsOpenAt(file, path) {
			defer file.Close()
			return edit()
		}
		if err := file.Close(); err != nil {
			return err
		}
	}
}

// IsOpenAt reports whether path names file.
func IsOpenAt(file *os.File, path string) bool {
	opened, openedErr := file.Stat()
	named, namedErr := os.Stat(path)
	return openedErr == nil && namedErr == nil && os.SameFile(opened, named)
}
