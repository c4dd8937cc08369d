package store

import (
	"context"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func TestEveryCursorResumesAfterPowerLoss(t *testing.T) {
	t.Parallel()
	fs, load := vfs.NewCrashableMem(), newWorkload(12)
	store := openTestStore(t, fs)
	load.commitRandom(t, store, 20)
	records, err := readStream(store, StreamOptions{})
	requireNoError(t, err)
	store = openTestStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	load.commitRandom(t, store, 3)
	expected := load.model.listRecords(Filter{})
	for index, record := range records {
		rest, err := readStream(store, StreamOptions{Cursor: record.Cursor.String()})
		requireNoError(t, errors.Join(err, compareRecords(rest, expected[index+1:])))
	}
}

func TestProgressCursorPassesFilteredRecords(t *testing.T) {
	store, load := openTestStore(t, vfs.NewMem()), newWorkload(13)
	load.commitRandom(t, store, 10)
	for _, options := range []StreamOptions{{Filter: Filter{Topics: []string{"absent"}}}, {FromNow: true}} {
		stream, err := store.NewStream(options)
		requireNoError(t, err)
		if records, err := drainStream(stream); err != nil || len(records) > 0 {
			t.Fatalf("stream returned %d records and error %v, expected none", len(records), err)
		}
		skippedCount := len(load.model.listRecords(Filter{}))
		load.commitRandom(t, store, 2)
		rest, err := readStream(store, StreamOptions{Cursor: stream.GetCursor().String()})
		requireNoError(t, errors.Join(err, compareRecords(rest, load.model.listRecords(Filter{})[skippedCount:])))
	}
}

// TestRestoredCopyRefusesCursor restores a copy, which then delivers the same links in another order.
func TestRestoredCopyRefusesCursor(t *testing.T) {
	fs, load := vfs.NewCrashableMem(), newWorkload(14)
	store := openTestStore(t, fs)
	load.commitRandom(t, store, 10)
	backup, restoredModel := fs.CrashClone(vfs.CrashCloneCfg{}), load.model
	heads := load.model.computeHeads()
	var subjects []evidence.Entry
	for sender, head := range heads {
		subjects = append(subjects, testGroup.SignBatch(sender, head, load.now, load.generateContent(), load.generateContent()))
	}
	deliveries := testGroup.Deliver(heads, load.now, subjects...)
	load.commitWrites(t, store, []Write{{Deliveries: deliveries}})
	records, err := readStream(store, StreamOptions{})
	requireNoError(t, err)
	sharedCount := len(restoredModel.listRecords(Filter{}))

	restored := openTestStore(t, backup)
	load.model = restoredModel
	for _, later := range [][]evidence.Delivery{nil, {deliveries[1], deliveries[0], deliveries[2], deliveries[3]}} {
		load.commitWrites(t, restored, []Write{{Deliveries: later}})
		for index, record := range records {
			_, streamErr := restored.NewStream(StreamOptions{Cursor: record.Cursor.String()})
			_, queryErr := restored.Query(t.Context(), Query{Limit: 1, PageToken: record.Cursor.String()})
			if expected := index >= sharedCount; errors.Is(streamErr, ErrCursorInvalid) != expected ||
				errors.Is(queryErr, ErrCursorInvalid) != expected {
				t.Fatalf("cursor %d gives %v and %v, expected ErrCursorInvalid only from %d on", index, streamErr, queryErr, sharedCount)
			}
		}
	}
	after := map[int]uint64{}
	for index, record := range records {
		sender, _ := testGroup.FindMember(record.Sender)
		after[sender] = record.Sequence
		expected := slices.DeleteFunc(load.model.listRecords(Filter{}), func(candidate evidence.Record) bool {
			return slices.ContainsFunc(records[:index+1], func(seen StoredRecord) bool { return seen.Digest == candidate.Digest })
		})
		rest, err := readStream(restored, StreamOptions{After: after})
		requireNoError(t, errors.Join(err, compareRecords(rest, expected)))
	}
	if _, err := openTestStore(t, vfs.NewMem()).NewStream(
		StreamOptions{Cursor: records[0].Cursor.String()}); !errors.Is(err, ErrCursorInvalid) {
		t.Errorf("an empty store gives %v, expected ErrCursorInvalid", err)
	}
}

func TestAfterBeyondHeadSkipsLaterDeliveries(t *testing.T) {
	store, load := openTestStore(t, vfs.NewMem()), newWorkload(15)
	stream, err := store.NewStream(StreamOptions{
		After: map[int]uint64{0: 5, 1: math.MaxUint64, 2: evidence.MaxSequence, 3: evidence.MaxSequence},
	})
	requireNoError(t, err)
	load.commitRandom(t, store, 20)
	records, err := drainStream(stream)
	requireNoError(t, errors.Join(err, compareRecords(records, load.model.listRecords(Filter{Sender: new(0)})[5:])))
}

func TestCursorIncludesAfterUntilStreamHasPassedIt(t *testing.T) {
	store, load := openTestStore(t, vfs.NewMem()), newWorkload(15)
	stream, err := store.NewStream(StreamOptions{After: map[int]uint64{0: 5, 1: 0, 2: 3}})
	requireNoError(t, err)
	cursor := stream.GetCursor()
	load.commitRandom(t, store, 20)
	records, err := drainStream(stream)
	requireNoError(t, err)
	for index := range records {
		rest, err := readStream(store, StreamOptions{Cursor: cursor.String()})
		requireNoError(t, err)
		if len(rest) != len(records)-index || rest[0].Digest != records[index].Digest {
			t.Fatalf("cursor %q gives %d records, expected the last %d", cursor, len(rest), len(records)-index)
		}
		cursor = records[index].Cursor
	}
	if stream.ShortenCursors(); stream.GetCursor().after != "" {
		t.Errorf("the cursor at the end is %q, expected no sequences to skip", stream.GetCursor())
	}
}

// TestLiveReadsDuringCommitsAndRecoveries is meant for the race detector.
func TestLiveReadsDuringCommitsAndRecoveries(t *testing.T) {
	t.Parallel()
	store, load := openTestStore(t, vfs.NewMem()), newWorkload(16)
	filters := listTestFilters()
	received := make([][]StoredRecord, len(filters))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var readers errgroup.Group
	for index, filter := range filters {
		stream, err := store.NewStream(StreamOptions{Filter: filter})
		requireNoError(t, err)
		readers.Go(func() error {
			for ctx.Err() == nil {
				records, err := readRecords(ctx, stream)
				if err != nil && !errors.Is(err, context.Canceled) {
					return err
				}
				received[index] = append(received[index], records...)
				if _, err := store.Query(t.Context(), Query{Filter: filter, Limit: 10}); err != nil {
					return err
				}
			}
			records, err := drainStream(stream)
			received[index] = append(received[index], records...)
			return err
		})
	}
	for range 4 {
		load.commitRandom(t, store, 50)
		recoverModel(t, store, load.model)
	}
	cancel()
	requireNoError(t, readers.Wait())
	for index, filter := range filters {
		requireNoError(t, compareRecords(received[index], load.model.listRecords(filter)))
	}
}
