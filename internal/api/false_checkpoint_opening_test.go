package api

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// The group signs a checkpoint under a time in the future. Before that time, which has since passed, it delivers only an opening entry.
func TestExportSkipsAFalseCheckpointThatOmitsOnlyAnOpeningEntry(t *testing.T) {
	// After 1,000 links with postdated stamps, only the time index leads to the opening entry.
	for _, postdatedLinkCount := range []int{0, 1000} {
		t.Run(fmt.Sprint(postdatedLinkCount, " links"), func(t *testing.T) { checkOpeningRefutesCheckpoint(t, postdatedLinkCount) })
	}
}

func checkOpeningRefutesCheckpoint(t *testing.T, postdatedLinkCount int) {
	t.Helper()
	const day = 24 * time.Hour
	f, postdatedAt, deliveredAt := startFixture(t), startTime.Add(day), startTime.Add(time.Hour)
	f.deliverTexts(1, "", "covered")
	requireNoError(t, f.checkpoints.Append(f.group.SignCheckpoint(evidence.Interval{Earliest: postdatedAt, Latest: postdatedAt}, f.heads)))
	f.updateState(func() {
		var postdated []evidence.Delivery
		for stampedAt := postdatedAt.Add(time.Hour); len(postdated) < postdatedLinkCount; {
			batch := f.group.SignBatch(1, f.heads[1], stampedAt, evidence.Content{})
			postdated = append(postdated, f.group.Deliver(f.heads, stampedAt, batch)...)
		}
		deliveries := f.group.Deliver(f.heads, deliveredAt, f.group.SignOpening(1, 2, f.heads[1]))
		deliveries[0].Certificate = f.group.Confirm(deliveredAt, deliveries[0].Ready)
		requireNoError(t, f.store.Commit([]store.Write{{Deliveries: append(postdated, deliveries...)}}))
		f.now = startTime.Add(2 * day)
	})
	expectEqual(t, "the stored height", f.store.GetHeads()[1].Height, f.heads[1].Height)

	query := fmt.Sprintf("GET /v1/export?prove_complete=true&to_time=%s", startTime.Add(time.Minute))
	response := f.sendRequest(query, "").requireStatus(200)
	parts := requireValue(f.group.NewRosterFile().VerifyExport(bytes.NewReader(response.body),
		func(*evidence.Roster, *evidence.ExportedBulletin) error { return nil }))(t)
	if evidence.ComputeCompleteness(parts).DeliveredBy == postdatedAt {
		t.Errorf("the export ends at a checkpoint at %s that omits a link of %s", postdatedAt, deliveredAt)
	}
}
