package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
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
func InspectArchiveDirectory(path string, rosters *evidence.RosterFile) error {
	if err := cmp.Or(periodfile.CheckRoot(disk.OS, path, rosters), checkTreeAccess(path, unix.R_OK)); err != nil {
		return fmt.Errorf("archive directory %s: %w", path, err)
	}
	return nil
}

// checkWriteAccess requires that this user can write the directory at path and all below it, or can create it.
func checkWriteAccess(path string) error {
	_, err := os.ReadDir(path)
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
	return checkTreeAccess(path, unix.R_OK|unix.W_OK)
}

// checkTreeAccess requires that this user can write root and each directory below it, and has fileMode for each file.
func checkTreeAccess(root string, fileMode uint32) error {
	// The separator makes the walk follow a symbolic link at root.
	return filepath.WalkDir(root+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case !entry.IsDir():
			err = checkAccess(path, fileMode)
		case slices.Contains(ForeignDirectoryNames, entry.Name()):
			return fs.SkipDir
		default:
			err = checkAccess(path, unix.R_OK|unix.W_OK|unix.X_OK)
		}
		if errors.Is(err, fs.ErrNotExist) { // A running node deletes files.
			return nil
		}
		return err
	})
}

// ForeignDirectoryNames belong to the file system.
var ForeignDirectoryNames = []string{"lost+found", ".snapshot", ".snapshots", ".zfs"}

func checkAccess(path string, mode uint32) error {
	if err := unix.Access(path, mode); err != nil {
		return fmt.Errorf("user %d cannot write %s: %w", os.Getuid(), path, err)
	}
	return nil
}
