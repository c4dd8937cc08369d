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

const fileSystemTablePath, mountTablePath = "/etc/fstab", "/proc/self/mountinfo"

// mountUnitDirectory has the operator's units. Those of packages, such as tmp.mount, are often disabled.
const mountUnitDirectory = "/etc/systemd/system"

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
		return fmt.Errorf("%s is a mount point of %s or %s that is not mounted: mount it, or create the directory empty",
			mountPoint, fileSystemTablePath, mountUnitDirectory)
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
	return disk.IsOnOtherDevice(d.fs, path, path+string(filepath.Separator)+"..") || d.hasBindMount(resolvePath(path))
}

// findUnusedMountPoint returns the innermost of path and its ancestors that listMountPoints has and that is not mounted,
// or "" if there is none below the file system that has path.
func (d *Directory) findUnusedMountPoint(path string) string {
	listed := d.listMountPoints()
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

// listMountPoints returns the mount points of fstab(5) and of systemd.mount(5).
func (d *Directory) listMountPoints() (paths []string) {
	for _, fields := range d.readTable(fileSystemTablePath) {
		if len(fields) > 1 && fields[0][0] != '#' {
			paths = append(paths, filepath.Clean(fields[1]))
		}
	}
	names, _ := d.fs.List(mountUnitDirectory) // An unreadable directory names no mount point.
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return filepath.Ext(name) != ".mount" }) {
		for _, fields := range d.readTable(filepath.Join(mountUnitDirectory, name)) {
			if key, value, _ := strings.Cut(strings.Join(fields, " "), "="); strings.TrimSpace(key) == "Where" {
				paths = append(paths, filepath.Clean(strings.TrimSpace(value)))
			}
		}
	}
	return paths
}

// hasBindMount reports whether a mount at path shows another directory than the one that it covers.
// A bind mount of path onto itself, which systemd makes for ReadWritePaths=, does not.
func (d *Directory) hasBindMount(path string) bool {
	const id, parentID, device, root, mountPoint = 0, 1, 2, 3, 4 // The field indexes of proc_pid_mountinfo(5).
	mounts := slices.DeleteFunc(d.readTable(mountTablePath), func(fields []string) bool { return len(fields) <= mountPoint })
	return slices.ContainsFunc(mounts, func(mount []string) bool {
		return mount[mountPoint] == path && slices.ContainsFunc(mounts, func(parent []string) bool {
			coveredPath := filepath.Join(parent[root], strings.TrimPrefix(path, parent[mountPoint]))
			return parent[id] == mount[parentID] && (parent[device] != mount[device] || coveredPath != mount[root])
		})
	})
}

// readTable returns the fields of each line of a table, with their escaped spaces decoded.
func (d *Directory) readTable(tablePath string) (rows [][]string) {
	input, err := d.fs.Open(tablePath)
	if err != nil {
		return nil
	}
	defer input.Close()
	table, _ := io.ReadAll(input) // An unreadable table names no mount point.
	for line := range strings.Lines(string(table)) {
		fields := strings.Fields(line)
		for index, field := range fields {
			fields[index] = strings.ReplaceAll(field, `\040`, " ")
		}
		rows = append(rows, fields)
	}
	return rows
}
