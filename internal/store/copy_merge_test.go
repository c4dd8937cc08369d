package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// addFilesOfLinks adds to the archive directory of fs a file with links for each of originals, under a name that starts with prefix.
func addFilesOfLinks(t *testing.T, fs vfs.FS, originals []string, links []evidence.Delivery, prefix string) {
	t.Helper()
	source := copyWithoutReview(t, links, testRetention, 4)
	for index, path := range listPeriodFiles(source) {
		name := prefix + path[len(path)-len("_000000000000-000000000000.export"):]
		requireNoError(t, vfs.CopyAcrossFS(source, path, fs, fs.PathJoin(fs.PathDir(originals[index]), name)))
	}
}

// No peer has a confirmation that the files of a restored backup lack.
func TestRedundantFilesKeepTheirEarliestReleaseTimes(t *testing.T) {
	t.Parallel()
	confirmed, unconfirmed := buildConfirmedChain(100)
	// Each of these lacks every second confirmation, and has one that is a second later instead.
	halves := [2][]evidence.Delivery{slices.Clone(confirmed), slices.Clone(confirmed)}
	for index := 1; index < len(confirmed); index += 2 {
		link := &halves[index/2%2][index]
		link.Certificate = testGroup.Confirm(link.Stamp.Latest.Add(time.Second), link.Ready)
	}
	const firstName, secondName = "2000-01-01T000000Z", "2000-01-01T000001Z"
	for name, files := range map[string]map[string][]evidence.Delivery{
		"the first name is better":       {firstName: confirmed, secondName: unconfirmed},
		"the second name is better":      {firstName: unconfirmed, secondName: confirmed},
		"the earlier revision is better": {firstName + ".r1": unconfirmed, secondName: confirmed},
		"each is better in some links":   {firstName: halves[0], secondName: halves[1]},
	} {
		for _, isReviewFirst := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, review first %t", name, isReviewFirst), func(t *testing.T) {
				t.Parallel()
				fs := copyWithoutReview(t, confirmed, testRetention, 4)
				originals := listPeriodFiles(fs)
				for prefix, links := range files {
					addFilesOfLinks(t, fs, originals, links, prefix)
				}
				for _, path := range originals {
					requireNoError(t, fs.Remove(path))
				}
				store := openStoreWithLinks(t, fs, nil)
				if isReviewFirst {
					reviewAllReleases(t, store, openStoreWithLinks(t, vfs.NewMem(), unconfirmed))
				}
				requireNoError(t, store.ArchivePeriods(t.Context(), startTime.Add(2*time.Hour), failFetch))
				requireIntact(t, store, model{deliveries: confirmed})
				requirePeriodFiles(t, fs, model{deliveries: confirmed})
			})
		}
	}
}

// The backup has two sets of files that were written with different periods. No peer has a confirmation.
func TestFilesWithOtherBoundsShareTheirEarliestReleaseTimes(t *testing.T) {
	t.Parallel()
	confirmed, unconfirmed := buildConfirmedChain(100)
	for _, period := range []time.Duration{time.Second, 1300 * time.Millisecond, 3 * time.Second, 5 * time.Second} {
		for name, sets := range map[string][2][]evidence.Delivery{"added": {unconfirmed, confirmed}, "present": {confirmed, unconfirmed}} {
			t.Run(fmt.Sprintf("period %s, the %s files are better", period, name), func(t *testing.T) {
				t.Parallel()
				retention := testRetention
				retention.Period = period
				fs, source := copyWithoutReview(t, sets[0], testRetention, 4), copyWithoutReview(t, sets[1], retention, 4)
				storeDirectory := fs.PathDir(fs.PathDir(listPeriodFiles(fs)[0]))
				for _, path := range listPeriodFiles(source) {
					target := fs.PathJoin(storeDirectory, fs.PathBase(fs.PathDir(path)), fs.PathBase(path))
					requireNoError(t, vfs.CopyAcrossFS(source, path, fs, target))
				}
				peer := openStoreWithLinks(t, vfs.NewMem(), unconfirmed)
				mergeFiles := func() []string {
					store := openStoreWithLinks(t, fs, nil)
					requireNoError(t, store.ArchivePeriods(t.Context(), startTime.Add(2*time.Hour), failFetch))
					requireIntact(t, store, model{deliveries: confirmed})
					reviewAllReleases(t, store, peer)
					requireIntact(t, store, model{deliveries: confirmed})
					requireNoError(t, store.Close())
					return listPeriodFiles(fs)
				}
				mergeFiles()
				mergeFiles() // It moves aside the files that the revisions cover.
				if expected, actual := mergeFiles(), mergeFiles(); !slices.Equal(actual, expected) {
					t.Errorf("files are %q after another restart, expected %q", actual, expected)
				}
			})
		}
	}
}
