package store

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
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
	truncateStoreFiles(t, image, original, prefixes...)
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

func TestLossWithoutASyncMarkCountsAsDamageAfterAFailedRecord(t *testing.T) {
	for _, prefix := range []string{logPrefix, manifestPrefix, syncMarkPrefix} {
		fs := vfs.NewCrashableMem()
		options := newTestOptions(fs)
		original, err := openStore(options, smallTuning)
		requireNoError(t, err)
		requireNoError(t, errors.Join(original.Commit([]Write{{}}), original.Close()))
		original, err = openStore(options, smallTuning)
		requireNoError(t, err)
		requireNoError(t, original.Close())
		truncateStoreFiles(t, fs, original, prefix, syncMarkPrefix)

		isRecorded, recordError := false, errors.New("disk is full")
		options.RecordLoss = func(_ uint64, isDamaged bool) error {
			isRecorded = isDamaged && recordError == nil
			return recordError
		}
		recovered, err := openStore(options, smallTuning)
		requireNoError(t, err)
		recordError = nil
		_, err = recovered.Recover()
		requireNoError(t, errors.Join(err, recovered.Close()))
		if expected := prefix != syncMarkPrefix; isRecorded != expected {
			t.Errorf("isDamaged is %t after the loss of %s*, expected %t", isRecorded, prefix, expected)
		}
	}
}

// truncateStoreFiles empties the files of original with prefixes in fs.
func truncateStoreFiles(t *testing.T, fs vfs.FS, original *Store, prefixes ...string) {
	t.Helper()
	names, err := original.directory.listFiles(prefixes...)
	requireNoError(t, err)
	for _, name := range names {
		file, err := fs.Create(original.directory.getPath(name), vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		requireNoError(t, file.Close())
	}
}
