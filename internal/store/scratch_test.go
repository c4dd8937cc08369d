package store

import (
	"bytes"
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/offload"
)

const (
	offloadedSender     = testSelf + 1
	offloadedBatchCount = 7
)

var offloadedBody = bytes.Repeat([]byte{1}, 200_000)

// signOffloadedRun returns an opening link of offloadedSender, and offloadedBatchCount batches.
func signOffloadedRun() []evidence.Delivery {
	heads := make([]evidence.Head, testGroup.GetMemberCount())
	links := testGroup.Deliver(heads, startTime, testGroup.SignOpening(offloadedSender, 1, evidence.Head{}))
	for range offloadedBatchCount {
		batch := testGroup.SignBatch(offloadedSender, heads[offloadedSender], startTime, evidence.Content{Body: offloadedBody})
		links = append(links, testGroup.Deliver(heads, startTime, batch)...)
	}
	return links
}

// openFaultyStore calls inject for each operation on a file whose name has namePrefix, while the result isFaulty is true.
func openFaultyStore(t *testing.T, namePrefix string, inject func(errorfs.Op) error) (_ *Store, isFaulty *atomic.Bool) {
	t.Helper()
	isFaulty = new(atomic.Bool)
	return openTestStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFaulty.Load() && strings.HasPrefix(filepath.Base(operation.Path), namePrefix) {
			return inject(operation)
		}
		return nil
	}))), isFaulty
}

// commitOffloadedLocks returns stubs whose originals are in the log, so that only the archive loads them for their delivery.
func commitOffloadedLocks(t *testing.T, store *Store) []evidence.Delivery {
	t.Helper()
	stubs := store.GetOffloadPool().OffloadLinks(signOffloadedRun())
	requireNoError(t, store.Commit([]Write{{Locks: Locks{Certified: stubs}}}))
	return stubs
}

func requireLastOffloadedRecord(t *testing.T, store *Store) {
	t.Helper()
	if record, err := store.GetRecord(offloadedSender, offloadedBatchCount); err != nil || !bytes.Equal(record.Body, offloadedBody) {
		t.Errorf("the last record has error %v, expected its body", err)
	}
}

func TestFailedLoadOfACommittedLinkFailsReadsUntilTheRecovery(t *testing.T) {
	t.Parallel()
	store, isFaulty := openFaultyStore(t, scratchFileName, func(errorfs.Op) error { return syscall.EIO })
	stubs := commitOffloadedLocks(t, store)
	isFaulty.Store(true)
	if err := store.Commit([]Write{{Deliveries: stubs}}); !errors.Is(err, syscall.EIO) {
		t.Errorf("the commit has error %v, expected EIO", err)
	}
	if _, err := store.GetRecord(offloadedSender, offloadedBatchCount); !errors.Is(err, syscall.EIO) {
		t.Errorf("the read has error %v, expected EIO", err)
	}
	_, err := store.Recover()
	requireNoError(t, err)
	requireLastOffloadedRecord(t, store)
}

// The log is preallocated, so a disk that is full fails the archive first.
func TestFullDiskHidesNoOffloadedLinkOfACommit(t *testing.T) {
	t.Parallel()
	store, isFaulty := openFaultyStore(t, archivePrefix, func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	})
	stubs := commitOffloadedLocks(t, store)
	isFaulty.Store(true)
	requireNoError(t, store.Commit([]Write{{Deliveries: stubs}}))
	requireLastOffloadedRecord(t, store)
	if err := store.getWriteError(); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("the write error is %v, expected ENOSPC", err)
	}
}

func TestStalledDiskBlocksNoUserOfAScratchFile(t *testing.T) {
	t.Parallel()
	for name, hasFile := range map[string]bool{"creation": false, "write": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, endStall := context.WithTimeout(t.Context(), time.Minute)
			defer endStall()
			store, isFaulty := openFaultyStore(t, scratchFileName, func(operation errorfs.Op) error {
				if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					<-ctx.Done()
				}
				return nil
			})
			pool, links := store.GetOffloadPool(), signOffloadedRun()
			first := links[1]
			for hasFile && !offload.HasStub(first) && ctx.Err() == nil {
				first = pool.OffloadLink(first)
			}
			isFaulty.Store(true)
			last := pool.OffloadLink(links[offloadedBatchCount])
			_, creationError := store.createUnnamedFile()
			_, loadError := pool.LoadLink(first)
			if ctx.Err() != nil || offload.HasStub(last) || creationError == nil || loadError != nil {
				t.Fatalf("the stall has ended with %v, the creation with %v and the load with %v, expected only the creation to fail",
					ctx.Err(), creationError, loadError)
			}
			endStall()
			for deadline := time.Now().Add(time.Minute); !offload.HasStub(last); last = pool.OffloadLink(last) {
				if store.WaitForScratchWrites(); time.Now().After(deadline) {
					t.Fatal("the pool offloads nothing after the stall")
				}
			}
		})
	}
}

// fixedUsageFS has availableBytes free.
type fixedUsageFS struct {
	disk.FS
	availableBytes uint64
}

func (f fixedUsageFS) GetUsage(string) (availableBytes, totalBytes uint64, err error) {
	return f.availableBytes, f.availableBytes, nil
}

func TestScratchFilesOfMessagesLeaveTheReserveFree(t *testing.T) {
	t.Parallel()
	const maxTotalBytes = 8 << 20
	options := newTestOptions(vfs.NewMem())
	options.FS = fixedUsageFS{options.FS, scratchReserve + maxTotalBytes}
	store, err := Open(options)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, store.Close()) })
	file, err := store.CreateScratchFile(maxTotalBytes)
	requireNoError(t, err)
	requireNoError(t, file.Close())
	if _, err := store.CreateScratchFile(maxTotalBytes + 1); err == nil {
		t.Error("the store has created a file that takes a part of the reserve")
	}
}

// Only one scratch write is slow, so the replay could read on meanwhile.
func TestReplayKeepsItsMemoryLimitDuringAStall(t *testing.T) {
	t.Parallel()
	var stallOnce sync.Once
	store, isFaulty := openFaultyStore(t, scratchFileName, func(errorfs.Op) error {
		stallOnce.Do(func() { time.Sleep(3 * scratchTimeout) })
		return nil
	})
	heads := make([]evidence.Head, testGroup.GetMemberCount())
	locks := testGroup.Deliver(heads, startTime, testGroup.SignOpening(offloadedSender, 1, evidence.Head{}))
	for range maxReplaySize/len(offloadedBody) + 4 {
		batch := testGroup.SignBatch(offloadedSender, heads[offloadedSender], startTime, evidence.Content{Body: offloadedBody})
		locks = append(locks, testGroup.Deliver(heads, startTime, batch)...)
	}
	for _, lock := range locks {
		requireNoError(t, store.Commit([]Write{{Locks: Locks{Certified: []evidence.Delivery{lock}}}}))
	}
	isFaulty.Store(true)
	state, err := store.Recover()
	if requireNoError(t, err); len(state.Certified) != len(locks) || !slices.ContainsFunc(state.Certified, offload.HasStub) {
		t.Errorf("the recovery has %d locks, expected %d with a stub among them", len(state.Certified), len(locks))
	}
}
