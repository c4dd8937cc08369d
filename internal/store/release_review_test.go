package store

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/releasetime"
)

// buildConfirmedChain returns count links of sender 0, 100 ms apart. In confirmed each second one has a prompt
// confirmation, and in unconfirmed each has its ready certificate or, in a two-phase epoch, a late confirmation.
func buildConfirmedChain(count int) (confirmed, unconfirmed []evidence.Delivery) {
	heads := make([]evidence.Head, testGroup.GetMemberCount())
	unconfirmed = testGroup.Deliver(heads, startTime, testGroup.SignOpening(0, 1, heads[0]))
	var content evidence.Content
	if testGroup.IsTwoPhase() { // It takes the space of the echo certificate, so that a segment has as many links in both protocols.
		content.Body = make([]byte, 360)
	}
	for index := 1; index < count; index++ {
		now := startTime.Add(time.Duration(index) * 100 * time.Millisecond)
		unconfirmed = append(unconfirmed, testGroup.Deliver(heads, now, testGroup.SignBatch(0, heads[0], now, content))...)
	}
	for index, link := range unconfirmed {
		if testGroup.IsTwoPhase() {
			unconfirmed[index].Certificate = testGroup.Confirm(link.Stamp.Latest.Add(time.Minute), link.Ready)
		}
		if link.Certificate = nil; index%2 == 1 {
			link.Certificate = testGroup.Confirm(link.Stamp.Latest+1, link.Ready)
		}
		confirmed = append(confirmed, link)
	}
	return confirmed, unconfirmed
}

func openStoreWithLinks(t *testing.T, fs vfs.FS, links []evidence.Delivery) *Store {
	t.Helper()
	retention := testRetention
	retention.WaitsForReview = true
	store := openRetainingStore(t, fs, retention)
	waitForMigration(t, store)
	requireNoError(t, store.Commit([]Write{{Deliveries: links}}))
	return store
}

// newImproveFunc returns an ImproveFunc that asks peer, and takes its answer as final.
func newImproveFunc(t *testing.T, peer *Store) ImproveFunc {
	t.Helper()
	return func(_ context.Context, links []evidence.Delivery) ([]evidence.Delivery, bool) {
		review := releasetime.NewReview(testGroup.Roster, links)
		questions, indexes := review.ListQuestions(0)
		reply, err := peer.FindConfirmations(t.Context(), questions)
		requireNoError(t, err)
		requireNoError(t, review.AddAnswers(indexes, reply.Answers))
		return review.GetLinks(), true
	}
}

// reviewAllReleases has store ask peer, until no link is unreviewed.
func reviewAllReleases(t *testing.T, store, peer *Store) {
	t.Helper()
	for hasAdvanced := true; hasAdvanced; {
		var err error
		hasAdvanced, err = store.ReviewReleases(t.Context(), newImproveFunc(t, peer))
		requireNoError(t, err)
	}
}

func TestReviewRestoresCertificatesBeforeTheirPeriodIsCopied(t *testing.T) {
	t.Parallel()
	confirmed, stripped := buildConfirmedChain(100)
	for index := range 50 {
		stripped[index].Certificate = nil
	}
	fs, peer, now := vfs.NewMem(), openStoreWithLinks(t, vfs.NewMem(), confirmed), startTime.Add(time.Hour)
	store := openStoreWithLinks(t, fs, stripped)
	askNobody := func(_ context.Context, links []evidence.Delivery) ([]evidence.Delivery, bool) { return links, false }
	if hasAdvanced, err := store.ReviewReleases(t.Context(), askNobody); hasAdvanced || err != nil {
		t.Fatalf("result is %t and %v without the peers' answers, expected false and nil", hasAdvanced, err)
	}
	requireNoError(t, store.Close())
	store = openStoreWithLinks(t, fs, nil)
	requireNoError(t, store.ArchivePeriods(t.Context(), now, failFetch))
	reviewAllReleases(t, store, peer)
	requireNoError(t, store.Close())
	store = openStoreWithLinks(t, fs, nil)
	requireIntact(t, store, model{deliveries: confirmed})

	// A rebuild of the rows finds the first records again.
	requireNoError(t, store.Close())
	writeTestFile(t, fs, formatFileName(rowsPrefix, 0), nil)
	store = openStoreWithLinks(t, fs, nil)
	waitUntil(t, "the index is rebuilt", func() bool { return !store.GetStats().IsIndexDamaged })
	reviewAllReleases(t, store, peer)
	requireDeliveries(t, store, model{deliveries: confirmed})

	requireNoError(t, store.ArchivePeriods(t.Context(), now, failFetch))
	promptCount := 0
	for _, path := range listPeriodFiles(fs) {
		editFile(t, fs, path, func(data []byte) []byte {
			_, err := testGroup.VerifyExport(bytes.NewReader(data), func(bulletin *evidence.ExportedBulletin) error {
				if testGroup.CompareWithCutoff(bulletin.Interval, bulletin.Release, bulletin.Interval.Latest) == evidence.CutoffBefore {
					promptCount++
				}
				return nil
			})
			requireNoError(t, err)
			return data
		})
	}
	if promptCount != len(confirmed)-1 {
		t.Errorf("the archive files have %d prompt releases, expected %d", promptCount, len(confirmed)-1)
	}
}

