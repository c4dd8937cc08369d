// Package datadir copies, measures and damages a node's data directory.
package datadir

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// Copy replaces destination with a copy of source. The copy is sparse, since most of a data directory can be preallocated zeros.
func Copy(destination, source string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	if output, err := exec.Command("cp", "--recursive", "--sparse=always", source, destination).CombinedOutput(); err != nil {
		_, statErr := os.Stat(source)
		return fmt.Errorf("copy %s to %s: %w: %s", source, destination, cmp.Or(statErr, err), output)
	}
	return nil
}

// Retire moves directory, if it exists, to a new path within parent. It frees no block: on a file system with
// online discard, deleting gigabytes stalls the syncs of all members, and not only those of the fault's targets.
func Retire(directory, parent string) error {
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return err
	}
	destination, err := os.MkdirTemp(parent, "")
	if err != nil {
		return err
	}
	if err := os.Rename(directory, filepath.Join(destination, filepath.Base(directory))); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// visitFiles skips the files that vanish during the walk, since the node may be running.
func visitFiles(directory string, visit func(relativePath string, info fs.FileInfo)) {
	_ = fs.WalkDir(os.DirFS(directory), ".", func(relativePath string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				visit(relativePath, info)
			}
		}
		return nil
	})
}

// MeasureSize returns the bytes that the files in directory occupy on disk.
func MeasureSize(directory string) int64 { return measureFiles(directory, "") }

// MeasurePendingSize is MeasureSize for the write-ahead logs and lock snapshots.
func MeasurePendingSize(directory string) int64 {
	return measureFiles(directory, "log-", "locks-", "offload-")
}

func measureFiles(directory string, prefixes ...string) (size int64) {
	const blockSize = 512
	visitFiles(directory, func(relativePath string, info fs.FileInfo) {
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(relativePath, prefix) }) {
			size += info.Sys().(*syscall.Stat_t).Blocks * blockSize
		}
	})
	return size
}

// FlipBits flips one random bit in each file whose relative path matches pattern, or in
// every file if pattern is empty. It ignores the zeros at the end of a preallocated file.
func FlipBits(directory, pattern string, random *rand.Rand) error {
	var paths []string
	visitFiles(directory, func(relativePath string, _ fs.FileInfo) {
		if isMatch, _ := path.Match(pattern, relativePath); isMatch || pattern == "" { // an invalid pattern matches nothing
			paths = append(paths, filepath.Join(directory, relativePath))
		}
	})
	if len(paths) == 0 {
		return fmt.Errorf("file is %q, which matches nothing in %s", pattern, directory)
	}
	for _, filePath := range paths {
		if err := flipBit(filePath, random); err != nil {
			return err
		}
	}
	return nil
}

// DamageFile deletes or truncates one random file of directory, or flips one of its bits.
func DamageFile(directory string, random *rand.Rand) (description string, err error) {
	var names []string
	visitFiles(directory, func(relativePath string, _ fs.FileInfo) { names = append(names, relativePath) })
	if len(names) == 0 {
		return "none", nil
	}
	name := names[random.IntN(len(names))]
	switch filePath := filepath.Join(directory, name); random.IntN(3) {
	case 0:
		return "deleted " + name, os.Remove(filePath)
	case 1:
		return "flipped a bit of " + name, flipBit(filePath, random)
	default:
		data, err := os.ReadFile(filePath)
		size := random.IntN(len(bytes.TrimRight(data, "\x00")) + 1)
		return fmt.Sprintf("truncated %s to %d bytes", name, size), errors.Join(err, os.Truncate(filePath, int64(size)))
	}
}

func flipBit(filePath string, random *rand.Rand) error {
	data, err := os.ReadFile(filePath)
	if data = bytes.TrimRight(data, "\x00"); err != nil || len(data) == 0 {
		return err
	}
	file, err := os.OpenFile(filePath, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	offset := random.IntN(len(data))
	_, err = file.WriteAt([]byte{data[offset] ^ 1<<random.IntN(8)}, int64(offset))
	return err
}
