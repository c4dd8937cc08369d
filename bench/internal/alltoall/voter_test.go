package alltoall

import (
	"crypto/sha256"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// TestThresholds has n=7: 5 echoes or 3 ready votes cause a ready vote, and 5 ready votes a delivery.
func TestThresholds(t *testing.T) {
	batch, id := appendSized(nil, []byte("bulletin")), instanceID{sender: 1}
	batchDigest := sha256.Sum256(batch)
	type step struct {
		kind          byte
		peers         []int
		expectedVote  byte
		expectedCount int
	}
	for name, steps := range map[string][]step{
		"echo quorum": {
			{kindBatch, []int{1}, kindEcho, 0}, {kindEcho, []int{1, 2, 3, 3}, 0, 0}, {kindEcho, []int{4}, kindReady, 0},
			{kindReady, []int{1, 2, 3, 3}, 0, 0}, {kindReady, []int{4}, 0, 1}, {kindReady, []int{5}, 0, 0},
		},
		"amplification before the batch": {
			{kindReady, []int{1, 2}, 0, 0}, {kindReady, []int{3}, kindReady, 0}, {kindReady, []int{4}, 0, 0},
			{kindBatch, []int{1}, kindEcho, 1},
		},
	} {
		v := newVoter(testroster.NewGroup(7).Roster, 0)
		for index, step := range steps {
			value, expectedMessage := batchDigest[:], []byte(nil)
			if step.kind == kindBatch {
				value = batch
			}
			for _, peer := range step.peers {
				if err := v.handleMessage(peer, appendEntry(nil, step.kind, id, value)); err != nil {
					t.Fatal(err)
				}
			}
			if step.expectedVote != 0 {
				expectedMessage = appendEntry(nil, step.expectedVote, id, batchDigest[:])
			}
			if effects := v.takeOutput(); string(effects.message) != string(expectedMessage) ||
				len(effects.bulletins) != step.expectedCount {
				t.Errorf("%s, step %d: sent %x and delivered %d bulletins, expected %x and %d",
					name, index, effects.message, len(effects.bulletins), expectedMessage, step.expectedCount)
			}
		}
	}
}
