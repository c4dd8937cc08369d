package evidence_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// A restore of the group loses a bulletin and the checkpoint that covers it. A faulty member keeps that checkpoint,
// and starts its own export at it once the sequence is reused.
func TestCheckpointOfALostHistoryHidesNoBulletin(t *testing.T) {
	t.Parallel()
	history := newEpochHistory(testroster.NewFirstEpoch(4), make([]evidence.Head, 4))
	restoredHeads := slices.Clone(history.heads)
	history.deliverWithReadyCertificate(history.signBatch(3, newTextContent("lost")))
	lost := history.signCheckpoint()
	history.heads, history.now = restoredHeads, history.now.Add(time.Hour)
	history.deliverWithReadyCertificate(history.signBatch(3, newTextContent("reuses the sequence")))
	history.now = history.now.Add(time.Hour)
	export := history.writeExport(evidence.ExportManifest{
		Ranges: make([]evidence.SequenceRange, 4), Period: &evidence.CheckpointPeriod{Start: lost, End: history.signCheckpoint()},
	})
	var violation error
	if verifyEvidence(history.epoch.File, export) == nil && len(computeProvenPeriod(history.epoch.File, export).Omissions) == 0 {
		violation = fmt.Errorf("an empty export is complete after %s, although a bulletin followed an hour later", lost.Latest)
	}
	knownbug.ExpectFailure(t, "F176", violation)
}

// The restored group closes its epoch before it reuses a sequence, so the lost checkpoint lies above the closing's heads.
func TestClosingAfterARestoreInvalidatesTheLostCheckpoint(t *testing.T) {
	t.Parallel()
	history := newEpochHistory(testroster.NewFirstEpoch(4), make([]evidence.Head, 4))
	restoredHeads := slices.Clone(history.heads)
	history.deliverWithReadyCertificate(history.signBatch(3, newTextContent("lost")))
	lost := history.signCheckpoint()
	history.heads, history.deliveries = restoredHeads, nil
	second := history.advanceEpoch(nil, nil)
	export := writeEpochExport([]epochHistory{history, second}, func(manifests []evidence.ExportManifest) {
		manifests[0] = evidence.ExportManifest{Ranges: make([]evidence.SequenceRange, 4), Period: &evidence.CheckpointPeriod{End: lost}}
		manifests[1].Period = &evidence.CheckpointPeriod{End: second.signCheckpoint()}
	})
	checkErrorContains(t, verifyEvidence(history.epoch.File, export), "closed at height 3 and sequence 2")
	checkBothVerifiers(t, history.epoch.File, export)
}
