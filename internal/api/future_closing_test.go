package api

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/knownbug"
)

func TestExportNamesTheRemedyForAClosingInTheFuture(t *testing.T) {
	f := startFixtureWithLoss(t)
	start, _ := f.history.GetLastPart().File.GetStartTime()
	f.updateState(func() { f.now = start.Add(-24 * time.Hour) })
	response := f.sendRequest("GET /v1/export?sender=node-1&prove_complete=true", "").requireStatus(503)
	if expected := "apply another successor"; !bytes.Contains(response.body, []byte(expected)) {
		t.Errorf("body is %s, expected one with %q", response.body, expected)
	}
}

func TestProvenExportIsServedAfterAClosingInTheFuture(t *testing.T) {
	const request = "GET /v1/export?sender=node-1&prove_complete=true"
	f := startFixtureWithLoss(t)
	f.sendRequest(request, "").requireStatus(200)
	start, _ := f.history.GetLastPart().File.GetStartTime()
	f.updateState(func() { f.now = start.Add(-24 * time.Hour) })
	var violation error
	if response := f.sendRequest(request, ""); response.status != 200 {
		violation = fmt.Errorf("status is %d, expected 200: %s", response.status, response.body)
	}
	knownbug.ExpectFailure(t, "F173", violation)
}
