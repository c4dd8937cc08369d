package store

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestStreamOpensWhileTheIndexIsDamaged(t *testing.T) {
	t.Parallel()
	load := newWorkload(7)
	fs := createHistory(t, load, 30)
	store := openTestStore(t, fs)
	records, err := readStream(store, StreamOptions{})
	requireNoError(t, errors.Join(err, store.Close()))
	for _, name := range listTestFiles(t, fs, runPrefix, rowsPrefix) {
		writeTestFile(t, fs, name, nil)
	}
	var isRebuildAllowed atomic.Bool
	store = openTestStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if !isRebuildAllowed.Load() && operation.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	})))
	const skippedCount = 20
	after := map[int]uint64{}
	for _, record := range records[:skippedCount] {
		sender, _ := testGroup.FindMember(record.Sender)
		after[sender] = record.Sequence
	}
	var streams []*Stream
	for _, options := range []StreamOptions{{After: after}, {Cursor: records[skippedCount-1].Cursor.String()}, {FromNow: true}} {
		stream, err := store.NewStream(options)
		requireNoError(t, err)
		streams = append(streams, stream)
	}

	isRebuildAllowed.Store(true)
	waitUntil(t, "the index is rebuilt", func() bool { return !store.GetStats().IsIndexDamaged })
	for index, start := range []int{skippedCount, skippedCount, len(records)} {
		streamed, err := drainStream(streams[index])
		requireNoError(t, errors.Join(err, compareRecords(streamed, load.model.listRecords(Filter{})[start:])))
	}
}
