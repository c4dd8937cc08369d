package api

import (
	"bytes"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

func TestFirstRosterVerifiesTheStatusProofOfALaterEpoch(t *testing.T) {
	f := startFixtureWithLoss(t)
	f.updateState(func() {
		signBatch := func(body string) evidence.Entry {
			return f.group.SignBatch(0, f.heads[0], f.now, evidence.Content{Body: []byte(body)})
		}
		f.status.Senders[0].Equivocation = &evidence.Equivocation{First: signBatch("halt"), Second: signBatch("resume")}
	})
	status := decodeResponse[client.Status](f.sendRequest("GET /v1/status", "").requireStatus(200))
	_, _, err := f.history.ListParts()[0].File.VerifyEquivocationProof(requireValue(json.Marshal(status.Misbehavior[0].Proof))(t))
	requireNoError(t, err)
}

func TestPeriodEnclosesATimeRangeThatStartsDuringAClosing(t *testing.T) {
	f := startFixtureWithLoss(t)
	start, _ := f.history.GetLastPart().File.GetStartTime()
	heads := make([]evidence.Head, len(f.heads))
	heads[0].LastSequence = 2
	requireNoError(t, f.checkpoints.Append(f.group.SignCheckpoint(evidence.Interval{Earliest: start, Latest: start}, heads)))
	response := f.sendRequest("GET /v1/export?sender=node-1&prove_complete=true&from_time="+start.String(), "").requireStatus(200)
	parts := requireValue(f.history.GetLastPart().File.VerifyExport(bytes.NewReader(response.body),
		func(*evidence.Roster, *evidence.ExportedBulletin) error { return nil }))(t)
	if after := evidence.ComputeCompleteness(parts).After; after != nil && *after > start {
		t.Errorf("the period starts after %s, expected at most %s", *after, start)
	}
}
