package evidence_test

import (
	"fmt"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testroster"
)

// No member delivers the last bulletin of epoch 1 before the closing is certified. Leaked keys of epoch 2 date a checkpoint earlier.
func TestCheckpointCoversNoBulletinThatTheClosingDeliversLater(t *testing.T) {
	t.Parallel()
	first := newEpochHistory(testroster.NewFirstEpoch(4), make([]evidence.Head, 4))
	first.deliverWithReadyCertificate(first.signBatch(3, newTextContent("third")))
	second := first.advanceEpoch(nil, nil)
	trusted := reparseRoster(second.epoch.File)
	start, _ := trusted.GetStartTime()
	backdated := second.SignCheckpoint(evidence.Interval{Earliest: start, Latest: start}, second.epoch.GetStartHeads())
	export := second.writeExport(evidence.ExportManifest{
		Ranges: make([]evidence.SequenceRange, 4), Period: &evidence.CheckpointPeriod{End: backdated},
	})
	var violation error
	if verifyEvidence(trusted, export) == nil {
		violation = fmt.Errorf("a valid checkpoint at %s covers sequence %d of node-3, which was delivered later",
			backdated.Latest, backdated.Lengths[3].LastSequence)
	}
	knownbug.ExpectFailure(t, "F122", violation)
}
