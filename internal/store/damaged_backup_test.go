package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/framing"
)

// buildIncarnations returns a chain of sender 0 with incarnationCount opening entries, each followed by three batches.
func buildIncarnations(incarnationCount uint64) (links []evidence.Delivery) {
	heads := make([]evidence.Head, testGroup.GetMemberCount())
	for incarnation := range incarnationCount {
		links = append(links, testGroup.Deliver(heads, startTime, testGroup.SignOpening(0, incarnation+1, heads[0]))...)
		for range 3 {
			links = append(links, testGroup.Deliver(heads, startTime, testGroup.SignBatch(0, heads[0], startTime, evidence.Content{}))...)
		}
	}
	return links
}

func requireLinks(t *testing.T, store *Store, expected []evidence.Delivery) {
	t.Helper()
	for _, link := range expected {
		found, err := store.FindSuppliedLink(0, link.Ready.Height-1, time.Now().Add(time.Hour))
		if err != nil || found == nil || found.Ready.Digest != link.Ready.Digest {
			t.Errorf("the store does not supply the link at height %d, and has the error %v", link.Ready.Height, err)
		}
	}
}

// The first record is the digest of the first opening entry.
func TestDamagedOpeningDigestMakesNoLaterLinkUnreadable(t *testing.T) {
	t.Parallel()
	for _, incarnationCount := range []uint64{1, 2} {
		for _, isOpeningDamaged := range []bool{false, true} {
			t.Run(fmt.Sprint(incarnationCount, " incarnations, damaged opening ", isOpeningDamaged), func(t *testing.T) {
				t.Parallel()
				fs, links := vfs.NewMem(), buildIncarnations(incarnationCount)
				store, name := openTestStore(t, fs), formatFileName(archivePrefix, 0)
				requireNoError(t, store.Commit([]Write{{Deliveries: links}}))
				opening, err := readArchive(store, func(a *archive) (*row, error) { return a.readRow(0) })
				requireNoError(t, errors.Join(err, store.Close()))
				if flipBit(t, fs, name, framing.HeaderSize+2); isOpeningDamaged {
					flipBit(t, fs, name, opening.offset+framing.HeaderSize+2)
				}
				store = openTestStore(t, fs)
				requireNoError(t, store.Repair(links[:1])) // An older backup has only that link.
				requireLinks(t, store, links)
			})
		}
	}
}

func TestBackupKeepsTheLinksAfterADamagedLogFrame(t *testing.T) {
	t.Parallel()
	fs, links := vfs.NewCrashableMem(), buildIncarnations(1)
	store := openTestStore(t, fs)
	for _, link := range links {
		requireNoError(t, store.Commit([]Write{{Deliveries: []evidence.Delivery{link}}}))
	}
	image := fs.CrashClone(vfs.CrashCloneCfg{})
	number, _, _ := store.writer.Load().log.GetPosition()
	exceedParity(t, image, formatFileName(logPrefix, number))
	options := newTestOptions(image)
	options.IsCopy = true
	store, err := openStore(options, smallTuning)
	requireNoError(t, err)
	defer store.Close()
	waitUntil(t, "the rebuild", func() bool { return !store.IsRebuilding() })
	if holes := store.ListDamage(); !slices.Equal(holes, []Hole{{0, 1, 1}}) {
		t.Errorf("the holes are %v, expected only height 1", holes)
	}
	requireLinks(t, store, links[1:])
	waitUntil(t, "the repair", func() bool { return store.Repair(links[:1]) == nil && store.HasAllLinks() })
	requireLinks(t, store, links)
}

func TestHeadFileIsACopyOfItsLink(t *testing.T) {
	t.Parallel()
	store, links := openTestStore(t, vfs.NewMem()), buildIncarnations(1)
	_, err := store.StartAbove(links[3:], startTime)
	requireNoError(t, err)
	missing := store.ListUnfetchedLinks()
	if len(missing) != 1 || missing[0].LastHeight != 3 || missing[0].LastSequence != 2 {
		t.Fatalf("the missing links are %+v, expected those up to height 3 and sequence 2", missing)
	}
	store.SetLosses(missing)
	if isComplete, err := store.FetchOlderLinks(t.Context(), failFetch); !isComplete || store.CountUnfetched() > 0 {
		t.Fatalf("the history is incomplete after the error %v, expected that the head file completes it", err)
	}
	requireLinks(t, store, links[3:])
}

func TestRestartForgetsNoDamagedFile(t *testing.T) {
	t.Parallel()
	_, fs, store := openMovedHistory(t)
	requireNoError(t, store.Close())
	editFile(t, fs, listPeriodFiles(fs)[0], func([]byte) []byte { return nil })
	store = openRetainingStore(t, fs, testRetention)
	if err := readMovedLink(store, 0); !errors.Is(err, ErrDamaged) {
		t.Fatalf("the error is %v, expected ErrDamaged", err)
	}
	for sender := range store.GetHeads() {
		_, err := store.FindSuppliedLink(sender, 0, time.Now().Add(time.Hour))
		requireNoError(t, err)
	}
	expected := listDamagedLinks(store, maxSuspectCount)
	requireNoError(t, store.Close())
	store = openRetainingStore(t, fs, testRetention)
	if store.RecheckDamage(t.Context()); len(expected) == 0 || !slices.Equal(listDamagedLinks(store, maxSuspectCount), expected) {
		t.Errorf("the missing links are %+v, expected %+v as before the restart", listDamagedLinks(store, maxSuspectCount), expected)
	}
}

func TestDamageThatNobodyHasReadIsListedAsMissing(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	store := openTestStore(t, fs)
	requireNoError(t, store.Commit([]Write{{Deliveries: buildIncarnations(1)}}))
	damaged, err := readArchive(store, func(a *archive) (*row, error) { return a.readRow(1) })
	requireNoError(t, errors.Join(err, store.Close()))
	name := formatFileName(archivePrefix, uint64(damaged.offset/smallTuning.segmentSize))
	flipBit(t, fs, name, damaged.offset%smallTuning.segmentSize+framing.HeaderSize+2)
	store = openTestStore(t, fs)
	if store.CheckLinks(t.Context(), func() bool { return false }) || len(store.ListDamage()) > 0 {
		t.Fatal("the check is complete or has read a link, expected that it ends at once")
	}
	if !store.CheckLinks(t.Context(), func() bool { return true }) || len(listDamagedLinks(store, 1)) == 0 {
		t.Error("the store lists no missing link, expected height 2")
	}
	if _, err := store.NewLinkReader().ReadLink(t.Context(), 0, 2); store.ClassifyRead(err) != ReadWrong {
		t.Fatalf("the read of height 2 has the error %v, expected damage", err)
	}
}

func TestDamagedFileThatNobodyHasReadIsListedAsMissing(t *testing.T) {
	t.Parallel()
	_, fs, store := openMovedHistory(t)
	requireNoError(t, store.Close())
	editFile(t, fs, listPeriodFiles(fs)[0], func([]byte) []byte { return nil })
	store = openRetainingStore(t, fs, testRetention)
	if !store.CheckLinks(t.Context(), func() bool { return true }) {
		t.Fatal("the check is incomplete, expected that it reads all links")
	}
	found := listDamagedLinks(store, maxSuspectCount)
	for sender := range store.GetHeads() {
		_, err := store.FindSuppliedLink(sender, 0, time.Now().Add(time.Hour))
		requireNoError(t, err)
	}
	if expected := listDamagedLinks(store, maxSuspectCount); len(expected) == 0 || !slices.Equal(found, expected) {
		t.Errorf("the missing links are %+v, expected %+v", found, expected)
	}
}
