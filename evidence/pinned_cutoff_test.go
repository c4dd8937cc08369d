package evidence_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// checkCutoffVerdicts requires the expected verdicts on the bulletins of export from both verifiers.
func checkCutoffVerdicts(
	t *testing.T, trusted *evidence.RosterFile, export []byte, cutoff evidence.Time, expected ...evidence.CutoffVerdict,
) {
	t.Helper()
	var actual, second []evidence.CutoffVerdict
	requireValue(trusted.VerifyExport(bytes.NewReader(export), func(roster *evidence.Roster, each *evidence.ExportedBulletin) error {
		actual = append(actual, each.CompareWithCutoff(roster, cutoff))
		return nil
	}))
	rosterPath := writeTemporaryFile(t, requireValue(trusted.Encode()))
	output, exitCode := runNode(t, "../verifier/verify.mjs", "--cutoff", cutoff.String(), rosterPath, writeTemporaryFile(t, export))
	if exitCode != 0 {
		t.Errorf("the second verifier's exit code is %d, expected 0:\n%s", exitCode, output)
	}
	for _, rest := range strings.Split(string(output), `"cutoff":"`)[1:] {
		verdict, _, _ := strings.Cut(rest, `"`)
		second = append(second, evidence.CutoffVerdict(verdict))
	}
	if !slices.Equal(actual, expected) || !slices.Equal(second, expected) {
		t.Errorf("the verdicts are %v, and %v in the second verifier, expected %v", actual, second, expected)
	}
}

// The pinned end proves that honest members had delivered the bulletin before the cutoff, whichever keys have leaked.
func TestPinnedCheckpointProvesALaterCutoff(t *testing.T) {
	t.Parallel()
	h := newPinnedHistory("halt")
	export, end := h.exportPeriod(h.period.Start, h.period.End), h.period.End.Latest
	checkPinned(t, h.successor.File, export, true)
	checkCutoffVerdicts(t, h.successor.File, export, end.Add(time.Hour), evidence.CutoffBefore)
	checkCutoffVerdicts(t, h.successor.File, export, end, evidence.CutoffBefore)
	checkCutoffVerdicts(t, h.successor.File, export, end-1, evidence.CutoffUnprovenRelease)
}

func TestPinnedCheckpointProvesNoCutoffOfABulletinOffItsChain(t *testing.T) {
	t.Parallel()
	h, forged := newPinnedHistory("halt"), newPinnedHistory("fake")
	cutoff, unproven := h.period.End.Latest.Add(time.Hour), evidence.CutoffUnprovenRelease
	exportRange := func(history pinnedHistory, first, last uint64, end *evidence.Checkpoint) []byte {
		ranges := []evidence.SequenceRange{{First: first, Last: last}, {}, {}, {}}
		return history.writeExport(evidence.ExportManifest{Ranges: ranges, Period: &evidence.CheckpointPeriod{End: end}})
	}
	for name, test := range map[string]struct {
		export   []byte
		expected []evidence.CutoffVerdict
	}{
		"an end by leaked keys":           {exportRange(forged, 3, 3, forged.period.End), []evidence.CutoffVerdict{unproven}},
		"a range that stops before it":    {exportRange(forged, 2, 2, h.period.End), []evidence.CutoffVerdict{unproven}},
		"a range that starts after it":    {exportRange(h, 4, 4, h.period.End), []evidence.CutoffVerdict{unproven}},
		"a range that continues after it": {exportRange(h, 3, 4, h.period.End), []evidence.CutoffVerdict{evidence.CutoffBefore, unproven}},
	} {
		t.Run(name, func(t *testing.T) { checkCutoffVerdicts(t, h.successor.File, test.export, cutoff, test.expected...) })
	}
}

// Leaked keys can sign any link below a loss, since no digest leads across it.
func TestPinnedCheckpointProvesNoCutoffAcrossALoss(t *testing.T) {
	t.Parallel()
	h, end, recoverEpoch := newHistoryWithLostOpening()
	recovered := recoverEpoch("node-0")
	second := newEpochHistory(recovered, recovered.GetStartHeads())
	export := writeEpochExport([]epochHistory{h, second}, func(manifests []evidence.ExportManifest) {
		manifests[0].Period, manifests[0].Ranges[0] = &evidence.CheckpointPeriod{End: end}, evidence.SequenceRange{First: 1, Last: 3}
		clear(manifests[0].Ranges[1:3])
		clear(manifests[1].Ranges)
	})
	rotated := recovered.Adopt(recovered.NewSuccessor(nil, []string{"node-0", "node-1"}), second.heads, h.now.Add(2*time.Hour))
	unproven, before := evidence.CutoffUnprovenRelease, evidence.CutoffBefore
	// The bulletins are those of node-0 and node-3 in turn.
	checkCutoffVerdicts(t, rotated.File, export, h.now.Add(3*time.Hour), unproven, before, unproven, before, unproven)
}
