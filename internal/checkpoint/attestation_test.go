package checkpoint

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/attestation"
)

// Even with an Earliest of 2 s ago, the heads cover what was delivered when the nonce was drawn.
func TestAttestationCoversTheDeliveriesBeforeItsNonce(t *testing.T) {
	for seed := range uint64(12) {
		s := newSimulation(t, []int{1, 4, 6, 13}[seed%4], seed)
		for index, earliest := range []time.Duration{s.now + clockError, 0, time.Second} {
			nonce, expected := attestation.Nonce{byte(index)}, s.computeLengths(s.now)
			result := s.members[len(s.members)-1].StartAttestation(s.now, startTime.Add(earliest), nonce)
			s.runFor(time.Second)
			if len(result) == 0 {
				t.Fatalf("seed %d: the collection has not ended", seed)
			}
			signed := <-result
			if _, err := attestation.Verify(s.Roster, (&attestation.Attestation{Checkpoint: signed}).Append(nil), nonce); err != nil {
				t.Fatal(err)
			} else if !coversLengths(signed.Lengths, expected) || !s.isTrue(&signed.CheckpointStatement) {
				t.Errorf("seed %d: lengths are %v, expected true ones that cover %v", seed, signed.Lengths, expected)
			} else if s.VerifyCheckpoint(signed) == nil {
				t.Error("the attestation is valid as a checkpoint")
			}
		}
	}
}

// A faulty collector has f signatures, and repeats a statement that was true for an earlier nonce.
func TestOldStatementGetsNoQuorumForANewNonce(t *testing.T) {
	s := newSimulation(t, 7, 1)
	lengths := s.computeLengths(s.now)
	statement := &evidence.CheckpointStatement{
		Interval: evidence.Interval{Earliest: startTime, Latest: startTime.Add(time.Hour)},
		Lengths:  lengths, Digests: computeDigests(lengths),
	}
	countSignatures := func(nonce attestation.Nonce) (count int) {
		request := evidence.AppendCheckpointStatement(evidence.AppendDigest([]byte{kindAttestationRequest}, nonce), statement)
		for member := s.GetFaultBound(); member < len(s.members); member++ {
			if _, err := s.members[member].HandleMessage(s.now, 0, request); err != nil {
				t.Fatal(err)
			}
			s.members[member].Tick(s.now, s.getView(member))
			count += len(s.members[member].TakeOutput().Transfers)
		}
		return s.GetFaultBound() + count
	}
	s.loadEnd, s.now = s.now, s.now+maxLag
	if count := countSignatures(attestation.Nonce{1}); count != len(s.members) {
		t.Fatalf("the current statement has %d signatures, expected all", count)
	}
	s.loadEnd += stepDuration
	if count := countSignatures(attestation.Nonce{2}); count >= s.GetQuorumSize() {
		t.Errorf("the old statement has %d signatures, expected less than a quorum", count)
	}
}

func TestBackdatedAttestationGetsNoQuorum(t *testing.T) {
	s := newSimulation(t, 4, 1)
	s.runFor(2 * s.ComputeMaxLag())
	for age, expected := range map[time.Duration]bool{s.ComputeMaxLag() / 2: true, 3 * s.ComputeMaxLag() / 2: false} {
		result := s.members[3].StartAttestation(s.now, startTime.Add(s.now-age), attestation.Nonce{1})
		s.runFor((collectionLifetimeCount + 1) * s.Limits.BlockLifetime)
		if actual := len(result) > 0 && <-result != nil; actual != expected {
			t.Errorf("an Earliest of %s ago is signed: %t, expected %t", age, actual, expected)
		}
	}
}
