package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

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
func replaceFile(path string, write func(*os.File) error) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	if existing, err := os.Stat(path); err == nil && !existing.Mode().IsRegular() {
		return fmt.Errorf("%s exists and is not a regular file", path)
	}
	temporaryPath := filepath.Join(filepath.Dir(path), ".quorate-"+rand.Text()+".partial")
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if failure, isPathError := errors.AsType[*fs.PathError](err); isPathError {
		return fmt.Errorf("create %s: %w", path, failure.Err)
	}
	if err = write(file); err == nil {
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

// syncOutput syncs output if it is redirected to a regular file.
func syncOutput(output io.Writer) error {
	if file, isFile := output.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return file.Sync()
		}
	}
	return nil
}
