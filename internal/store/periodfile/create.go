package periodfile

import (
	"cmp"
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

// Both tables have the format of fstab(5).
const fileSystemTablePath, mountTablePath = "/etc/fstab", "/proc/self/mounts"

// Create durably creates the directory and its missing ancestors, unless their file system may be unmounted.
// expectsSibling says that the parent has had a Directory before.
func (d *Directory) Create(expectsSibling bool) error {
	if _, err := d.fs.Stat(d.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(d.path)
	ancestor, names, err := d.listNearestAncestor()
	if err != nil {
		return err
	}
	switch mountPoint := d.findUnusedMountPoint(ancestor); {
	case mountPoint != "":
		return fmt.Errorf("%s is a mount point of %s that is not mounted: mount it, or create the directory empty",
			mountPoint, fileSystemTablePath)
	case expectsSibling && (ancestor != parent || !slices.ContainsFunc(names, isDirectoryName)):
		return fmt.Errorf("%s has none of this node's earlier files: mount or restore it, or create the directory empty", parent)
	case len(names) > 0 || d.isMounted(ancestor):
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

// isMounted reports whether a file system is mounted at path. Only the kernel's table shows a bind mount of the same device.
func (d *Directory) isMounted(path string) bool {
	return disk.IsOnOtherDevice(d.fs, path, path+string(filepath.Separator)+"..") ||
		slices.Contains(d.listMountPoints(mountTablePath), resolvePath(path))
}

// findUnusedMountPoint returns the innermost of path and its ancestors that fstab lists and that is not mounted,
// or "" if there is none below the file system that has path.
func (d *Directory) findUnusedMountPoint(path string) string {
	listed := d.listMountPoints(fileSystemTablePath)
	// The listed paths are not resolved, since any of their file systems may hang.
	for _, path := range []string{resolvePath(path), filepath.Clean(path)} {
		for ; path != filepath.Dir(path) && !d.isMounted(path); path = filepath.Dir(path) {
			if slices.Contains(listed, path) {
				return path
			}
		}
	}
	return ""
}

// resolvePath returns path as an absolute one, without symbolic links if it exists.
func resolvePath(path string) string {
	path, _ = filepath.Abs(path) // It fails only without a working directory, in which no relative path exists.
	resolved, _ := filepath.EvalSymlinks(path)
	return cmp.Or(resolved, path)
}

// listMountPoints returns the second field of each line of a table.
func (d *Directory) listMountPoints(tablePath string) (paths []string) {
	input, err := d.fs.Open(tablePath)
	if err != nil {
		return nil
	}
	defer input.Close()
	table, _ := io.ReadAll(input) // An unreadable table names no mount point.
	for line := range strings.Lines(string(table)) {
		if fields := strings.Fields(line); len(fields) > 1 && fields[0][0] != '#' {
			paths = append(paths, filepath.Clean(strings.ReplaceAll(fields[1], `\040`, " ")))
		}
	}
	return paths
}
