package history

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestDirectoryOfAnotherLaterMemberIsRefusedWithoutAWrite(t *testing.T) {
	t.Parallel()
	first := testroster.NewFirstEpoch(4)
	second := first.Adopt(first.NewSuccessor(nil, []string{"elm", "fir"}), first.GetStartHeads(), now)
	var writeCount atomic.Int64
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose {
			writeCount.Add(1)
		}
		return nil
	}))
	options := store.Options{Directory: t.TempDir(), FS: disktest.Adapt(fs)}
	if err := requireValue(Open(options, "elm", second.File)).Close(); err != nil {
		t.Fatal(err)
	}
	writeCount.Store(0)
	if _, err := Open(options, "fir", second.File); !errors.Is(err, store.ErrIncompatible) || writeCount.Load() > 0 {
		t.Errorf("error is %v after %d writes, expected ErrIncompatible and none", err, writeCount.Load())
	}
}
