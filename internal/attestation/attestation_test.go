package attestation_test

import (
	"slices"
	"sync"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/attestation"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestAttestationThroughTwoBatchersIsValidOnlyForItsNonces(t *testing.T) {
	group := testroster.NewGroup(4)
	member := &attestation.Batcher{Collect: func(nonce attestation.Nonce) (*attestation.Attestation, error) {
		signed := &evidence.Checkpoint{CheckpointStatement: evidence.NewCheckpointStatement(evidence.Interval{}, make([]evidence.Head, 4))}
		for index, key := range group.NodeKeys[:group.GetQuorumSize()] {
			signature := key.Sign(attestation.BuildMessage(group.Roster, &signed.CheckpointStatement, nonce))
			signed.Signatures = append(signed.Signatures, evidence.MemberSignature{Member: index, Signature: signature})
		}
		return &attestation.Attestation{Checkpoint: signed}, nil
	}}
	follower := &attestation.Batcher{Collect: func(nonce attestation.Nonce) (*attestation.Attestation, error) {
		return member.Request(t.Context(), nonce)
	}}
	encodings := make([][]byte, 20)
	var requests sync.WaitGroup
	for index := range encodings {
		requests.Go(func() {
			if signed, err := follower.Request(t.Context(), attestation.Nonce{byte(index)}); err == nil {
				encodings[index] = signed.Append(nil)
			}
		})
	}
	requests.Wait()
	for index, data := range encodings {
		if _, err := attestation.Verify(group.Roster, data, attestation.Nonce{byte(index)}); err != nil {
			t.Errorf("nonce %d: %v", index, err)
		} else if _, err := attestation.Verify(group.Roster, data, attestation.Nonce{0xff}); err == nil {
			t.Errorf("the attestation of nonce %d is valid for one that nobody has requested", index)
		}
	}
	for offset := range encodings[0] {
		altered := slices.Clone(encodings[0])
		altered[offset] ^= 1
		for _, data := range [][]byte{altered, altered[:offset]} {
			if _, err := attestation.Verify(group.Roster, data, attestation.Nonce{}); err == nil {
				t.Fatalf("the attestation is valid after a change at byte %d", offset)
			}
		}
	}
}
