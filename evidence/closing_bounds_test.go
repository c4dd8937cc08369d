package evidence_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func writeTemporaryFile(t *testing.T, data []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	requireSuccess(os.WriteFile(path, data, 0o600))
	return path
}

// runSecondVerifier returns the output of verify.mjs on valid evidence.
func runSecondVerifier(t *testing.T, trusted *evidence.RosterFile, data []byte) string {
	t.Helper()
	rosterPath := writeTemporaryFile(t, requireValue(trusted.Encode()))
	output, exitCode := runNode(t, "../verifier/verify.mjs", rosterPath, writeTemporaryFile(t, data))
	if exitCode != 0 {
		t.Errorf("exit code is %d, expected 0: %s", exitCode, output)
	}
	return string(output)
}

func verifyParts(trusted *evidence.RosterFile, export []byte) []evidence.ExportPart {
	visit := func(*evidence.Roster, *evidence.ExportedBulletin) error { return nil }
	return requireValue(trusted.VerifyExport(bytes.NewReader(export), visit))
}

// A closing can drop a link that has only a ready certificate, and the next epoch then reuses its sequence.
func TestReadyCertificateAloneDoesNotConfirm(t *testing.T) {
	t.Parallel()
	first := newThreePhaseEpochHistory()
	confirmedProof, before := first.encodeLastProof(), first.signCheckpoint()
	first.deliverWithoutCertificate(first.signBatch(3, newTextContent("third")))
	first.deliverWithReadyCertificate(first.signBatch(3, newTextContent("fourth")))
	exportWith := func(end *evidence.Checkpoint) []byte {
		manifest := first.getFullManifest()
		manifest.Period = &evidence.CheckpointPeriod{End: end}
		return first.writeExport(manifest)
	}
	open, closed := first.epoch.File, first.advanceEpoch(nil, nil).epoch.File
	for name, test := range map[string]struct {
		trusted  *evidence.RosterFile
		data     []byte
		expected string
	}{
		"confirmed proof":           {open, confirmedProof, ""},
		"proof":                     {open, first.encodeLastProof(), "node-3 sequences 4 to 4"},
		"proof with a closing":      {closed, first.encodeLastProof(), ""},
		"export":                    {open, exportWith(before), "node-3 sequences 3 to 4"},
		"export with a checkpoint":  {open, exportWith(first.signCheckpoint()), ""},
		"export with a closing":     {closed, exportWith(before), ""},
		"proof of format version 1": {open, readVectorFile(filepath.Dir(version2Directory), "proof-text.json"), "node-0 sequences 1 to 1"},
	} {
		var actual, second string
		if evidence.IsExport(test.data) {
			for _, unconfirmed := range verifyParts(test.trusted, test.data)[0].Unconfirmed {
				actual += fmt.Sprint(unconfirmed.Sender, " ", unconfirmed.SequenceRange)
			}
		} else if proof := requireValue(test.trusted.VerifyProof(test.data)); !proof.IsConfirmed {
			actual = fmt.Sprintf("%s sequences %d to %[2]d", proof.Record.Sender, proof.Record.Sequence)
		}
		for line := range strings.Lines(runSecondVerifier(t, test.trusted, test.data)) {
			if sequences, _, isFound := strings.Cut(line, ": certified, not confirmed"); isFound {
				second += sequences
			}
		}
		if actual != test.expected || second != test.expected {
			t.Errorf("%s: unconfirmed are %q, and %q in the second verifier, expected %q", name, actual, second, test.expected)
		}
	}
}

func TestRetiredKeysProveNothingBeyondTheClosing(t *testing.T) {
	t.Parallel()
	epochs := newEpochs()
	first, trusted := epochs[0], reparseRoster(epochs[1].epoch.File)
	expiry := trusted.PreviousClosing.Certificate.Expiry
	exportAt := func(instant evidence.Time, heads []evidence.Head) []byte {
		manifest := first.getFullManifest()
		manifest.CompleteThrough = new(instant.Add(time.Hour))
		end := first.SignCheckpoint(evidence.Interval{Earliest: instant, Latest: instant}, heads)
		manifest.Period = &evidence.CheckpointPeriod{End: end}
		return first.writeExport(manifest)
	}
	longerHeads := slices.Clone(first.heads)
	longerHeads[1].LastSequence++
	postdated, lengthened := exportAt(expiry+1, first.heads), exportAt(first.now, longerHeads)
	checkErrorContains(t, verifyEvidence(trusted, postdated), "retired keys signed it")
	checkErrorContains(t, verifyEvidence(trusted, lengthened), "closed at height 3 and sequence 2")
	checkBothVerifiers(t, trusted, postdated, lengthened)

	// The next epoch can deliver before the closing's block expires.
	export := exportAt(expiry, first.heads)
	parts := verifyParts(trusted, export)
	proven, stated := evidence.ComputeCompleteness(parts).DeliveredBy, *parts[0].Manifest.CompleteThrough
	if proven > first.now || stated != proven {
		t.Errorf("export is complete through %s, and %s as stated, expected at most the closing at %s", proven, stated, first.now)
	}
	if output := runSecondVerifier(t, trusted, export); !strings.Contains(output, "delivered by "+proven.String()) ||
		!strings.Contains(output, "complete through "+proven.String()) {
		t.Errorf("the second verifier does not end both periods at %s:\n%s", proven, output)
	}
}

// Epoch 2 has removed node-0, whose sequences only the closing has.
func TestExportWithoutRostersNeedsTheEarlierClosings(t *testing.T) {
	t.Parallel()
	second := newEpochs()[1]
	export := second.writeExport(evidence.ExportManifest{
		Ranges: make([]evidence.SequenceRange, 4), Period: &evidence.CheckpointPeriod{End: second.signCheckpoint()},
	})
	unadopted := *second.epoch.File
	unadopted.PreviousClosing = nil
	checkErrorContains(t, verifyEvidence(&unadopted, export), "lacks the closing of epoch 1")
	checkBothVerifiers(t, &unadopted, export)
	if omissions := computeProvenPeriod(second.epoch.File, export).Omissions; !slices.Contains(omissions, omission{"node-0", 1, 2}) {
		t.Errorf("omissions are %v, expected those of node-0 among them", omissions)
	}
	checkBothVerifiers(t, second.epoch.File, export)
}

func TestCheckpointHidesNoBulletinOfAnEarlierEpoch(t *testing.T) {
	t.Parallel()
	second := newEpochs()[1]
	trusted := reparseRoster(second.epoch.File)
	start, _ := trusted.GetStartTime()
	exportAt := func(instant evidence.Time, heads []evidence.Head) []byte {
		end := second.SignCheckpoint(evidence.Interval{Earliest: instant, Latest: instant}, heads)
		return second.writeExport(evidence.ExportManifest{
			Ranges: make([]evidence.SequenceRange, 4), Period: &evidence.CheckpointPeriod{End: end},
		})
	}
	shorterHeads := second.epoch.GetStartHeads()
	shorterHeads[0].LastSequence--
	first := exportAt(start, second.epoch.GetStartHeads())
	backdated, shortened := exportAt(start-1, second.heads), exportAt(start, shorterHeads)
	requireSuccess(verifyEvidence(trusted, first))
	checkErrorContains(t, verifyEvidence(trusted, backdated), "epoch 2 did not begin before")
	checkErrorContains(t, verifyEvidence(trusted, shortened), "earlier epochs have its sequences up to")
	checkBothVerifiers(t, trusted, first, backdated, shortened)
}
