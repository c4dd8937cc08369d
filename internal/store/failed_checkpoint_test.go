package store

import (
	"errors"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/faultnode"
)

// archiveFaultFS injects faults only into the archive's segments.
type archiveFaultFS struct {
	disk.FS
	faults *faultnode.FS
}

func (f archiveFaultFS) OpenReadWrite(path string) (disk.File, error) {
	if strings.HasPrefix(filepath.Base(path), "archive-") {
		return f.faults.OpenReadWrite(path)
	}
	return f.FS.OpenReadWrite(path)
}

// The failed sync loses its pages, so only the log has the last links until the next recovery.
func TestStoreServesItsRecordsAfterAFailedCheckpoint(t *testing.T) {
	t.Parallel()
	fs, options, load := faultnode.NewFS(), newTestOptions(nil), newWorkload(1)
	options.FS, options.Directory = archiveFaultFS{disk.OS, fs}, t.TempDir()
	store, err := Open(options)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, store.Close()) })
	load.commitRandom(t, store, 3)
	fs.FailNextSync()
	if err := store.writer.Load().writeCheckpoint(nil); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the checkpoint has error %v, expected EIO", err)
	}
	requireNoError(t, checkReads(t, store, load.model))
	requireNoError(t, checkReads(t, store, recoverModel(t, store, load.model)))
}
