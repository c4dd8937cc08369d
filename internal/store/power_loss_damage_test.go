package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// The power loss undoes the sync mark, which is a later write than the frame.
func TestLastLogFrameThatAPowerLossDamagesIsReported(t *testing.T) {
	t.Parallel()
	fs, load := vfs.NewCrashableMem(), newWorkload(3)
	store := openTestStore(t, fs)
	number, _, _ := store.writer.Load().log.GetPosition()
	load.commitWrites(t, store, load.generateCommit(false))
	image := fs.CrashClone(vfs.CrashCloneCfg{})
	exceedParity(t, image, formatFileName(logPrefix, number))
	restarted := openTestStore(t, image)
	if store.IsEmpty() || !restarted.IsEmpty() {
		t.Fatalf("heads are %v before and %v after the damage, expected the loss of all links", store.GetHeads(), restarted.GetHeads())
	}
	var violation error
	if restarted.GetStats().DamageCount == 0 {
		violation = errors.New("the links of a synced commit are lost, and DamageCount is 0")
	}
	knownbug.ExpectFailure(t, "K7", violation)
}
