package api

import (
	"bytes"
	"testing"
	"time"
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
