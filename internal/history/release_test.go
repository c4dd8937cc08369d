package history

import (
	"slices"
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

func TestClosedEpochKeepsEachSuppliedRunContiguous(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	part, supplied := f.ListParts()[0], slices.Clone(f.links[0])
	memberCount := part.File.Roster.GetMemberCount()
	for index := range len(supplied) - memberCount {
		supplied[index].Certificate = nil
	}
	stored := requireValue(part.DeliverLinks(supplied))
	runs := slices.CompactFunc(stored, func(a, b evidence.Delivery) bool { return a.Ready.Sender == b.Ready.Sender })
	if len(runs) != memberCount {
		t.Errorf("the store has %d contiguous runs, expected %d", len(runs), memberCount)
	}
}
