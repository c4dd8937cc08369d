package store

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/faultnode"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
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

// The search starts while a run has the series of the last links. The replay has them in its memtable.
func TestLatestPerKeyFindsEveryKeyIfACheckpointFailsBetweenItsSteps(t *testing.T) {
	t.Parallel()
	const keyCount = 900
	for _, topicPrefix := range []string{"", "price."} {
		fs, options := faultnode.NewFS(), newTestOptions(nil)
		options.FS, options.Directory = archiveFaultFS{disk.OS, fs}, t.TempDir()
		store, err := Open(options)
		requireNoError(t, err)
		t.Cleanup(func() { requireNoError(t, store.Close()) })
		heads := make([]evidence.Head, testGroup.GetMemberCount())
		links := testGroup.Deliver(heads, startTime, testGroup.SignOpening(0, 1, heads[0]))
		for key := range keyCount {
			content := evidence.Content{Topic: fmt.Sprint("price.", key), Headers: map[string]string{"key": fmt.Sprint(key)}}
			links = append(links, testGroup.Deliver(heads, startTime, testGroup.SignBatch(0, heads[0], startTime, content))...)
		}
		requireNoError(t, store.Commit([]Write{{Deliveries: links}}))
		writer, err := store.getWriter()
		requireNoError(t, err)
		_, err = writer.archive.flushMemtable()
		requireNoError(t, err)
		source := Source{Store: store, Filter: Filter{TopicPrefix: topicPrefix}, IsVisible: func(int, uint64) bool {
			if writer.getFailure() == nil {
				fs.FailNextSync()
				if err := writer.writeCheckpoint(nil); !errors.Is(err, syscall.EIO) {
					t.Errorf("the checkpoint has error %v, expected EIO", err)
				}
				time.Sleep(2 * timeslice.Duration) // It ends the step, whose further reads would meet the lost pages.
			}
			return true
		}}
		matches, err := (&Search{Sources: []Source{source}, MaxLatest: math.MaxInt64}).FindLatestPerKey(t.Context(), keyCount)
		requireNoError(t, err)
		if len(matches) != keyCount {
			t.Errorf("the search with prefix %q has %d matches, expected %d", topicPrefix, len(matches), keyCount)
		}
	}
}
