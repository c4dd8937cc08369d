package store

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/objectstore"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
	"github.com/hillcrest-clearing/quorate/internal/testkit/s3server"
)

// bucketFixture is a store whose links are all in a write-once bucket.
type bucketFixture struct {
	adoptionFixture
	server    *s3server.Server
	retention Retention
	store     *Store
}

func newBucketFixture(t *testing.T, server *s3server.Server) *bucketFixture {
	t.Helper()
	settings := server.Settings
	settings.URL += "/" + t.Name()
	bucket, err := objectstore.NewBucket(settings)
	requireNoError(t, err)
	f := &bucketFixture{server: server, retention: testRetention}
	f.adoptionFixture = adoptionFixture{workload: newWorkload(1), t: t, fs: vfs.NewMem()}
	f.retention.Directory, f.retention.OpenFS = settings.GetRoot(), bucket.OpenFS
	requireNoError(t, periodfile.MarkRoot(bucket.OpenFS(), f.retention.Directory))
	f.store = openRetainingStore(t, f.fs, f.retention)
	f.commitAndArchive(t, f.store, 5)
	f.archiveEverything(t, f.store)
	if f.paths = f.listKeys(".export"); len(f.paths) < 3 || f.store.GetStats().ArchiveBytes > 0 {
		t.Fatalf("files are %q and stats are %+v, expected at least 3 and no local link", f.paths, f.store.GetStats())
	}
	requireNoError(t, f.store.Close()) // The next store has no cached segment.
	f.store = openRetainingStore(t, f.fs, f.retention)
	return f
}

func (f *bucketFixture) listKeys(suffix string) []string {
	keys := f.server.ListKeys(f.t, suffix)
	return sortByOrdinal(slices.DeleteFunc(keys, func(key string) bool { return !strings.Contains(key, f.t.Name()+"/") }))
}

// injectFailures calls check during each kind of failure.
func (f *bucketFixture) injectFailures(check func()) {
	f.server.WriteCredentials(f.t, "wrong")
	check()
	f.server.WriteCredentials(f.t, s3server.SecretKey)
	for _, fault := range []s3server.Fault{s3server.ResetConnection, s3server.TruncateFileReads} {
		f.server.SetFault(fault)
		check()
	}
	f.server.SetFault(nil)
}

func (f *bucketFixture) requireUnavailable(err error) {
	f.t.Helper()
	if !errors.Is(err, disk.ErrUnavailable) || f.store.ClassifyRead(err) != ReadUnknown {
		f.t.Fatalf("the error is %v, expected disk.ErrUnavailable and no permanent damage", err)
	}
}

func (f *bucketFixture) requireNoNewFile() {
	f.t.Helper()
	if keys, tombstones := f.listKeys(".export"), f.listKeys(disk.SupersededSuffix); !slices.Equal(keys, f.paths) || len(tombstones) > 0 {
		f.t.Errorf("files are %q and tombstones are %q, expected only %q", keys, tombstones, f.paths)
	}
}

func TestRetentionInABucket(t *testing.T) {
	t.Parallel()
	server := s3server.Start(t)
	for name, check := range map[string]func(*bucketFixture){
		"reads":    (*bucketFixture).checkReadsWaitForAccess,
		"removal":  (*bucketFixture).checkRemovalWaitsForReadBack,
		"damage":   (*bucketFixture).checkDamagedObjectIsReplaced,
		"empty":    (*bucketFixture).checkEmptyObjectBehindATombstoneIsGivenUp,
		"adoption": (*bucketFixture).checkAdoptionWaitsForAccess,
		"import":   (*bucketFixture).checkImportWaitsForAccess,
	} {
		t.Run(name, func(t *testing.T) { check(newBucketFixture(t, server)) })
	}
}

func (f *bucketFixture) checkReadsWaitForAccess() {
	f.injectFailures(func() {
		_, err := readStream(f.store, StreamOptions{})
		f.requireUnavailable(err)
		f.requireUnavailable(f.store.ArchivePeriods(f.t.Context(), f.now, f.fetchLinks))
	})
	f.archiveEverything(f.t, f.store)
	requireNoError(f.t, checkReads(f.t, f.store, f.model))
	f.requireNoNewFile()
}

