package report

import (
	"bytes"
	"io"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestFirstRosterVerifiesAProofOfEquivocationOfALaterEpoch(t *testing.T) {
	first := testroster.NewFirstEpoch(4)
	second := first.Adopt(first.NewSuccessor(nil, nil), first.GetStartHeads(), startTime)
	heads := second.GetStartHeads()
	second.Deliver(heads, startTime, second.SignOpening(3, 1, heads[3]))
	proof, err := json.Marshal(second.File.BuildEquivocationProof(evidence.Equivocation{
		First:  second.SignBatch(3, heads[3], startTime, evidence.Content{Body: []byte("XYZ halted")}),
		Second: second.SignBatch(3, heads[3], startTime, evidence.Content{Body: []byte("XYZ resumed")}),
	}))
	requireSuccess(t, err)
	requireSuccess(t, Verify(io.Discard, second.File, bytes.NewReader(proof), Options{}))
	requireSuccess(t, Verify(io.Discard, first.File, bytes.NewReader(proof), Options{}))
}
