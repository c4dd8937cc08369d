package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/durable"
)

// commitSnapshot commits a snapshot of links, and waits for its checkpoint.
func commitSnapshot(t *testing.T, store *Store, links ...*evidence.Link) {
	t.Helper()
	isIdle := store.writer.Load().log.isSpareReady.Load
	waitUntil(t, "the previous checkpoint ends", isIdle)
	requireNoError(t, store.Commit([]Write{{IsSnapshot: true, Locks: Locks{Links: links}}}))
	waitUntil(t, "the checkpoint ends", isIdle)
}

// openOffloadedStore returns a store whose only locks are links, stripped. Link i is in offload file i.
func openOffloadedStore(t *testing.T, fs vfs.FS) (store *Store, links []*evidence.Link) {
	t.Helper()
	store = openTestStore(t, fs)
	for sender := range 2 {
		opening := testGroup.SignOpening(sender, 1, evidence.Head{})
		added := []*evidence.Link{testGroup.SignLink(evidence.Head{}, opening, testGroup.Certify(startTime, opening))}
		requireNoError(t, store.Commit([]Write{{Locks: Locks{Links: added}, Offloaded: added}}))
		links = append(links, durable.StripLink(added[0]))
	}
	commitSnapshot(t, store, links...)
	return store, links
}

func TestCheckpointDeletesReleasedOffloadFiles(t *testing.T) {
	fs := vfs.NewMem()
	store, links := openOffloadedStore(t, fs)
	commitSnapshot(t, store, links[1])
	read, err := store.ReadOffloadedLinks([]evidence.Digest{links[0].Ready.Digest, links[1].Ready.Digest})
	requireNoError(t, err)
	if names := listTestFiles(t, fs, offloadPrefix); len(names) != 1 || len(read) != 1 || read[0].Ready.Sender != 1 {
		t.Errorf("files are %v and links %+v, expected only those of sender 1", names, read)
	}
	err = store.Commit([]Write{{IsSnapshot: true, Locks: Locks{Links: links}}})
	requireErrorText(t, err, "no earlier commit has offloaded it")
}

func TestParityCorrectsAnOffloadedLink(t *testing.T) {
	fs := vfs.NewMem()
	store, links := openOffloadedStore(t, fs)
	flipBit(t, fs, formatFileName(offloadPrefix, 0), logFrameHeaderSize+100)
	_, err := store.ReadOffloadedLinks([]evidence.Digest{links[0].Ready.Digest})
	requireNoError(t, err)
}

func TestDamagedOffloadedLinkIsReportedAndDroppedByRecovery(t *testing.T) {
	name := formatFileName(offloadPrefix, 0)
	for _, damage := range []func(vfs.FS){
		func(fs vfs.FS) { exceedParity(t, fs, name) },
		func(fs vfs.FS) { requireNoError(t, fs.Remove(fs.PathJoin(testDirectory, name))) },
	} {
		fs := vfs.NewMem()
		store, links := openOffloadedStore(t, fs)
		damage(fs)
		if _, err := store.ReadOffloadedLinks([]evidence.Digest{links[0].Ready.Digest}); !errors.Is(err, ErrDamaged) {
			t.Errorf("error is %v, expected ErrDamaged", err)
		}
		state, err := store.Recover()
		requireNoError(t, err)
		count := store.GetStats().DamageCount
		if count != 1 || len(state.Links) != 1 || state.Links[0].Ready.Sender != 1 {
			t.Errorf("DamageCount is %d and locks are %+v, expected 1 and that of sender 1", count, state.Links)
		}
	}
}
