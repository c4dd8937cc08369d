package api

import (
	"net/http/httptest"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

type writeSizeRecorder struct {
	*httptest.ResponseRecorder
	maxWriteSize int
}

func (r *writeSizeRecorder) Write(data []byte) (int, error) {
	r.maxWriteSize = max(r.maxWriteSize, len(data))
	return r.ResponseRecorder.Write(data)
}

// Each proof of a later epoch has all rosters, so the status grows with the square of the member count.
func TestStatusHoldsTheRostersOfItsProofsOnce(t *testing.T) {
	f := startFixtureWithLoss(t)
	f.updateState(func() {
		for sender := range f.status.Senders {
			signBatch := func(body string) evidence.Entry {
				return f.group.SignBatch(sender, evidence.Head{Incarnation: 1}, f.now, evidence.Content{Body: []byte(body)})
			}
			f.status.Senders[sender].Equivocation = &evidence.Equivocation{First: signBatch("halt"), Second: signBatch("resume")}
		}
	})
	built := f.server.buildStatus(f.server.takeSnapshot()).Misbehavior
	expectEqual(t, "the proofs share their rosters", &built[0].Proof.Rosters[0] == &built[memberCount-1].Proof.Rosters[0], true)

	response := &writeSizeRecorder{ResponseRecorder: httptest.NewRecorder()}
	request := httptest.NewRequestWithContext(t.Context(), "", "/", nil)
	requireNoError(t, f.server.handleGetStatus(response, request, &parameters{token: &token{}}))
	if size := response.Body.Len(); response.maxWriteSize > size/2 {
		t.Errorf("one write has %d of %d bytes, expected at most half", response.maxWriteSize, size)
	}
	var status client.Status
	requireNoError(t, json.Unmarshal(response.Body.Bytes(), &status))
	expectEqual(t, "proof count", len(status.Misbehavior), memberCount)
	for sender, misbehavior := range status.Misbehavior {
		_, proven, err := f.history.ListParts()[0].File.VerifyEquivocationProof(requireValue(json.Marshal(misbehavior.Proof))(t))
		requireNoError(t, err)
		expectEqual(t, "accused member", proven.First.GetHeader().Sender, sender)
	}
}
