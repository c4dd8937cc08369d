package api

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// The group signs two checkpoints under a time in the future, and delivers before that time, which has since passed.
func TestExportSkipsAFalseCheckpointWhoseTimeHasPassed(t *testing.T) {
	const day = 24 * time.Hour
	postdatedAt := startTime.Add(day)
	for name, test := range map[string]struct {
		stampedAt, confirmedAt evidence.Time
		isRefuted              bool
	}{
		"delivered hours before":   {startTime.Add(time.Hour), startTime.Add(time.Hour), true},
		"delivered moments before": {postdatedAt.Add(-20 * time.Millisecond), postdatedAt.Add(-10 * time.Millisecond), true},
		"released late":            {startTime.Add(time.Hour), postdatedAt.Add(time.Hour), false},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.deliverTexts(1, "", "covered")
			for _, instant := range []evidence.Time{postdatedAt, postdatedAt.Add(time.Minute)} {
				postdated := f.group.SignCheckpoint(evidence.Interval{Earliest: instant, Latest: instant}, f.heads)
				requireNoError(t, f.checkpoints.Append(postdated))
			}
			deliverConfirmed := func(stampedAt, confirmedAt evidence.Time) {
				batch := f.group.SignBatch(1, f.heads[1], stampedAt, evidence.Content{Body: []byte("XYZ halted")})
				deliveries := f.group.Deliver(f.heads, stampedAt, batch)
				deliveries[0].Certificate = f.group.Confirm(confirmedAt, deliveries[0].Ready)
				requireNoError(t, f.store.Commit([]store.Write{{Deliveries: deliveries}}))
			}
			f.updateState(func() {
				deliverConfirmed(postdatedAt.Add(time.Hour), postdatedAt.Add(time.Hour)) // The sources are still ahead.
				deliverConfirmed(test.stampedAt, test.confirmedAt)
				f.now = startTime.Add(2 * day)
			})
			exportPeriod := func(query string) (*evidence.Completeness, uint64) {
				response := f.sendRequest("GET /v1/export?"+query, "").requireStatus(200)
				parts := requireValue(f.group.NewRosterFile().VerifyExport(bytes.NewReader(response.body),
					func(*evidence.Roster, *evidence.ExportedBulletin) error { return nil }))(t)
				return evidence.ComputeCompleteness(parts), parts[0].Manifest.Ranges[1].Last
			}
			proven, lastSequence := exportPeriod(fmt.Sprintf("prove_complete=true&to_time=%s", startTime.Add(time.Minute)))
			expectEqual(t, "the period ends at the stored checkpoint", proven.DeliveredBy == postdatedAt, !test.isRefuted)
			expectEqual(t, "the export has the later bulletins", lastSequence == 3, test.isRefuted)

			f.updateState(func() { f.checkpointError = context.DeadlineExceeded })
			for _, query := range []string{"", "allow_stale=true"} {
				proven, _ = exportPeriod(query)
				expectEqual(t, "the last stored checkpoint is refused", proven == nil, test.isRefuted)
			}
		})
	}
}