func TestReviewedLinkInheritsALaterDeliveredConfirmation(t *testing.T) {
	t.Parallel()
	requireThreePhases(t)
	confirmed, unconfirmed := buildConfirmedChain(6)
	fs, peer := vfs.NewMem(), openStoreWithLinks(t, vfs.NewMem(), confirmed)
	store := openStoreWithLinks(t, fs, slices.Concat(confirmed[:2], unconfirmed[2:3]))
	reviewAllReleases(t, store, peer)
	requireNoError(t, store.Close())
	store = openStoreWithLinks(t, fs, confirmed[3:4])
	reviewAllReleases(t, store, peer)
	requireNoError(t, store.Commit([]Write{{Deliveries: confirmed[4:]}}))
	requireIntact(t, store, model{deliveries: confirmed})
	if hasAdvanced, err := store.ReviewReleases(t.Context(), nil); hasAdvanced || err != nil {
		t.Errorf("result is %t and %v after prompt links, expected false and nil", hasAdvanced, err)
	}
}

// The second release moved links to archive_dir without a review.
func TestReviewRestoresCertificatesOfLinksThatWereMovedEarlier(t *testing.T) {
	t.Parallel()
	confirmed, unconfirmed := buildConfirmedChain(10)
	fs, peer := vfs.NewMem(), openStoreWithLinks(t, vfs.NewMem(), confirmed)
	store := openRetainingStore(t, fs, testRetention)
	requireNoError(t, store.Commit([]Write{{Deliveries: unconfirmed}}))
	requireNoError(t, store.ArchivePeriods(t.Context(), startTime.Add(time.Hour), failFetch))
	requireNoError(t, store.Close())
	store = openStoreWithLinks(t, fs, nil)
	reviewAllReleases(t, store, peer)
	links, err := store.ReadDeliveries(make([]uint64, testGroup.GetMemberCount()), 1<<20)
	requireNoError(t, err)
	requireNoError(t, compareDeliveries(links, confirmed))
}

func TestReviewReplacesALateReleaseOfAQuietSender(t *testing.T) {
	t.Parallel()
	prompt, _ := buildConfirmedChain(2)
	head, later := prompt[1].GetHead(), startTime.Add(time.Minute)
	next := testGroup.Deliver([]evidence.Head{head}, later, testGroup.SignBatch(0, head, later, evidence.Content{}))[0]
	next.Certificate = testGroup.Confirm(later, next.Ready)
	expected := []evidence.Delivery{prompt[0], prompt[1], next}
	peer := openStoreWithLinks(t, vfs.NewMem(), expected)
	for name, certificate := range map[string]*evidence.Certificate{
		"a crash before the confirmation": nil,
		"a second, later confirmation":    testGroup.Confirm(later-1, prompt[1].Ready),
	} {
		t.Run(name, func(t *testing.T) {
			late := evidence.Delivery{Link: prompt[1].Link, Certificate: certificate}
			store := openStoreWithLinks(t, vfs.NewMem(), []evidence.Delivery{prompt[0], late, next})
			reviewAllReleases(t, store, peer)
			requireDeliveries(t, store, model{deliveries: expected})
		})
	}
}
