package periodfile

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// The only period file of the later epoch is damaged from its first byte, so only ROSTERS shows that epoch.
func TestDamagedRostersAreWrittenAgain(t *testing.T) {
	t.Parallel()
	const groupSize = 100
	fileSystem, first := disktest.Adapt(vfs.NewMem()), testroster.NewFirstEpoch(4)
	second := first.Adopt(first.NewSuccessor(nil, nil), first.GetStartHeads(), evidence.Time(1_800_000_000e9))
	earlier := NewDirectory(fileSystem, "/archive/epoch-1-0", first.File, groupSize)
	later := NewDirectory(fileSystem, "/archive/epoch-2-0", second.File, groupSize)
	damageFile := func(path string) error {
		file, err := fileSystem.Create(path)
		if err != nil {
			return err
		}
		_, err = file.Write([]byte("damaged"))
		return errors.Join(err, file.Close())
	}
	requireEpochCount := func(expected int, steps ...error) {
		t.Helper()
		epochs, err := earlier.ListLaterEpochs(0)
		if err = errors.Join(append(steps, err)...); err != nil || len(epochs) != expected {
			t.Fatalf("ListLaterEpochs has %d results and the error %v, expected %d and none", len(epochs), err, expected)
		}
	}
	requireEpochCount(1, fileSystem.MkdirAll("/archive", 0o700), MarkRoot(fileSystem, "/archive"), later.RecordRosters())
	periodPath := later.getGroupPath(0, "file_"+Span{End: 1}.formatNumbers()+exportExtension)
	requireEpochCount(1, fileSystem.MkdirAll(later.getGroupPath(0), 0o700), damageFile(periodPath))
	requireEpochCount(0, damageFile(later.path+"/"+rostersName))
	later.RecheckRosters()
	requireEpochCount(1, later.RecordRosters())
}
