package evidence_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// A restore of the group loses a bulletin and the checkpoint that covers it. A faulty member keeps that checkpoint,
// and starts its own export at it to hide the later bulletins.
func TestCheckpointOfALostHistoryHidesNoBulletin(t *testing.T) {
	t.Parallel()
	history := newEpochHistory(testroster.NewFirstEpoch(4), make([]evidence.Head, 4))
	restoredHeads := slices.Clone(history.heads)
	history.deliverEntries(history.signBatch(3, newTextContent("lost")))
	lost := history.signCheckpoint()
	history.heads, history.deliveries = restoredHeads, nil
	second := history.recoverEpoch(recoveryFloor)
	export := writeEpochExport([]epochHistory{history, second}, func(manifests []evidence.ExportManifest) {
		for index, end := range []*evidence.Checkpoint{lost, second.signCheckpoint()} {
			clear(manifests[index].Ranges)
			manifests[index].Period = &evidence.CheckpointPeriod{End: end}
		}
	})
	expected := omission{"node-3", recoveryFloor + 1, recoveryFloor + 2}
	if omissions := computeProvenPeriod(history.epoch.File, export).Omissions; !slices.Contains(omissions, expected) {
		t.Errorf("the omissions of an empty export are %v, expected %v among them", omissions, expected)
	}
}

// The restored group closes its epoch before it reuses a sequence, so the lost checkpoint lies above the closing's heads.
func TestClosingAfterARestoreInvalidatesTheLostCheckpoint(t *testing.T) {
	t.Parallel()
	history := newEpochHistory(testroster.NewFirstEpoch(4), make([]evidence.Head, 4))
	restoredHeads := slices.Clone(history.heads)
	history.deliverEntries(history.signBatch(3, newTextContent("lost")))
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

// The same attack follows a restore without a recovery, which reuses the sequence. An opening entry then makes the heights differ.
func TestCheckpointOfADiscardedBranchHidesNoBulletin(t *testing.T) {
	t.Parallel()
	for _, hasOpening := range []bool{false, true} {
		history := newEpochHistory(testroster.NewFirstEpoch(4), make([]evidence.Head, 4))
		restoredHeads := slices.Clone(history.heads)
		history.deliverEntries(history.signBatch(3, newTextContent("lost")))
		lost := history.signDigestCheckpoint()
		history.heads, history.deliveries, history.now = restoredHeads, nil, history.now.Add(time.Hour)
		history.deliverEntries(history.signBatch(3, newTextContent("reuses the sequence")))
		genuine := history.signDigestCheckpoint()
		if hasOpening {
			history.deliverEntries(history.SignOpening(3, 9, history.heads[3]))
		}
		history.now = history.now.Add(time.Hour)
		end, second := history.signDigestCheckpoint(), history.advanceEpoch(nil, nil)
		second.now = history.now.Add(time.Hour)
		for start, expected := range map[*evidence.Checkpoint][]omission{lost: {{"node-3", 1, 3}}, genuine: nil} {
			manifest := evidence.ExportManifest{Ranges: make([]evidence.SequenceRange, 4)}
			manifest.Period = &evidence.CheckpointPeriod{Start: start, End: end}
			requireOmissions(t, history.epoch.File, history.writeExport(manifest), expected)
			export := writeEpochExport([]epochHistory{history, second}, func(manifests []evidence.ExportManifest) {
				manifests[0] = evidence.ExportManifest{Ranges: manifest.Ranges, Period: &evidence.CheckpointPeriod{End: start}}
				manifests[1].Period = &evidence.CheckpointPeriod{End: second.signCheckpoint()}
			})
			requireOmissions(t, history.epoch.File, export, expected)
		}
	}
}

// requireOmissions checks the omissions of export in both verifiers.
func requireOmissions(t *testing.T, trusted *evidence.RosterFile, export []byte, expected []omission) {
	t.Helper()
	if omissions := computeProvenPeriod(trusted, export).Omissions; !slices.Equal(omissions, expected) {
		t.Errorf("the omissions are %v, expected %v", omissions, expected)
	}
	rosterPath, exportPath := filepath.Join(t.TempDir(), "roster.json"), filepath.Join(t.TempDir(), "export")
	requireSuccess(os.WriteFile(rosterPath, requireValue(trusted.Encode()), 0o600))
	requireSuccess(os.WriteFile(exportPath, export, 0o600))
	output, exitCode := runNode(t, "../verifier/verify.mjs", "--require-complete", rosterPath, exportPath)
	if exitCode != len(expected) || len(expected) > 0 && !strings.Contains(string(output), "node-3 sequences 1 to 3: omitted") {
		t.Errorf("the second verifier has exit code %d, expected %d and the omissions %v:\n%s", exitCode, len(expected), expected, output)
	}
}

func (h *history) signDigestCheckpoint() *evidence.Checkpoint {
	return h.SignStatement(evidence.NewCheckpointStatement(evidence.Interval{Earliest: h.now, Latest: h.now.Add(time.Second / 2)}, h.heads))
}

// An earlier release signed no digests, so a group without a fork signs the same two checkpoints.
func TestCheckpointWithoutDigestsIsTrustedAfterAFork(t *testing.T) {
	t.Parallel()
	history := newEpochHistory(testroster.NewFirstEpoch(4), make([]evidence.Head, 4))
	restoredHeads := slices.Clone(history.heads)
	history.deliverEntries(history.signBatch(3, newTextContent("lost")))
	lost := history.signCheckpoint()
	history.heads, history.now = restoredHeads, history.now.Add(time.Hour)
	history.deliverEntries(history.signBatch(3, newTextContent("reuses the sequence")))
	history.now = history.now.Add(time.Hour)
	export := history.writeExport(evidence.ExportManifest{
		Ranges: make([]evidence.SequenceRange, 4), Period: &evidence.CheckpointPeriod{Start: lost, End: history.signCheckpoint()},
	})
	requireOmissions(t, history.epoch.File, export, nil)
}
