package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// The first release locked its data directory with vfs.Default.
func TestLockExcludesThisReleaseAndTheFirst(t *testing.T) {
	path, locks := filepath.Join(t.TempDir(), "LOCK"), []func(string) (io.Closer, error){OS.Lock, vfs.Default.Lock}
	for _, pair := range [][2]int{{0, 0}, {0, 1}, {1, 0}} {
		held, err := locks[pair[0]](path)
		requireNoError(t, err)
		_, err = locks[pair[1]](path)
		if _, isOpenError := errors.AsType[*fs.PathError](err); err == nil || isOpenError {
			t.Errorf("locks %v: second error is %v, expected a conflict", pair, err)
		}
		if pair[0] == 0 && !IsLocked(path) {
			t.Errorf("locks %v: IsLocked is false, expected true", pair)
		}
		if requireNoError(t, held.Close()); IsLocked(path) {
			t.Errorf("locks %v: IsLocked is true after Close, expected false", pair)
		}
	}
}

func TestCreateLeavesAHardLinkUnchanged(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "a", "b")
	requireNoError(t, CreateDirectory(OS, directory))
	path, linkPath := filepath.Join(directory, "file"), filepath.Join(directory, "backup")
	requireNoError(t, errors.Join(os.WriteFile(path, []byte("old"), 0o600), os.Link(path, linkPath)))
	file, err := OS.Create(path)
	requireNoError(t, err)
	_, err = file.WriteAt([]byte("n"), 0)
	requireNoError(t, errors.Join(err, file.StartWriteback(1<<20), file.SyncData(), file.Close()))
	for path, expected := range map[string]string{path: "n", linkPath: "old"} {
		if data, err := os.ReadFile(path); err != nil || string(data) != expected {
			t.Errorf("%s has %q and the error %v, expected %q", path, data, err, expected)
		}
	}
	if available, total, err := OS.GetUsage(directory); err != nil || total == 0 || available > total {
		t.Errorf("usage is %d of %d bytes with the error %v", available, total, err)
	}
}
