package api

import (
	"bytes"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func TestProvenExportIsServedAfterAClosingInTheFuture(t *testing.T) {
	const request = "GET /v1/export?sender=node-1&prove_complete=true"
	f := startFixtureWithLoss(t)
	f.sendRequest(request, "").requireStatus(200)
	file := f.history.GetLastPart().File
	start, _ := file.GetStartTime()
	f.updateState(func() { f.now = start.Add(-24 * time.Hour) })
	parts := requireValue(file.VerifyExport(bytes.NewReader(f.sendRequest(request, "").requireStatus(200).body),
		func(*evidence.Roster, *evidence.ExportedBulletin) error { return nil }))(t)
	expectEqual(t, "DeliveredBy", evidence.ComputeCompleteness(parts).DeliveredBy, f.now.Add(-30*time.Second))
}
