package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// Inspection is what Inspect finds in a data directory that Open would accept.
type Inspection struct {
	// IsLocked is true if a process has the directory open.
	IsLocked bool
	// MissingFiles are missing or truncated. Open would rebuild them, or have their links fetched from peers.
	MissingFiles []string
}

var errInspectionWrite = errors.New("an inspection does not write")

// inspectionFS refuses the one change that readManifest can make, the quarantine of files without a manifest.
type inspectionFS struct{ disk.FS }

func (inspectionFS) MkdirAll(string, os.FileMode) error { return errInspectionWrite }

func newInspectionEnvironment(options Options) *environment {
	return &environment{
		roster: options.Roster, self: options.Self, tuning: computeTuning(options.Roster.GetMemberCount()),
		directory: directory{fs: inspectionFS{cmp.Or(options.FS, disk.OS)}, path: options.Directory}, logger: slog.New(slog.DiscardHandler),
	}
}

// CheckCompatibility returns the ErrIncompatible with which Open would refuse options, or nil. It changes nothing.
func CheckCompatibility(options Options) error {
	if _, err := newInspectionEnvironment(options).readManifest(); errors.Is(err, ErrIncompatible) {
		return fmt.Errorf("recover data directory %s: %w", options.Directory, err)
	}
	return nil
}

// Inspect returns the error that would keep this user from opening and writing the data directory
// at path, other than its lock. It changes nothing, and another process may have the directory open.
func Inspect(path string, roster *evidence.Roster, self int) (inspection Inspection, err error) {
	e := newInspectionEnvironment(Options{Directory: path, Roster: roster, Self: self})
	inspection.IsLocked = disk.IsLocked(e.directory.getPath(lockFileName))
	loaded, err := e.readManifest()
	if errors.Is(err, errInspectionWrite) {
		inspection.MissingFiles, err = []string{formatFileName(manifestPrefix, 0), formatFileName(manifestPrefix, 1)}, nil
	} else if err == nil {
		inspection.MissingFiles = e.findMissingFiles(
			loaded.listExtents(e.tuning.segmentSize, loaded.archiveSize),
			loaded.locateRow(loaded.linkCount),
		)
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = checkWriteAccess(path)
	}
	if err != nil {
		return inspection, fmt.Errorf("data directory %s: %w", path, err)
	}
	return inspection, nil
}

// InspectArchiveDirectory returns the error that would keep this user from writing to a Retention.Directory at path.
func InspectArchiveDirectory(path string) error {
	if err := checkWriteAccess(path); err != nil {
		return fmt.Errorf("archive directory %s: %w", path, err)
	}
	return nil
}

// checkWriteAccess requires that this user can write the directory at path and its files, or can create it.
func checkWriteAccess(path string) error {
	entries, err := os.ReadDir(path)
	if parent := filepath.Dir(path); errors.Is(err, fs.ErrNotExist) && parent != path {
		if _, linkError := os.Lstat(path); linkError == nil {
			return fmt.Errorf("%s is a symbolic link to nothing", path)
		}
		if _, parentError := os.Stat(parent); parentError != nil {
			return checkWriteAccess(parent)
		}
		return checkAccess(parent, unix.W_OK|unix.X_OK)
	} else if err != nil {
		return err
	}
	for _, entry := range entries {
		if !entry.Type().IsRegular() {
			continue
		}
		// A running node deletes files.
		if err := checkAccess(filepath.Join(path, entry.Name()), unix.R_OK|unix.W_OK); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return checkAccess(path, unix.W_OK|unix.X_OK)
}

func checkAccess(path string, mode uint32) error {
	if err := unix.Access(path, mode); err != nil {
		return fmt.Errorf("user %d cannot write %s: %w", os.Getuid(), path, err)
	}
	return nil
}
