// Package textfile reads and durably writes the small text files that operators
// edit and exchange: settings, rosters, keys and tokens.
package textfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// The permissions of files and directories with and without secrets.
const (
	PublicMode           fs.FileMode = 0o644
	PrivateMode          fs.FileMode = 0o600
	PublicDirectoryMode  fs.FileMode = 0o755
	PrivateDirectoryMode fs.FileMode = 0o700
)

// MaxSize exceeds the size of a roster with evidence.MaxMemberCount members.
const MaxSize = 16 << 20

// Read returns the text at path as UTF-8 with no byte order mark. A UTF-16 byte order mark selects that encoding.
func Read(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(NewReader(file), MaxSize+1))
	if len(text) > MaxSize {
		return nil, fmt.Errorf("%s is larger than %d bytes", path, MaxSize)
	} else if errors.Is(err, ErrInvalidUTF16) {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return text, err
}

// Create writes and syncs a new file. It fails with fs.ErrExist if path exists.
func Create(path string, text []byte, mode fs.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	if err := writeAndClose(file, text); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return SyncParent(path)
}

// Replace atomically replaces the text of an existing file, so that a concurrent reader gets the
// old or the new text. The file keeps its owner and permissions, and a symbolic link keeps its target.
func Replace(path string, text []byte) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	return StoreWithPermissions(path, text, path)
}

// StoreWithPermissions atomically creates or replaces a file with the owner, mode and ACL of the file at referencePath, whatever the umask.
func StoreWithPermissions(path string, text []byte, referencePath string) error {
	original, err := os.Stat(referencePath)
	if err != nil {
		return err
	}
	return replaceFile(path, text, func(file *os.File) error {
		return errors.Join(copyOwner(file, original), CopyACL(file, referencePath), file.Chmod(original.Mode()))
	})
}

// Store atomically creates or replaces a private file, and creates its directory if necessary.
func Store(path string, data []byte) error {
	return StoreFrom(path, func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	})
}

// StoreFrom is Store for the data that write produces.
func StoreFrom(path string, write func(io.Writer) error) error {
	if err := CreateDirectory(filepath.Dir(path), PrivateDirectoryMode); err != nil {
		return err
	}
	return replaceFile(path, nil, func(file *os.File) error { return write(file) })
}

func replaceFile(path string, text []byte, prepareFile func(*os.File) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	err = errors.Join(prepareFile(file), writeAndClose(file, text))
	if err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return SyncParent(path)
}

// copyOwner gives file the owner of original. Only root can create a file for another user,
// and root is who replaces the files of a service account.
func copyOwner(file *os.File, original fs.FileInfo) error {
	owner, found := original.Sys().(*syscall.Stat_t)
	if !found || os.Geteuid() != 0 {
		return nil
	}
	return file.Chown(int(owner.Uid), int(owner.Gid))
}

func writeAndClose(file *os.File, text []byte) error {
	_, err := file.Write(text)
	return errors.Join(err, file.Sync(), file.Close())
}

// CreateDirectory is MkdirAll of disk.OS, and syncs the parent of each directory that it creates.
func CreateDirectory(path string, mode fs.FileMode) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || path == filepath.Dir(path) {
		return disk.OS.MkdirAll(path, mode)
	}
	if err := CreateDirectory(filepath.Dir(path), mode); err != nil {
		return err
	}
	if err := disk.OS.MkdirAll(path, mode); err != nil {
		return err
	}
	return SyncParent(path)
}

// SyncParent makes the name of a new or renamed file survive a power loss. It succeeds
// without that if the directory is write-only, or its file system cannot sync a directory.
func SyncParent(path string) error {
	directory, err := os.Open(filepath.Dir(path))
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}
