package store

import (
	"context"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// A peer's budget bounds the rate of its replies, so their size decides how long a lost file takes.
func TestLostFilesTakeLittleMoreThanTheirOwnLinks(t *testing.T) {
	t.Parallel()
	const replyLinkCount = 8
	load := newWorkload(24)
	fs := createMovedHistory(t, load)
	for _, path := range listPeriodFiles(fs) {
		requireNoError(t, fs.Remove(path))
	}
	store, lostCount := openRetainingStore(t, fs, testRetention), len(load.model.deliveries)
	store.retention.Period, store.tuning.periodFileSize = 1<<60, 1<<30 // One file has a whole group.
	linkCount := 0
	fetchLinks := func(_ context.Context, heights []uint64) (reply []evidence.Delivery, _ error) {
		for _, delivery := range load.model.deliveries {
			if delivery.Ready.Height > heights[delivery.Ready.Sender] {
				if reply = append(reply, delivery); len(reply) >= replyLinkCount && delivery.Certificate != nil {
					break
				}
			}
		}
		reply = dropUncertified(reply)
		linkCount += len(reply)
		return reply, nil
	}
	requireNoError(t, store.ArchivePeriods(t.Context(), load.now, fetchLinks))
	requirePeriodFiles(t, fs, load.model)
	if linkCount >= 2*lostCount {
		t.Errorf("the peer has supplied %d links, expected fewer than twice the %d that were lost", linkCount, lostCount)
	}
}
