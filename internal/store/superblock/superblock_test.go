package superblock

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// testDirectory is a data directory whose stores, one for each epoch, exist only as their versions.
type testDirectory struct {
	t      *testing.T
	path   string
	stores []StoreVersion
	*Superblock
}

// newDirectory returns an empty directory with epochCount stores.
func newDirectory(t *testing.T, path string, epochCount int) *testDirectory {
	t.Helper()
	d := &testDirectory{t: t, path: path}
	for index := range uint64(epochCount) {
		d.stores = append(d.stores, StoreVersion{Lineage: 0xa0 + index})
	}
	d.Superblock = d.openSuperblock(true)
	return d
}

func newRejoinedDirectory(t *testing.T, epochCount int) *testDirectory {
	t.Helper()
	d := newDirectory(t, t.TempDir(), epochCount)
	d.commitVote()
	return d
}

func (d *testDirectory) openSuperblock(isEmpty bool) *Superblock {
	return Open(Options{
		Directory: d.path, LastEpoch: uint64(len(d.stores)), IsEmpty: isEmpty, IsCopy: MarkIfRestored(d.path, !isEmpty),
		FindStore: func(epoch uint64) (StoreVersion, bool) {
			if epoch > uint64(len(d.stores)) {
				return StoreVersion{}, false
			}
			return d.stores[epoch-1], true
		},
	})
}

// commitVote is a commit after the rejoin in the last epoch.
func (d *testDirectory) commitVote() {
	d.t.Helper()
	requireNoError(d.t, d.PrepareCommit(uint64(len(d.stores)), true))
	last := &d.stores[len(d.stores)-1]
	last.CommitCount, last.IsSynced = last.CommitCount+1, true
}

// restartNode requires the state expected after each of two starts.
func (d *testDirectory) restartNode(expected wire.VoterState) {
	d.t.Helper()
	for index := range 2 {
		if d.Superblock = d.openSuperblock(false); d.GetState() != expected {
			d.t.Fatalf("state after start %d is %d, expected %d", index, d.GetState(), expected)
		}
		requireNoError(d.t, d.PrepareCommit(uint64(len(d.stores)), false))
	}
}

func (d *testDirectory) getFilePath() string { return filepath.Join(d.path, FileName) }

// backUpFile returns a function that overwrites the superblock with its present text, as `cp` does.
func (d *testDirectory) backUpFile() (restoreInPlace func()) {
	d.t.Helper()
	text, err := os.ReadFile(d.getFilePath())
	requireNoError(d.t, err)
	return func() { requireNoError(d.t, os.WriteFile(d.getFilePath(), text, 0o600)) }
}

func TestNewDirectoryIsEmptyUntilARejoinCompletes(t *testing.T) {
	d := newDirectory(t, t.TempDir(), 1)
	d.restartNode(wire.VoterEmpty)
	d.commitVote()
	d.restartNode(wire.VoterIntact)
}

func TestCopyIsRestoredUntilARejoinCompletes(t *testing.T) {
	d, copied := newRejoinedDirectory(t, 1), t.TempDir()
	requireNoError(t, os.CopyFS(copied, os.DirFS(d.path)))
	d.path = copied
	d.restartNode(wire.VoterRestored)
	d.commitVote()
	requireNoError(t, os.Chmod(d.getFilePath(), 0o400))
	d.restartNode(wire.VoterIntact)

	renamed := filepath.Join(t.TempDir(), "renamed")
	if requireNoError(t, os.Rename(copied, renamed)); IsMarked(renamed) {
		t.Error("the identity of the superblock depends on its path")
	}
}

func TestOperatorsMarkOutlastsARenewal(t *testing.T) {
	for _, mark := range []string{"restored\n", "restored\r\n", ""} {
		d := newRejoinedDirectory(t, 1)
		requireNoError(t, os.WriteFile(d.getFilePath(), []byte(mark), 0o600))
		requireNoError(t, d.Renew())
		d.restartNode(wire.VoterRestored)
	}
}

func TestBackupOfAStoppedNodeThatIsRestoredInPlaceIsACopy(t *testing.T) {
	d := newRejoinedDirectory(t, 1)
	restoreInPlace := d.backUpFile()
	d.openSuperblock(false)
	restoreInPlace()
	d.restartNode(wire.VoterRestored)
}

func TestBackupOfARunningNodeThatIsRestoredInPlaceIsACopy(t *testing.T) {
	d := newRejoinedDirectory(t, 1)
	restoreInPlace := d.backUpFile()
	if requireNoError(t, d.Renew()); IsMarked(d.path) {
		t.Fatal("a renewed superblock is not intact")
	}
	restoreInPlace()
	d.commitVote()
	requireNoError(t, d.Renew())
	d.restartNode(wire.VoterRestored)
}

func TestCommitsStopWhileTheFileCannotBeRenewed(t *testing.T) {
	d := newRejoinedDirectory(t, 1)
	temporaryPath := d.getFilePath() + ".new"
	requireNoError(t, os.MkdirAll(filepath.Join(temporaryPath, "entry"), 0o700))
	if d.Renew() == nil || d.PrepareCommit(1, true) == nil {
		t.Errorf("Renew or PrepareCommit succeeds although %s cannot be written", temporaryPath)
	}
	requireNoError(t, os.RemoveAll(temporaryPath))
	d.commitVote()
	d.restartNode(wire.VoterIntact)
}
