package evidence_test

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Epoch 2 removes node-0, so an index names another member than in epoch 1.
func TestProofOfEquivocationCarriesItsRosters(t *testing.T) {
	t.Parallel()
	checkEquivocationRosters(t, newEpochs())
	checkEquivocationRosters(t, addTwoEpochs(newThreePhaseEpochHistory()))
}

func checkEquivocationRosters(t *testing.T, epochs []epochHistory) {
	t.Helper()
	second := epochs[1]
	equivocation := evidence.Equivocation{
		First: second.signBatch(0, newTextContent("halted")), Second: second.signBatch(0, newTextContent("resumed")),
	}
	encodeEdited := func(edit func(*evidence.EquivocationProof)) []byte {
		proof := second.epoch.File.BuildEquivocationProof(equivocation)
		edit(proof)
		return encodeJSON(proof)
	}
	valid, withoutRosters := encodeEdited(func(*evidence.EquivocationProof) {}), encodeJSON(second.BuildEquivocationProof(equivocation))
	invalid := [][]byte{
		encodeEdited(func(proof *evidence.EquivocationProof) { proof.FormatVersion = 1 }),
		encodeEdited(func(proof *evidence.EquivocationProof) { proof.FormatVersion, proof.Rosters = 2, nil }),
		encodeEdited(func(proof *evidence.EquivocationProof) { proof.Rosters = proof.Rosters[1:] }),
		encodeEdited(func(proof *evidence.EquivocationProof) { proof.Rosters[1].Members[0].LegalName += "x" }),
	}
	for index, epoch := range epochs {
		trusted := reparseRoster(epoch.epoch.File)
		roster, _, err := trusted.VerifyEquivocationProof(valid)
		if err != nil || roster.GetDigest() != second.GetDigest() {
			t.Errorf("epoch %d: error is %v, expected a valid proof under the roster of epoch 2", index+1, err)
		}
		// Without the roster in its result, Roster.VerifyEquivocationProof must refuse another epoch.
		if _, err := trusted.Roster.VerifyEquivocationProof(valid); (err == nil) != (index == 1) {
			t.Errorf("epoch %d: error of Roster.VerifyEquivocationProof is %v, expected none only in epoch 2", index+1, err)
		}
		if err := verifyEvidence(trusted, withoutRosters); (err == nil) != (index >= 1) {
			t.Errorf("epoch %d: error without rosters is %v, expected none from epoch 2 on", index+1, err)
		}
		for number, document := range invalid {
			if verdict := classifyError(verifyEvidence(trusted, document)); verdict != "invalid" {
				t.Errorf("epoch %d: edit %d is %s, expected invalid", index+1, number, verdict)
			}
		}
		checkBothVerifiers(t, trusted, append([][]byte{valid, withoutRosters}, invalid...)...)
	}
}
