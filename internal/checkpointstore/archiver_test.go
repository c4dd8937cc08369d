package checkpointstore

import (
	"errors"
	"io/fs"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
)

// failingBucket cannot open failingPath.
type failingBucket struct {
	disk.FS
	failingPath string
}

func (b failingBucket) Open(path string) (disk.File, error) {
	if path == b.failingPath {
		return nil, &fs.PathError{Op: "read", Path: path, Err: syscall.EIO}
	}
	return b.FS.Open(path)
}

func (b failingBucket) SupersedeFile(path string) error {
	tombstone, err := b.Create(path + disk.SupersededSuffix)
	if err != nil {
		return err
	}
	return tombstone.Close()
}

func (failingBucket) ListEmptySuperseded(string) ([]string, error) { return nil, errors.ErrUnsupported }

func TestUnreadableCheckpointIsReplacedOnlyAfterItsTombstone(t *testing.T) {
	t.Parallel()
	bucket := failingBucket{FS: disktest.Adapt(vfs.NewMem()), failingPath: "/hour" + FileExtension}
	archiver := &Archiver{FS: bucket}
	if path, err := archiver.selectPath(nil, "/hour"); !errors.Is(err, syscall.EIO) {
		t.Errorf("the path is %q with the error %v, expected EIO", path, err)
	}
	if err := bucket.SupersedeFile(bucket.failingPath); err != nil {
		t.Fatal(err)
	}
	if path, err := archiver.selectPath(nil, "/hour"); path != "/hour.r1"+FileExtension {
		t.Errorf("the path is %q with the error %v, expected revision 1", path, err)
	}
}
