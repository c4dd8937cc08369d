package periodfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// NamePrefix starts the name of each Directory.
const NamePrefix = "epoch-"

const fileSystemTablePath = "/etc/fstab"

// Create durably creates the directory and its missing ancestors, unless their file system may be unmounted.
// expectsSibling says that the parent has had a Directory before.
func (d *Directory) Create(expectsSibling bool) error {
	if _, err := d.fs.Stat(d.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(d.path)
	ancestor, names, err := d.listNearestAncestor()
	switch {
	case err != nil:
		return err
	case expectsSibling && (ancestor != parent || !slices.ContainsFunc(names, isDirectoryName)):
		return fmt.Errorf("%s has none of this node's earlier files: mount or restore it, or create the directory empty", parent)
	case len(names) > 0 || d.isMounted(ancestor):
	case d.isInFileSystemTable(ancestor):
		return fmt.Errorf("%s is an empty mount point of %s: mount it, or create the directory empty", ancestor, fileSystemTablePath)
	case ancestor != parent:
		return fmt.Errorf("%s is empty, as an unused mount point is: mount it, or create %s", ancestor, parent)
	}
	return d.createBelow(ancestor)
}

// createBelow creates the directories below ancestor atomically, since a crash must not leave an empty one.
func (d *Directory) createBelow(ancestor string) error {
	relativePath, err := filepath.Rel(ancestor, d.path)
	if err != nil {
		return err
	}
	name, rest, _ := strings.Cut(relativePath, string(filepath.Separator))
	temporaryPath := filepath.Join(ancestor, "."+name+temporaryName)
	if rest == "" {
		return disk.CreateDirectory(d.fs, d.path)
	} else if err := disk.CreateDirectory(d.fs, filepath.Join(temporaryPath, rest)); err != nil {
		return err
	} else if err := d.fs.Rename(temporaryPath, filepath.Join(ancestor, name)); err != nil {
		return err
	}
	return disk.SyncDirectory(d.fs, ancestor)
}

func isDirectoryName(name string) bool { return strings.HasPrefix(name, NamePrefix) }

// listNearestAncestor returns the innermost ancestor of the directory that exists, with its names.
func (d *Directory) listNearestAncestor() (path string, names []string, err error) {
	for path = filepath.Dir(d.path); ; path = filepath.Dir(path) {
		if names, err = d.fs.List(path); !errors.Is(err, fs.ErrNotExist) || path == filepath.Dir(path) {
			return path, names, err
		}
	}
}

// isMounted reports whether the directory at path is on another device than its parent.
func (d *Directory) isMounted(path string) bool {
	return disk.IsOnOtherDevice(d.fs, path, path+string(filepath.Separator)+"..")
}

// isInFileSystemTable reports whether path is the second field of a line of fstab(5).
func (d *Directory) isInFileSystemTable(path string) bool {
	input, err := d.fs.Open(fileSystemTablePath)
	if err != nil {
		return false
	}
	defer input.Close()
	table, _ := io.ReadAll(input) // An unreadable table names no mount point.
	path, _ = filepath.Abs(path)
	for line := range strings.Lines(string(table)) {
		fields := strings.Fields(line)
		if len(fields) > 1 && fields[0][0] != '#' && filepath.Clean(strings.ReplaceAll(fields[1], `\040`, " ")) == path {
			return true
		}
	}
	return false
}
