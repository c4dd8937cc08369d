package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// An operator replaces a damaged file by an intact copy while the restored group awaits a member.
func TestRestoreUsesTheReplacementOfADamagedFile(t *testing.T) {
	t.Parallel()
	f := &adoptionFixture{workload: newWorkload(0), t: t, fs: vfs.NewMem()}
	f.model.deliveries = extendBranch(nil, 1, 20, startTime)
	f.paths = archiveBranch(t, f.fs, f.model.deliveries)
	var intact []byte
	editFile(t, f.fs, f.paths[1], func(content []byte) []byte {
		intact = slices.Clone(content)
		content[len(content)/2] ^= 1
		return content
	})
	store := openRetainingStore(t, f.fs, testRetention)
	listRemainingHoles := func() []Hole {
		requireNoError(t, f.importArchive(store))
		listAllDamage(t, store, f.model.deliveries)
		_, err := store.RepairFromFiles(t.Context())
		requireNoError(t, err)
		return store.ListDamage()
	}
	if len(listRemainingHoles()) == 0 {
		t.Fatal("the store lists no damage, expected the links of the damaged file")
	}
	editFile(t, f.fs, f.paths[1], func([]byte) []byte { return intact })
	var violation error
	if holes := listRemainingHoles(); len(holes) > 0 {
		violation = fmt.Errorf("the holes are %v after the replacement of %s, expected none", holes, f.paths[1])
	}
	knownbug.ExpectFailure(t, "F584", violation)
}
