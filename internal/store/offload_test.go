package store

import (
	"errors"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/store/framing"
	"github.com/hillcrest-clearing/quorate/internal/store/wal"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/durable"
)

// commitSnapshot commits a snapshot of links, and waits for its checkpoint.
func commitSnapshot(t *testing.T, store *Store, links ...*evidence.Link) {
	t.Helper()
	isIdle := store.writer.Load().log.IsSpareReady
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
	flipBit(t, fs, formatFileName(offloadPrefix, 0), wal.FrameHeaderSize+100)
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

func TestOffloadFileHoldsASharedCertificateOnce(t *testing.T) {
	const linkCount = 32
	store := openTestStore(t, vfs.NewMem())
	var openings []evidence.Entry
	for incarnation := range uint64(evidence.MaxBlockEntryCount) {
		openings = append(openings, testGroup.SignOpening(0, 1+incarnation, evidence.Head{}))
	}
	echoes := []*evidence.Certificate{
		testGroup.Certify(startTime, openings...), testGroup.Certify(startTime+1, openings...),
	}
	var links, stripped []*evidence.Link
	for index, opening := range openings[:linkCount] {
		link := testGroup.SignLink(evidence.Head{}, opening, echoes[index%len(echoes)])
		links, stripped = append(links, link), append(stripped, durable.StripLink(link))
	}
	requireNoError(t, store.Commit([]Write{{Locks: Locks{Links: links}, Offloaded: links}}))
	limit := int64(linkCount*2*framing.BlockSize + 2*len(echoes)*echoes[0].EstimateSize())
	if size := store.directory.measureFiles(offloadPrefix); size > limit {
		t.Errorf("offload file has %d bytes, expected at most %d", size, limit)
	}
	commitSnapshot(t, store, stripped[1:]...)
	_, err := store.Recover()
	requireNoError(t, err)
	for _, link := range links[1:] {
		read, err := store.ReadOffloadedLinks([]evidence.Digest{link.Ready.Digest})
		requireNoError(t, err)
		if len(read) != 1 || read[0].Echo.Digest != link.Echo.Digest || read[0].Stamp != link.Stamp {
			t.Fatalf("links are %+v, expected %+v", read, link)
		}
	}
}

// A released link can be locked again as the ancestor of a higher opening entry.
func TestRepeatedOffloadsOfOneLinkRequestASnapshot(t *testing.T) {
	store, err := Open(newTestOptions(vfs.NewMem()))
	requireNoError(t, err)
	defer store.Close()
	opening := testGroup.SignOpening(0, 1, evidence.Head{})
	head := testGroup.SignLink(evidence.Head{}, opening, testGroup.Certify(startTime, opening)).GetHead()
	batch := testGroup.SignBatch(0, head, startTime, evidence.Content{Body: make([]byte, evidence.MaxBodySize)})
	links := []*evidence.Link{testGroup.SignLink(head, batch, testGroup.Certify(startTime, batch))}
	commitSnapshot(t, store)
	for !store.NeedsSnapshot() {
		requireNoError(t, store.Commit([]Write{{Locks: Locks{Links: links}, Offloaded: links}}))
		if size, limit := store.directory.measureFiles(offloadPrefix), 5*store.tuning.maxLogSize; size > limit {
			t.Fatalf("offload files have %d bytes, expected at most %d", size, limit)
		}
	}
	commitSnapshot(t, store)
	requireNoError(t, store.Commit([]Write{{}}))
	if size := store.directory.measureFiles(offloadPrefix); size != 0 || store.NeedsSnapshot() {
		t.Errorf("offload files have %d bytes and NeedsSnapshot is %t, expected 0 and false",
			size, store.NeedsSnapshot())
	}
}
