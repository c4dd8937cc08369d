package history

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func TestClosingGivesAReleaseTimeToTheLinksBelowItsHeads(t *testing.T) {
	t.Parallel()
	part := newFixture(t).fillClosedEpochs().ListParts()[0]
	for member, head := range part.Store.GetHeads() {
		for sequence := uint64(1); sequence <= head.LastSequence; sequence++ {
			proof := requireValue(part.File.BuildProof(requireValue(part.Store.GetProofChain(member, sequence)), sequence))
			verdict := part.File.Roster.CompareWithCutoff(proof.Bulletin.Interval, proof.Release, now+1e9)
			if verdict != evidence.CutoffBefore {
				t.Errorf("sequence %d of member %d is %s, expected %s", sequence, member, verdict, evidence.CutoffBefore)
			}
		}
	}
}
