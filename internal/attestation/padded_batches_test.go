package attestation_test

import (
	"fmt"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/attestation"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// A faulty upstream adds batches until the follower's own one exceeds the limit of Verify.
func TestFollowerAcceptsOnlyAttestationsThatItCanForward(t *testing.T) {
	group := testroster.NewGroup(4)
	upstream := &attestation.Batcher{Collect: func(nonce attestation.Nonce) (*attestation.Attestation, error) {
		signed := &evidence.Checkpoint{CheckpointStatement: evidence.NewCheckpointStatement(evidence.Interval{}, make([]evidence.Head, 4))}
		message := attestation.BuildMessage(group.Roster, &signed.CheckpointStatement, nonce)
		for index, key := range group.NodeKeys[:group.GetQuorumSize()] {
			signed.Signatures = append(signed.Signatures, evidence.MemberSignature{Member: index, Signature: key.Sign(message)})
		}
		return &attestation.Attestation{Checkpoint: signed}, nil
	}}
	var violation error
	for batchCount := 1; violation == nil; batchCount++ {
		source := upstream
		upstream = &attestation.Batcher{Collect: func(nonce attestation.Nonce) (*attestation.Attestation, error) {
			signed, err := source.Request(t.Context(), nonce)
			if err != nil {
				return nil, err
			}
			return attestation.Verify(group.Roster, signed.Append(nil), nonce)
		}}
		accepted, err := upstream.Request(t.Context(), attestation.Nonce{})
		if err != nil && batchCount == 1 {
			t.Fatal(err)
		} else if err != nil || batchCount == 100 {
			break // A follower that refuses takes its next upstream.
		} else if _, err := attestation.Verify(group.Roster, accepted.Append(nil), attestation.Nonce{}); err != nil {
			violation = fmt.Errorf("the follower accepts %d batches, and its downstream refuses: %w", batchCount, err)
		}
	}
	knownbug.ExpectFailure(t, "F465", violation)
}
