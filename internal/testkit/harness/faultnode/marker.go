package faultnode

import (
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// A marker is an empty file that says that FS has returned an injected error. It outlasts a killed process.

func getMarkerPath(directory string, errno syscall.Errno) string {
	return filepath.Join(directory, "injected-"+unix.ErrnoName(errno))
}

// writeMarker ignores an error, since a missing marker can only fail the run.
func writeMarker(directory string, errno syscall.Errno) {
	_ = os.WriteFile(getMarkerPath(directory, errno), nil, 0o600)
}

// TakeMarker reports whether a node with markerDirectory has got errno injected since the previous call.
func TakeMarker(markerDirectory string, errno syscall.Errno) bool {
	return os.Remove(getMarkerPath(markerDirectory, errno)) == nil
}
