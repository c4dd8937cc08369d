package evidence_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// Three of the four keys of epoch 1 are retired. The exported chain reaches that epoch's closing, which the verifier's roster file has.
func TestExportOfSeveralEpochsProvesACutoffAfterTheClosing(t *testing.T) {
	t.Parallel()
	h := newPinnedHistory("halt")
	trusted, cutoff := h.successor.File, h.now.Add(time.Hour)
	listVerdicts := func(period *evidence.CheckpointPeriod) (verdicts []evidence.CutoffVerdict) {
		epochs := []epochHistory{h.epochHistory, newEpochHistory(h.successor, h.successor.GetStartHeads())}
		export := writeEpochExport(epochs, func(manifests []evidence.ExportManifest) {
			manifests[0].Period = period
			manifests[0].Ranges = []evidence.SequenceRange{{First: 3, Last: h.heads[0].LastSequence}, {}, {}, {}}
			clear(manifests[1].Ranges)
		})
		requireValue(trusted.VerifyExport(bytes.NewReader(export), func(roster *evidence.Roster, each *evidence.ExportedBulletin) error {
			verdicts = append(verdicts, each.CompareWithCutoff(roster, cutoff))
			return nil
		}))
		return verdicts
	}
	if verdict := listVerdicts(&evidence.CheckpointPeriod{End: h.period.End})[0]; verdict != evidence.CutoffBefore {
		t.Fatalf("with a pinned checkpoint the verdict is %s, expected %s", verdict, evidence.CutoffBefore)
	}
	var violation error
	if verdict := listVerdicts(nil)[0]; verdict == evidence.CutoffUnprovenRelease {
		violation = fmt.Errorf("the verdict is %s, expected %s", verdict, evidence.CutoffBefore)
	} else if verdict != evidence.CutoffBefore {
		t.Fatalf("the verdict is %s, expected %s or %s", verdict, evidence.CutoffBefore, evidence.CutoffUnprovenRelease)
	}
	knownbug.ExpectFailure(t, "F601", violation)
}
