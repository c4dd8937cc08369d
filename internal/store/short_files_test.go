package store

import (
	"testing"
)

// The file that loses its content is the one that the next flush continues.
func TestFileLostUnderRunningStoreIsRepaired(t *testing.T) {
	for name, test := range map[string]struct{ isDeleted, isRestarted bool }{
		"truncated": {}, "deleted": {isDeleted: true},
		"truncated, then restarted": {isRestarted: true}, "deleted, then restarted": {isDeleted: true, isRestarted: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			load := newWorkload(7)
			fs := createHistory(t, load, 30)
			store, names := openTestStore(t, fs), listTestFiles(t, fs, archivePrefix)
			if last := names[len(names)-1]; test.isDeleted {
				requireNoError(t, fs.Remove(fs.PathJoin(testDirectory, last)))
			} else {
				writeTestFile(t, fs, last, nil)
			}
			if test.isRestarted {
				load.commitRandom(t, store, 1)
				_ = store.Close() // Its checkpoint meets the loss.
				// A crash before the rebuild leaves only what the start has stored.
				store = openTestStore(t, fs)
				writer := store.writer.Load()
				writer.manifestMutex.Lock() // The rebuild writes manifests in the background.
				loaded, err := store.readManifest()
				writer.manifestMutex.Unlock()
				if err != nil || !loaded.hasUnindexed {
					t.Errorf("the manifest has the error %v or requires no rebuild, expected that it requires one", err)
				}
			} else {
				requireErrorText(t, store.CheckFiles(), "missing or truncated files: "+names[len(names)-1])
				_, err := store.Recover()
				requireNoError(t, err)
			}
			waitUntil(t, "the lost links are listed for repair", func() bool { return len(store.GetDamage()) > 0 })
			repairUntilIntact(t, store, load.model)
			requireNoError(t, store.CheckFiles())
		})
	}
}
