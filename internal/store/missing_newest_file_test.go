package store

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// The names of the remaining files show no gap.
func TestImportWaitsForAMissingNewestFile(t *testing.T) {
	t.Parallel()
	f := &adoptionFixture{workload: newWorkload(0), t: t, fs: vfs.NewMem()}
	f.model.deliveries = extendBranch(nil, 1, 20, startTime)
	f.paths = archiveBranch(t, f.fs, f.model.deliveries)
	newestPath := f.paths[len(f.paths)-1]
	requireNoError(t, f.fs.Rename(newestPath, "/moved"))
	store := openRetainingStore(t, f.fs, testRetention)
	var violation error
	if err := f.importArchive(store); !errors.Is(err, periodfile.ErrMissing) {
		requireNoError(t, err)
		if count, total := store.archive.getLinkCount(), uint64(len(f.model.deliveries)); count < total {
			violation = fmt.Errorf("the import has ended with %d of %d links, expected that %s is missing", count, total, newestPath)
		}
	}
	knownbug.ExpectFailure(t, "F522", violation)
}