func (f *bucketFixture) checkRemovalWaitsForReadBack() {
	f.commitRandom(f.t, f.store, 4)
	f.now = f.now.Add(time.Minute)
	localStart := f.store.archive.localStart.Load()
	check := func() {
		for range 3 {
			f.requireUnavailable(f.store.ArchivePeriods(f.t.Context(), f.now, failFetch))
		}
		if actual := f.store.archive.localStart.Load(); actual != localStart {
			f.t.Fatalf("the local links start at %d, expected %d", actual, localStart)
		}
	}
	// This server confirms each archive file, and stores none.
	f.server.SetFault(func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.Method != http.MethodPut {
			forward.ServeHTTP(writer, request)
		}
	})
	if err := f.store.ArchivePeriods(f.t.Context(), f.now, failFetch); err == nil {
		f.t.Error("a file that cannot be read back counts as copied")
	}
	f.server.SetFault(nil)
	f.injectFailures(check)
	f.archiveEverything(f.t, f.store)
	requireIntact(f.t, f.store, f.model)
	if tombstones := f.listKeys(disk.SupersededSuffix); len(tombstones) > 0 || f.store.GetStats().ArchiveBytes > 0 {
		f.t.Errorf("tombstones are %q and stats are %+v, expected no second copy and no local link", tombstones, f.store.GetStats())
	}
}

func (f *bucketFixture) checkDamagedObjectIsReplaced() {
	f.server.DamageObject(f.t, f.paths[0])
	f.server.DamageObject(f.t, f.listKeys(".idx")[2])
	_, err := readStream(f.store, StreamOptions{})
	if f.store.ClassifyRead(err) != ReadWrong || !strings.Contains(err.Error(), f.paths[0]) {
		f.t.Fatalf("the error is %v, expected damage of %s", err, f.paths[0])
	}
	requireNoError(f.t, f.store.ArchivePeriods(f.t.Context(), f.now, f.fetchLinks))
	requireNoError(f.t, checkReads(f.t, f.store, f.model))
	if tombstones := f.listKeys(disk.SupersededSuffix); !slices.Equal(tombstones, []string{f.paths[0] + disk.SupersededSuffix}) {
		f.t.Errorf("tombstones are %q, expected that of %s", tombstones, f.paths[0])
	}
}

func (f *bucketFixture) checkAdoptionWaitsForAccess() {
	fs := vfs.NewMem()
	f.store = f.openSkippingStore(fs, f.retention)
	f.injectFailures(func() { f.requireUnavailable(f.completeHistory(f.store)) })
	requireNoError(f.t, f.completeHistory(f.store))
	if f.requireHistory(fs, f.store); f.fetchedCount > 0 {
		f.t.Errorf("the store has fetched %d links, expected none", f.fetchedCount)
	}
	f.requireNoNewFile()
}

func (f *bucketFixture) checkEmptyObjectBehindATombstoneIsGivenUp() {
	bucket, path, sender := f.retention.OpenFS(), s3server.BucketName+"/"+f.paths[0], f.model.deliveries[0].Ready.Sender
	requireNoError(f.t, bucket.(disk.WriteOnceFS).SupersedeFile(path))
	if _, err := f.store.FindSuppliedLink(sender, 0, time.Now().Add(time.Hour)); !errors.Is(err, periodfile.ErrMissing) {
		f.t.Fatalf("the error is %v, expected that the store waits for the file", err)
	}
	empty, err := bucket.Create(path)
	requireNoError(f.t, errors.Join(err, empty.Close()))
	_, err = f.store.FindSuppliedLink(sender, 0, time.Now().Add(time.Hour))
	if missing := listDamagedLinks(f.store, 1); err != nil || len(missing) == 0 {
		f.t.Errorf("the missing links are %+v after the error %v, expected those of the file", missing, err)
	}
}

func (f *bucketFixture) checkImportWaitsForAccess() {
	// Without the first file, no other one fits.
	lostPath := s3server.BucketName + "/" + f.paths[0]
	requireNoError(f.t, f.retention.OpenFS().(disk.WriteOnceFS).SupersedeFile(lostPath))
	uninterrupted := openRetainingStore(f.t, vfs.NewMem(), f.retention)
	if err := f.importArchive(uninterrupted); !errors.Is(err, periodfile.ErrMissing) {
		f.t.Fatalf("the error is %v, expected that the import waits for the file", err)
	}
	empty, err := f.retention.OpenFS().Create(lostPath)
	requireNoError(f.t, errors.Join(err, empty.Close()))
	requireNoError(f.t, f.importArchive(uninterrupted))
	waitUntil(f.t, "the rebuild, which lists the holes", func() bool { return !uninterrupted.GetStats().IsIndexDamaged })
	holes, fs := uninterrupted.ListDamage(), vfs.NewMem()
	if f.store = openRetainingStore(f.t, fs, f.retention); len(holes) == 0 {
		f.t.Fatal("the import has no hole, expected those of the first file")
	}
	f.injectFailures(func() { f.requireUnavailable(f.importArchive(f.store)) })
	f.requireImport(fs, f.store, holes)
}
