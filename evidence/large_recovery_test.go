package evidence_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// Every member has a head, so the closing has more entries than a relay's block can. It alone confirms the last member's link.
func TestEveryValidRosterHasARecovery(t *testing.T) {
	t.Parallel()
	const now = recoveryTime
	for _, memberCount := range []int{evidence.MaxBlockEntryCount, evidence.MaxMemberCount} {
		first := testroster.NewFirstEpoch(memberCount)
		heads := first.GetStartHeads()
		for sender := range heads {
			heads[sender].Position = evidence.Position{Height: 1, Digest: sha256.Sum256(fmt.Append(nil, sender))}
		}
		last := memberCount - 1
		heads[last] = evidence.Head{}
		first.Deliver(heads, now, first.SignOpening(last, 1, heads[last]))
		chain := first.Deliver(heads, now, first.SignBatch(last, heads[last], now, evidence.Content{Body: []byte("halt")}))
		recovered := first.Recover(evidence.Recovery{SequenceFloor: 1}, heads, now).File
		parsed := requireValue(evidence.ParseRosterFile(requireValue(recovered.Encode())))
		requireSuccess(parsed.Verify())
		chain[0].Certificate = parsed.PreviousClosing.Certificate
		document := requireValue(json.Marshal(requireValue(first.BuildProof(chain, 1))))
		requireValue(parsed.VerifyProof(document))
		if memberCount == evidence.MaxBlockEntryCount {
			runSecondVerifier(t, parsed, document)
		}
	}
}
