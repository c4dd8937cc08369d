package history

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// closeAboveShortChain returns a function that opens the first epoch as a closed one, whose store lacks the end of a chain.
func closeAboveShortChain(t *testing.T) (f *forkFixture, restart func() *Part) {
	t.Helper()
	f, directory := newForkFixture(t), t.TempDir()
	f.reopenOnDisk(t, directory, f.epoch.File)
	if err := f.GetLastPart().Store.Commit([]store.Write{{Deliveries: slices.Concat(f.opening, f.halt[:1])}}); err != nil {
		t.Fatal(err)
	}
	heads := f.epoch.GetStartHeads()
	heads[0] = f.halt[len(f.halt)-1].GetHead()
	adopted := f.epoch.Adopt(f.epoch.NewSuccessor(nil, nil), heads, now).File
	return f, func() *Part {
		f.reopenOnDisk(t, directory, adopted)
		part := f.ListParts()[0]
		part.RequireChainProofs()
		return part
	}
}

func TestChainThatWasDeliveredBeforeTheClosingNeedsNoProof(t *testing.T) {
	t.Parallel()
	f, restart := closeAboveShortChain(t)
	for range 2 {
		restart()
		requireValue(f.GetRecord(0, 1))
	}
}

func TestShortChainIsRefusedUntilItsProofIsStored(t *testing.T) {
	t.Parallel()
	f, restart := closeAboveShortChain(t)
	// An earlier release knows the closing, and has no such file.
	if err := os.Remove(filepath.Join(restart().Directory, unprovenChainsName)); err != nil {
		t.Fatal(err)
	}
	answerWith := func(digest evidence.Digest) FindDigestsFunc {
		return func(heights map[int]uint64) map[int]evidence.Digest {
			if heights[0] != f.halt[0].Ready.Height {
				return nil
			}
			return map[int]evidence.Digest{0: digest}
		}
	}
	part := restart()
	part.ProveChains(func(map[int]uint64) map[int]evidence.Digest { return nil })
	f.checkReadsFail(t)
	if trusted := part.ListTrustedLinks(t.Context(), 0, 1); slices.Contains(trusted, f.halt[0].GetHead().Position) {
		t.Errorf("the trusted links are %v, expected no stored one", trusted)
	}

	part = restart()
	part.ProveChains(answerWith(evidence.Digest{1}))
	f.checkReadsFail(t)
	if _, forkedMembers := part.CompareHeads(); !slices.Equal(forkedMembers, []int{0}) {
		t.Errorf("the forked members are %v, expected 0", forkedMembers)
	}

	restart().ProveChains(answerWith(f.halt[0].Ready.Digest))
	requireValue(f.GetRecord(0, 1))
	restart()
	requireValue(f.GetRecord(0, 1))
}

func TestLossOfTheNextEpochsFilesProvesNoChain(t *testing.T) {
	t.Parallel()
	for pattern, hasList := range map[string]bool{"epoch-2/manifest-*": false, "epoch-2": true} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			f, restart := closeAboveShortChain(t)
			directory := restart().Directory
			if err := os.Remove(filepath.Join(directory, unprovenChainsName)); err != nil {
				t.Fatal(err)
			} else if hasList {
				restart().ProveChains(func(map[int]uint64) map[int]evidence.Digest { return nil })
			}
			f.reopenOnDisk(t, t.TempDir(), f.epoch.File) // It closes the stores in directory.
			for _, path := range requireValue(filepath.Glob(filepath.Join(directory, pattern))) {
				if err := os.RemoveAll(path); err != nil {
					t.Fatal(err)
				}
			}
			restart()
			f.checkReadsFail(t)
		})
	}
}

func TestSuperblockShowsTheLossOfTheNextEpochsDirectory(t *testing.T) {
	t.Parallel()
	f, restart := closeAboveShortChain(t)
	// A copy of the file has another identity than it states.
	text := []byte("inode 1 born 1\nepoch 2\nstore 9c41d07e52b3a6f8 commits 4\nseal 1\n")
	if err := os.WriteFile(filepath.Join(f.GetLastPart().Directory, "ORIGIN"), text, 0o600); err != nil {
		t.Fatal(err)
	}
	restart()
	f.checkReadsFail(t)
}
