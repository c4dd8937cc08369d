package store

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/knownbug"
)

func TestLossOfALogAndItsSyncMarkIsRecorded(t *testing.T) {
	if !isLossRecorded(t, logPrefix) {
		t.Fatal("RecordLoss is not called for an emptied log with an intact sync mark")
	}
	var violation error
	if !isLossRecorded(t, logPrefix, syncMarkPrefix) {
		violation = errors.New("RecordLoss is not called for an emptied log with an emptied sync mark")
	}
	knownbug.ExpectFailure(t, "F329", violation)
}

// isLossRecorded reports whether a crashed store calls Options.RecordLoss after its files with prefixes were emptied.
func isLossRecorded(t *testing.T, prefixes ...string) (isRecorded bool) {
	t.Helper()
	fs := vfs.NewCrashableMem()
	original, err := openStore(newTestOptions(fs), smallTuning)
	requireNoError(t, err)
	requireNoError(t, original.Commit([]Write{{}}))
	image := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
	requireNoError(t, original.Close())
	names, err := original.directory.listFiles(prefixes...)
	requireNoError(t, err)
	for _, name := range names {
		file, err := image.Create(original.directory.getPath(name), vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		requireNoError(t, file.Close())
	}
	options := newTestOptions(image)
	options.RecordLoss = func(uint64, bool) error {
		isRecorded = true
		return nil
	}
	recovered, err := openStore(options, smallTuning)
	requireNoError(t, err)
	requireNoError(t, recovered.Close())
	return isRecorded
}
