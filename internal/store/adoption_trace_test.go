package store

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// extendBranch returns prefix and count links of sender 0 in a new incarnation, one a second from startedAt.
func extendBranch(prefix []evidence.Delivery, incarnation uint64, count int, startedAt evidence.Time) []evidence.Delivery {
	links, heads := slices.Clone(prefix), model{deliveries: prefix}.computeHeads()
	subject := evidence.Entry(testGroup.SignOpening(0, incarnation, heads[0]))
	for now := startedAt; len(links) < len(prefix)+count; now = now.Add(time.Second) {
		link := testGroup.Deliver(heads, now, subject)[0]
		link.Certificate = certifyDeliveries(now, link)
		links, subject = append(links, link), testGroup.SignBatch(0, heads[0], now, evidence.Content{})
	}
	return links
}

// archiveBranch adds the files of a lost store with links to fs, and returns their paths.
func archiveBranch(t *testing.T, fs vfs.FS, links []evidence.Delivery) []string {
	t.Helper()
	earlierPaths, retention := listPeriodFiles(fs), testRetention
	retention.Period = 5 * time.Second
	lost := openRetainingStore(t, fs, retention)
	requireNoError(t, lost.Commit([]Write{{Deliveries: links}}))
	requireNoError(t, lost.ArchivePeriods(t.Context(), startTime.Add(24*time.Hour), failFetch))
	requireNoError(t, errors.Join(lost.Close(), fs.RemoveAll(testDirectory)))
	return slices.DeleteFunc(listPeriodFiles(fs), func(path string) bool { return slices.Contains(earlierPaths, path) })
}

// The discarded branch is the longer one, so its last files lie above all retained links.
func TestStoreTakesOnlyTheLaterOfTwoCertifiedBranches(t *testing.T) {
	t.Parallel()
	if testGroup.IsTwoPhase() {
		t.Skip("no restore continues a two-phase epoch")
	}
	prefix := extendBranch(nil, 1, 12, startTime)
	discarded, retained := extendBranch(prefix, 3, 40, startTime.Add(time.Minute)), extendBranch(prefix, 2, 15, startTime.Add(time.Hour))
	for removedCount := range 8 {
		t.Run(fmt.Sprint(removedCount, " files removed"), func(t *testing.T) {
			t.Parallel()
			f := &adoptionFixture{workload: newWorkload(0), t: t, fs: vfs.NewMem()}
			for _, path := range archiveBranch(t, f.fs, discarded)[:removedCount] {
				f.giveUpFile(path)
			}
			archiveBranch(t, f.fs, retained)
			store := openRetainingStore(t, f.fs, testRetention)
			requireNoError(t, f.importArchive(store))
			if head, holes := store.GetHead(0), store.ListDamage(); head != retained[26].GetHead() || len(holes) > 0 {
				t.Errorf("the head is %+v with the holes %v, expected %+v and none", head, holes, retained[26].GetHead())
			}
		})
	}
}

// The stores order the senders differently, and each lacks files that the other covers.
func TestImportCrossesNoHoleThatAnotherStoresFileCovers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		f := newAdoptionFixture(t, seed)
		bySender := slices.Clone(f.model.deliveries)
		slices.SortStableFunc(bySender, func(left, right evidence.Delivery) int { return left.Ready.Sender - right.Ready.Sender })
		archiveBranch(t, f.fs, bySender)
		requireNoError(t, f.fs.Remove(f.paths[1+seed%3]))
		store := openRetainingStore(t, f.fs, testRetention)
		requireNoError(t, f.importArchive(store))
		if heads, holes := store.GetHeads(), store.ListDamage(); !slices.Equal(heads, f.model.computeHeads()) || len(holes) > 0 {
			t.Errorf("seed %d: the heads are %+v with the holes %v, expected all links", seed, heads, holes)
		}
	}
}

func TestImportWaitsWhileANetworkFileSystemReturnsEIO(t *testing.T) {
	t.Parallel()
	f := newAdoptionFixture(t, 1)
	f.giveUpFile(f.paths[0])
	lastPath := f.paths[len(f.paths)-1]
	for _, path := range []string{f.paths[2], lastPath, f.fs.PathDir(lastPath)} {
		var isFailing atomic.Bool
		clone := f.fs.CrashClone(vfs.CrashCloneCfg{})
		store := openRetainingStore(t, errorfs.Wrap(clone, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Path == path && isFailing.Load() {
				return &os.PathError{Op: "open", Path: path, Err: syscall.EIO}
			}
			return nil
		})), testRetention)
		isFailing.Store(true)
		if err := f.importArchive(store); !errors.Is(err, syscall.EIO) {
			t.Errorf("the import has the error %v while %s fails, expected EIO", err, path)
		}
		isFailing.Store(false)
		requireNoError(t, f.importArchive(store))
		if count := store.archive.getLinkCount(); count != uint64(len(f.model.deliveries)) {
			t.Errorf("the store has %d rows after the outage of %s, expected %d", count, path, len(f.model.deliveries))
		}
	}
}

// Only the file with the certificate of a run lets a store supply its links, so a run across two files is lost with either.
func TestPeriodFileEndsOnlyBetweenRuns(t *testing.T) {
	t.Parallel()
	links := extendBranch(nil, 1, 50, startTime)
	for index := range links {
		if index%7 != 0 {
			links[index].Certificate = nil
		}
	}
	for removedIndex := range 6 {
		f := &adoptionFixture{workload: newWorkload(0), t: t, fs: vfs.NewMem()}
		path := archiveBranch(t, f.fs, links)[removedIndex]
		f.giveUpFile(path)
		store := openRetainingStore(t, f.fs, testRetention)
		requireNoError(t, f.importArchive(store))
		holes := store.ListDamage()
		if len(holes) != 1 || !strings.HasSuffix(path, fmt.Sprintf("_%012d-%012d.export", holes[0].FirstHeight-1, holes[0].LastHeight)) {
			t.Fatalf("the holes are %v, expected the links of %s", holes, path)
		} else if height := holes[0].FirstHeight - 1; height > 0 && links[height-1].Certificate == nil {
			t.Errorf("the file before %s ends at height %d, expected a link with a certificate", path, height)
		}
	}
}
