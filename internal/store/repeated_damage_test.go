package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// TestRepeatedDamageKeepsReadsAndCursorsExact zeroes random ranges of all three kinds of file, also before the previous damage is repaired.
func TestRepeatedDamageKeepsReadsAndCursorsExact(t *testing.T) {
	for seed := range uint64(*crashSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			load, random := newWorkload(seed), rand.New(rand.NewPCG(seed, 2))
			fs := createHistory(t, load, 25)
			store := openTestStore(t, fs)
			earlier := readAllRecords(t, store)
			for range 4 {
				requireNoError(t, store.Close())
				for _, name := range listTestFiles(t, fs, archivePrefix, rowsPrefix, runPrefix) {
					content := readTestFile(t, fs, name)
					for remainingCount := random.IntN(4); remainingCount > 0; remainingCount-- {
						start := random.IntN(len(content))
						clear(content[start:min(len(content), start+random.IntN(len(content)/3+1))])
					}
					writeTestFile(t, fs, name, content)
				}
				store = openTestStore(t, fs)
				checkUnorderedReads(t, store, load.model)
				load.commitRandom(t, store, 2)
				_ = store.Repair(load.model.deliveries[:random.IntN(len(load.model.deliveries))]) // It fails during a rebuild.
				checkUnorderedReads(t, store, load.model)
			}
			repairUntilIntact(t, store, adoptDeliveryOrder(t, store, load.model))
			for index, record := range earlier {
				rest, err := readStream(store, StreamOptions{Cursor: record.Cursor.String()})
				if errors.Is(err, ErrCursorInvalid) {
					continue
				}
				requireNoError(t, err)
				digests := map[evidence.Digest]bool{}
				for _, seen := range slices.Concat(earlier[:index+1], rest) {
					digests[seen.Digest] = true
				}
				if count := len(load.model.listRecords(Filter{})); len(digests) != count || index+1+len(rest) != count {
					t.Fatalf("cursor %d resumes with %d records, expected the other %d", index, len(rest), count-index-1)
				}
			}
		})
	}
}
