package api

import (
	"bytes"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// The head of member 1 is an opening entry, and only its successor has a certificate.
func TestExportReachesTheHeadsOfItsEndCheckpoint(t *testing.T) {
	f := startFixture(t)
	f.deliverTexts(1, "", "halt")
	f.updateState(func() {
		var deliveries []evidence.Delivery
		for incarnation := uint64(2); incarnation <= 4; incarnation++ {
			deliveries = append(deliveries, f.group.Deliver(f.heads, f.now, f.group.SignOpening(1, incarnation, f.heads[1]))...)
			if incarnation == 3 {
				statement := evidence.NewCheckpointStatement(evidence.Interval{Earliest: f.now, Latest: f.now}, f.heads)
				requireNoError(t, f.checkpoints.Append(f.group.SignStatement(statement)))
			}
		}
		deliveries[1].Certificate = nil
		requireNoError(t, f.store.Commit([]store.Write{{Deliveries: deliveries}}))
	})
	response := f.sendRequest("GET /v1/export?prove_complete=true&to_time="+startTime.String(), "").requireStatus(200)
	parts := requireValue(f.group.NewRosterFile().VerifyExport(bytes.NewReader(response.body),
		func(*evidence.Roster, *evidence.ExportedBulletin) error { return nil }))(t)
	expectEqual(t, "height of the required head", parts[0].Manifest.GetRequiredHead(1).Height, f.heads[1].Height-1)
}

// Each member has an opening entry after the start checkpoint. Member 1 then has a bulletin, and member 2 has none.
func TestExportConnectsItsStartCheckpoint(t *testing.T) {
	f := startFixture(t)
	f.deliverTexts(1, "", "halt")
	f.deliverTexts(2, "", "halt")
	appendCheckpoint := func() {
		f.now = f.now.Add(time.Minute)
		statement := evidence.NewCheckpointStatement(evidence.Interval{Earliest: f.now, Latest: f.now}, f.heads)
		requireNoError(t, f.checkpoints.Append(f.group.SignStatement(statement)))
		f.now = f.now.Add(time.Minute)
	}
	f.updateState(func() {
		appendCheckpoint()
		for sender := 1; sender <= 2; sender++ {
			deliveries := f.group.Deliver(f.heads, f.now, f.group.SignOpening(sender, 2, f.heads[sender]))
			requireNoError(t, f.store.Commit([]store.Write{{Deliveries: deliveries}}))
		}
	})
	selected := f.now.String()
	f.deliverTexts(1, "", "resume")
	f.updateState(appendCheckpoint)
	response := f.sendRequest("GET /v1/export?prove_complete=true&from_time="+selected+"&to_time="+selected, "").requireStatus(200)
	parts := requireValue(f.group.NewRosterFile().VerifyExport(bytes.NewReader(response.body),
		func(*evidence.Roster, *evidence.ExportedBulletin) error { return nil }))(t)
	if proven := evidence.ComputeCompleteness(parts); proven.After == nil || len(proven.Omissions) > 0 {
		t.Errorf("the completeness is %+v, expected a start and no omission", proven)
	}
}
