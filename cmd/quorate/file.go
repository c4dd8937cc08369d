package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// openInput opens path, or standard input if path is "-".
func openInput(path string) (*os.File, error) {
	if path == "-" {
		return os.Stdin, nil
	}
	return os.Open(path)
}

// replaceFile calls write with a temporary file, and renames that to path only on success. It syncs the file and its directory.
// The new file has the permissions of the one that it replaces.
func replaceFile(path string, write func(*os.File) error) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	mode := fs.FileMode(0o666)
	existing, err := os.Stat(path)
	if err == nil && !existing.Mode().IsRegular() {
		return fmt.Errorf("%s exists and is not a regular file", path)
	} else if err == nil {
		mode = textfile.PrivateMode
	}
	temporaryPath := filepath.Join(filepath.Dir(path), ".quorate-"+rand.Text()+".partial")
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if failure, isPathError := errors.AsType[*fs.PathError](err); isPathError {
		return fmt.Errorf("create %s: %w", path, failure.Err)
	}
	if err = write(file); err == nil && existing != nil {
		err = copyPermissions(file, path, existing)
	}
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		os.Remove(temporaryPath)
		return err
	}
	return textfile.SyncParent(path)
}

// copyPermissions gives file the mode and the ACL of original, the file at path, and its owner and group as far as this user may.
// With another group, only the owner and all others keep their access.
func copyPermissions(file *os.File, path string, original fs.FileInfo) error {
	mode := original.Mode().Perm()
	if owner, isKnown := original.Sys().(*syscall.Stat_t); isKnown &&
		file.Chown(int(owner.Uid), int(owner.Gid)) != nil && file.Chown(-1, int(owner.Gid)) != nil {
		mode &^= 0o070
	} else if err := textfile.CopyACL(file, path); err != nil {
		return err
	}
	// A file system without modes, such as FAT, refuses a change, and gives both files the same one.
	if current, err := file.Stat(); err != nil || current.Mode().Perm() == original.Mode().Perm() {
		return err
	}
	return file.Chmod(mode)
}

// syncOutput syncs output if it is redirected to a regular file.
func syncOutput(output io.Writer) error {
	if file, isFile := output.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return file.Sync()
		}
	}
	return nil
}
