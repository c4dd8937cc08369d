package reconfig

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

const linkTime = evidence.Time(1_800_000_000e9)

// recoverAt returns the recovery of closed whose sequence floor is that of linkTime plus floorOffset.
func recoverAt(closed testroster.Epoch, floorOffset time.Duration) testroster.Epoch {
	recovery := evidence.Recovery{SequenceFloor: evidence.ComputeSequenceLimit(linkTime.Add(floorOffset))}
	return closed.Recover(recovery, closed.GetStartHeads(), linkTime.Add(floorOffset))
}

// openWithLink returns a history whose last epoch has one link of linkTime, which is only on disk. Reads fail while isOffline is true.
func openWithLink(t *testing.T, last testroster.Epoch, isOffline *atomic.Bool) *history.History {
	t.Helper()
	options := store.Options{Directory: t.TempDir()}
	options.FS = disktest.Adapt(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && isOffline.Load() {
			return syscall.EIO
		}
		return nil
	})))
	opened, err := history.Open(options, "node-1", last.File)
	if err != nil {
		t.Fatal(err)
	}
	heads := last.GetStartHeads()
	write := store.Write{Deliveries: last.Deliver(heads, linkTime, last.SignOpening(0, 1, heads[0]))}
	if err := errors.Join(opened.GetLastPart().Store.Commit([]store.Write{write}), opened.Close()); err != nil {
		t.Fatal(err)
	}
	if opened, err = history.Open(options, "node-1", last.File); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { opened.Close() })
	return opened
}

func TestUnreadableHeadsRollNoEpochBack(t *testing.T) {
	t.Parallel()
	first, isOffline := testroster.NewFirstEpoch(4), new(atomic.Bool)
	last := openWithLink(t, recoverAt(first, -2*time.Hour), isOffline).GetLastPart()
	isOffline.Store(true)
	if err := CheckLastDeliveries(t.Context(), last, recoverAt(first, -time.Hour).File); !errors.Is(err, syscall.EIO) {
		t.Errorf("the error with a disk that is offline is %v, expected EIO", err)
	}
	isOffline.Store(false)
	err := CheckLastDeliveries(t.Context(), last, recoverAt(first, -time.Hour).File)
	if err == nil || !strings.Contains(err.Error(), "after that recovery") {
		t.Errorf("the error for an earlier recovery is %v, expected one that names the later link", err)
	}
	if err := CheckLastDeliveries(t.Context(), last, recoverAt(first, time.Hour).File); err != nil {
		t.Errorf("the error for a later recovery is %v, expected none", err)
	}
}

func TestLinkBelowItsSequenceFloorIsPostdated(t *testing.T) {
	t.Parallel()
	for floorOffset, expected := range map[time.Duration]bool{-time.Hour: false, time.Hour: true} {
		opened := openWithLink(t, recoverAt(testroster.NewFirstEpoch(4), floorOffset), new(atomic.Bool))
		if actual := HasPostdatedLinks(t.Context(), opened); actual != expected {
			t.Errorf("with a floor %s after the link, HasPostdatedLinks is %t, expected %t", floorOffset, actual, expected)
		}
	}
}
