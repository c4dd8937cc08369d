package store

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// copyWithoutReview returns a file system on which a store with a manifest of version has copied links.
func copyWithoutReview(t *testing.T, links []evidence.Delivery, retention Retention, version byte) *vfs.MemFS {
	t.Helper()
	fs := vfs.NewCrashableMem()
	store := openRetainingStore(t, fs, retention)
	requireNoError(t, store.Commit([]Write{{Deliveries: links}}))
	writer := store.writer.Load()
	copier := &archiver{store: store, writer: writer, files: writer.archive.periodFiles, fetch: failFetch}
	requireNoError(t, copier.files.Create())
	for first := uint64(0); first < uint64(len(links)); { // Earlier releases ended a file with its period, also inside a run.
		end, periodEnd := first, retention.computePeriodEnd(links[first].Stamp.Latest)
		for end < uint64(len(links)) && links[end].Stamp.Latest < periodEnd {
			end++
		}
		var err error
		first, err = copier.writeFile(t.Context(), periodfile.Span{First: first, End: end}, nil)
		requireNoError(t, err)
	}
	requireNoError(t, store.ArchivePeriods(t.Context(), startTime.Add(time.Hour), failFetch))
	requireNoError(t, store.writer.Load().writeCheckpoint(nil))
	store.archive.progress.unreviewed.First = store.archive.progress.unreviewed.End
	requireNoError(t, store.Close())
	writeEarlierManifest(t, fs, store, version)
	return fs
}

func countSupersededFiles(fs vfs.FS, store *Store) int {
	names, _ := fs.List(store.archive.periodFiles.GetPath() + "/superseded") // It is missing while there are none.
	return len(names)
}

func TestUpgradeRestoresTheCertificatesOfArchiveFiles(t *testing.T) {
	t.Parallel()
	confirmed, stripped := buildConfirmedChain(100)
	for index := range 50 {
		stripped[index].Certificate = nil
	}
	peer := openStoreWithLinks(t, vfs.NewMem(), confirmed)
	for _, version := range []byte{4, 5} {
		for _, localDuration := range []time.Duration{0, testRetention.LocalDuration} {
			t.Run(fmt.Sprintf("version %d, local duration %s", version, localDuration), func(t *testing.T) {
				retention := testRetention
				retention.LocalDuration = localDuration
				fs := copyWithoutReview(t, stripped, retention, version)
				paths := listPeriodFiles(fs)
				for index, path := range paths {
					paths[index] = periodfile.File{Name: path}.GetNameWithoutWriteID()
				}
				slices.Sort(paths)
				store := openStoreWithLinks(t, fs, nil)
				reviewAllReleases(t, store, peer)
				requireIntact(t, store, model{deliveries: confirmed})
				// From here on only the files have the links.
				requireNoError(t, store.ArchivePeriods(t.Context(), startTime.Add(2*time.Hour), failFetch))
				requireNoError(t, store.Close())
				store = openStoreWithLinks(t, fs, nil)
				if hasAdvanced, err := store.ReviewReleases(t.Context(), nil); hasAdvanced || err != nil {
					t.Errorf("result is %t and %v after the review, expected false and nil", hasAdvanced, err)
				}
				requireIntact(t, store, model{deliveries: confirmed})
				actual := slices.DeleteFunc(listPeriodFiles(fs), func(path string) bool { return strings.Contains(path, "superseded") })
				for index, path := range actual {
					actual[index] = strings.Replace(periodfile.File{Name: path}.GetNameWithoutWriteID(), "Z.r1_", "Z_", 1)
				}
				if slices.Sort(actual); len(paths) < 2 || !slices.Equal(actual, paths) || !store.archive.hasRemovedLinks() {
					t.Errorf("files are %q, expected revisions of the several earlier ones, %q, and no local links", actual, paths)
				}
			})
		}
	}
}

func TestUpgradeKeepsArchiveFilesThatNoPeerImproves(t *testing.T) {
	t.Parallel()
	confirmed, unconfirmed := buildConfirmedChain(100)
	for _, links := range [][]evidence.Delivery{confirmed, unconfirmed} {
		fs := copyWithoutReview(t, links, testRetention, 4)
		store := openStoreWithLinks(t, fs, nil)
		reviewAllReleases(t, store, openStoreWithLinks(t, vfs.NewMem(), links))
		requireIntact(t, store, model{deliveries: links})
		if count := countSupersededFiles(fs, store); count > 0 {
			t.Errorf("%d files are superseded, expected none", count)
		}
	}
}

// A backup to which files are only added has both revisions of a rewritten file.
func TestBackupOfNewArchiveFilesRestoresTheReviewedCertificates(t *testing.T) {
	t.Parallel()
	confirmed, stripped := buildConfirmedChain(100)
	for index := range 50 {
		stripped[index].Certificate = nil
	}
	peer := openStoreWithLinks(t, vfs.NewMem(), confirmed)
	fs, backup := copyWithoutReview(t, stripped, testRetention, 4), map[string][]byte{}
	for _, path := range listPeriodFiles(fs) {
		file, err := fs.Open(path)
		requireNoError(t, err)
		backup[path], err = io.ReadAll(file)
		requireNoError(t, errors.Join(err, file.Close()))
	}
	writeArchiveFile := func(path string, content []byte) {
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		_, err = file.Write(slices.Clone(content)) // In a race build, MemFS modifies the argument.
		requireNoError(t, errors.Join(err, file.Close()))
	}
	store := openStoreWithLinks(t, fs, nil)
	reviewAllReleases(t, store, peer)
	requireNoError(t, store.Close())
	for path, content := range backup {
		writeArchiveFile(path, content)
	}
	store = openStoreWithLinks(t, fs, nil)
	requireNoError(t, store.ArchivePeriods(t.Context(), startTime.Add(2*time.Hour), failFetch))
	requireIntact(t, store, model{deliveries: confirmed})
	requireNoError(t, store.Close())

	// The earlier file is all that remains of a damaged revision, so it needs another review.
	for path, content := range backup {
		writeArchiveFile(path, content)
	}
	for _, path := range listPeriodFiles(fs) {
		if backup[path] == nil {
			writeArchiveFile(path, []byte("damaged"))
		}
	}
	store = openStoreWithLinks(t, fs, nil)
	if _, err := readStream(store, StreamOptions{}); !errors.Is(err, ErrDamaged) {
		t.Fatalf("error is %v, expected ErrDamaged instead of the earlier revision", err)
	}
	waitUntil(t, "the damaged revisions are superseded", func() bool {
		requireNoError(t, store.ArchivePeriods(t.Context(), startTime.Add(2*time.Hour), failFetch))
		_, err := readStream(store, StreamOptions{})
		return err == nil
	})
	requireNoError(t, store.Close())
	store = openStoreWithLinks(t, fs, nil)
	reviewAllReleases(t, store, peer)
	requireIntact(t, store, model{deliveries: confirmed})
}
