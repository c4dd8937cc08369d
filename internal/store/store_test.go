package store

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/store/framing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected it to contain %q", err, expected)
	}
}

func TestReadsMatchModelAcrossRestarts(t *testing.T) {
	t.Parallel()
	fs, load := vfs.NewMem(), newWorkload(1)
	for _, commitCount := range []int{0, 1, 150, 3, 60} {
		store := openTestStore(t, fs)
		recoverModel(t, store, load.model)
		load.commitRandom(t, store, commitCount)
		requireIntact(t, store, load.model)
		timeFloor := evidence.Time(0)
		for _, delivery := range load.model.deliveries {
			timeFloor = max(timeFloor, delivery.Stamp.Earliest)
		}
		stats := store.GetStats()
		if store.GetTimeFloor() != timeFloor || stats.BulletinCount != uint64(len(load.model.listRecords(Filter{}))) {
			t.Fatalf("time floor is %s, expected %s; stats are %+v", store.GetTimeFloor(), timeFloor, stats)
		}
		requireNoError(t, store.Close())
	}
}

func TestSenderAndTopicScanVisitsNoOtherSender(t *testing.T) {
	t.Parallel()
	store, load := openTestStore(t, vfs.NewMem()), newWorkload(1)
	load.commitRandom(t, store, 150)
	scan := rowScan{Filter: Filter{Sender: new(2), Topics: []string{"topic-0"}}}
	entryCounts, err := readArchive(store, func(a *archive) (map[uint64]int, error) {
		counts := map[uint64]int{}
		terms, _, _ := scan.selectTerms(a, 0, a.getLinkCount())
		return counts, a.scanIndex(indexScan{term: terms[0], lastKey: a.getLinkCount()}, func(_, sender uint64) bool {
			counts[sender]++
			return true
		})
	})
	requireNoError(t, err)
	if len(entryCounts) != 1 || entryCounts[2] == 0 {
		t.Errorf("visited index entries by sender are %v, expected only sender 2", entryCounts)
	}
}

func TestRealFileSystem(t *testing.T) {
	t.Parallel()
	options, load := newTestOptions(nil), newWorkload(2)
	options.Directory = filepath.Join(t.TempDir(), "missing", "data")
	for range 2 {
		store, err := Open(options)
		requireNoError(t, err)
		recoverModel(t, store, load.model)
		size := store.directory.measureFiles("")
		if len(load.model.deliveries) == 0 && size > 2*store.tuning.minLogSize+512<<10 {
			t.Errorf("new directory has %d bytes, expected at most two log files and 512 KiB", size)
		}
		load.commitRandom(t, store, 60)
		requireIntact(t, store, load.model)
		if stats := store.GetStats(); stats.DiskFreeBytes == 0 || stats.GrowthBytesPerSecond <= 0 ||
			stats.LogBytes == 0 || stats.WriteError != nil {
			t.Errorf("stats are %+v, expected free space, growth and a log", stats)
		}
		requireNoError(t, store.Close())
	}
}

// TestSecondProcessIsRefused runs itself again as the second process.
func TestSecondProcessIsRefused(t *testing.T) {
	const directoryVariable = "QUORATE_TEST_LOCKED_DIRECTORY"
	options := newTestOptions(nil)
	if options.Directory = os.Getenv(directoryVariable); options.Directory != "" {
		_, err := Open(options)
		requireErrorText(t, err, "stop any other process")
		return
	}
	options.Directory = t.TempDir()
	store, err := Open(options)
	requireNoError(t, err)
	defer store.Close()
	_, err = Open(options)
	requireErrorText(t, err, "stop any other process")
	command := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), directoryVariable+"="+options.Directory)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("second process: %v: %s", err, output)
	}
}

func TestForeignDirectoryIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	store := openTestStore(t, fs)
	requireNoError(t, store.Close())
	options := newTestOptions(fs)
	options.Self = 2
	_, err := Open(options)
	requireErrorText(t, err, `belongs to member "node-1", expected "node-2"`)
	options.Self, options.Roster = testSelf, testroster.NewGroup(5).Roster
	_, err = Open(options)
	requireErrorText(t, err, "belongs to roster "+testGroup.GetDigest().String())

	frame := append(framing.BeginFrame(nil), store.encodeManifest(new(newManifest(testGroup.GetMemberCount())))...)
	frame[framing.HeaderSize] = formatVersion + 1
	manifestSeed.SealFrame(frame, 0)
	requireNoError(t, store.directory.overwriteFile(manifestPrefix, 0, func(file io.WriterAt) error {
		_, err := file.WriteAt(frame, 0)
		return err
	}))
	_, err = Open(newTestOptions(fs))
	requireErrorText(t, err, "format version is 7")
}

func TestCommitRejectsInvalidDeliveries(t *testing.T) {
	store, load := openTestStore(t, vfs.NewMem()), newWorkload(3)
	load.commitRandom(t, store, 10)
	heads := load.model.computeHeads()
	first := testGroup.Deliver(heads, load.now, testGroup.SignBatch(0, heads[0], load.now, evidence.Content{}))[0]
	second := testGroup.Deliver(heads, load.now, testGroup.SignBatch(0, heads[0], load.now, evidence.Content{}))[0]
	stripped := *first.Link
	stripped.Subject = first.GetBatch().StripPayload()
	for name, deliveries := range map[string][]evidence.Delivery{
		"gap": {second}, "repeat": {first, first}, "no certificate": {first, {Link: second.Link}},
		"no payload": {{Link: &stripped, Certificate: first.Certificate}},
	} {
		if store.Commit([]Write{{Deliveries: deliveries}}) == nil {
			t.Errorf("commit with %s succeeded", name)
		}
	}
	load.commitWrites(t, store, []Write{{Deliveries: []evidence.Delivery{first, second}}})
	requireIntact(t, store, load.model)
}

// TestLogSizeLevelsOffUnderFlooding commits locks that are replaced and never delivered.
func TestLogSizeLevelsOffUnderFlooding(t *testing.T) {
	t.Parallel()
	const windowCount, bodySize = 8, 16 << 10
	store := openTestStore(t, vfs.NewMem())
	opening := newOpeningLocks(0).Certified[0]
	var window []evidence.Delivery
	for index := range 1000 {
		now, head := startTime+evidence.Time(index), opening.GetHead()
		if window = window[:index%windowCount]; len(window) > 0 {
			head = window[len(window)-1].GetHead()
		}
		lock := newLock(head, testGroup.SignBatch(0, head, now, evidence.Content{Body: make([]byte, bodySize)}), now)
		window = append(window, lock)
		write := Write{Locks: Locks{Certified: []evidence.Delivery{lock}}}
		waitUntil(t, "the last checkpoint ends", store.writer.Load().log.IsSpareReady)
		if store.NeedsSnapshot() {
			write = Write{IsSnapshot: true, Locks: Locks{Certified: append([]evidence.Delivery{opening}, window...)}}
		}
		requireNoError(t, store.Commit([]Write{write}))
	}
	if size, limit := store.directory.measureFiles(""), int64(8*windowCount*bodySize); size > limit {
		t.Fatalf("directory has %d bytes, expected at most %d", size, limit)
	}
}

func TestCallsAfterCloseFail(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	stream, err := store.NewStream(StreamOptions{})
	requireNoError(t, err)
	streamErrors := make(chan error)
	go func() {
		_, err := readRecords(t.Context(), stream)
		streamErrors <- err
	}()
	requireNoError(t, store.Close())
	_, getErr := store.GetRecord(0, 1)
	_, recoverErr := store.Recover()
	for index, err := range []error{<-streamErrors, getErr, recoverErr, store.Commit(nil), store.Repair(nil)} {
		if !errors.Is(err, ErrClosed) {
			t.Errorf("error %d is %v, expected ErrClosed", index, err)
		}
	}
}
