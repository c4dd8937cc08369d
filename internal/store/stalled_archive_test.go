package store

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/internal/timeslice"
)

func TestStalledArchiveReadDoesNotKeepItsSlice(t *testing.T) {
	t.Parallel()
	load := newWorkload(2)
	var isStalling atomic.Bool
	ctx, endStall := context.WithTimeout(t.Context(), time.Minute)
	defer endStall()
	fs := errorfs.Wrap(createHistory(t, load, 15), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isStalling.Load() && strings.HasSuffix(operation.Path, ".export") {
			<-ctx.Done()
		}
		return nil
	}))
	store := openRetainingStore(t, fs, testRetention)
	load.archiveEverything(t, store)
	requireNoError(t, store.Close())
	store = openRetainingStore(t, fs, testRetention)

	isStalling.Store(true)
	stalled, local := store.GetScheduler().NewTask(timeslice.Stream), store.GetScheduler().NewTask(timeslice.Request)
	requireNoError(t, stalled.AcquireSlice(ctx))
	var reader sync.WaitGroup
	reader.Go(func() {
		if _, err := store.GetRecord(0, 1); err != nil || ctx.Err() == nil {
			t.Errorf("the read has ended with %v, expected success after the stall", err)
		}
	})
	if err := local.AcquireSlice(ctx); err != nil {
		t.Errorf("error is %v, expected a slice during the stall", err)
	}
	endStall()
	reader.Wait()
}
