package report

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// reportOnTwoEpochs returns the report, with single spaces, on an export in which node-3 has one bulletin in each of two epochs.
func reportOnTwoEpochs(t *testing.T, editSuccessor func(*evidence.RosterTerms)) string {
	t.Helper()
	first := testroster.NewFirstEpoch(4)
	terms := first.NewSuccessor(nil, nil).RosterTerms
	terms.Members = slices.Clone(terms.Members)
	editSuccessor(&terms)
	file, err := first.File.NewSuccessor(terms, first.File.Addresses)
	requireSuccess(t, err)
	for _, key := range first.IdentityKeys {
		_, err := file.Sign(key)
		requireSuccess(t, err)
	}
	var deliveries [][]evidence.Delivery
	var manifests []evidence.ExportManifest
	deliverBulletin := func(epoch testroster.Epoch, heads []evidence.Head) {
		opening := epoch.Deliver(heads, startTime, epoch.SignOpening(3, 1, heads[3]))
		deliveries = append(deliveries,
			append(opening, epoch.Deliver(heads, startTime, epoch.SignBatch(3, heads[3], startTime, evidence.Content{}))...))
		manifests = append(manifests, evidence.ExportManifest{Ranges: []evidence.SequenceRange{3: {First: epoch.Epoch, Last: epoch.Epoch}}})
	}
	heads := make([]evidence.Head, 4)
	deliverBulletin(first, heads)
	successor := testroster.Epoch{Group: &testroster.Group{Roster: file.Roster, NodeKeys: first.NodeKeys}, File: file}
	second := first.Adopt(successor, heads, startTime)
	deliverBulletin(second, second.GetStartHeads())
	var export, output bytes.Buffer
	writeDeliveries := func(index int, write func(evidence.Delivery) error) error {
		for _, delivery := range deliveries[index] {
			requireSuccess(t, write(delivery))
		}
		return nil
	}
	requireSuccess(t, second.File.WriteExport(&export, manifests, first.NodeKeys[0], writeDeliveries))
	requireSuccess(t, Verify(&output, first.File, &export, Options{Cutoff: new(startTime.Add(time.Hour))}))
	return strings.Join(strings.Fields(output.String()), " ")
}

func checkContains(t *testing.T, report string, expectedTexts ...string) {
	t.Helper()
	for _, expected := range expectedTexts {
		if !strings.Contains(report, expected) {
			t.Errorf("report lacks %q: %s", expected, report)
		}
	}
}

func TestCutoffTermsHoldForEveryEpoch(t *testing.T) {
	checkContains(t, reportOnTwoEpochs(t, func(terms *evidence.RosterTerms) { terms.Limits.BlockLifetime = 300 * time.Millisecond }),
		"within 2s of the end", "more than 300ms after its interval", "own epoch, which is 300ms to 2s", "node-3 1 to 2")
}

func TestEachLegalNameHasItsOwnBulletins(t *testing.T) {
	const times = " 2027-01-06T14:30:00.000000000Z 2027-01-06T14:30:00.008000000Z "
	checkContains(t, reportOnTwoEpochs(t, func(terms *evidence.RosterTerms) { terms.Members[3].LegalName = "Other Bank" }),
		"node-3 1 to 1"+times+"Test Firm 3", "node-3 2 to 2"+times+"Other Bank",
		"node-3 (2 to 2) 1 0 0 0 0", "the 3 members with no bulletin", "the 2 bulletins of 1 sender in")
}

func TestWitnessesOfATwoPhaseProofAreItsConfirmingVoters(t *testing.T) {
	var output strings.Builder
	proof := bytes.NewReader(readVector(t, "../two-phase/proof.json"))
	requireSuccess(t, Verify(&output, testroster.NewFirstEpoch(4).File, proof, Options{}))
	checkContains(t, output.String(), "Witnesses: 3 members confirmed the bulletin and its interval", "node-0, node-1, node-2.")
}

func TestOmissionsHideNoOtherWarning(t *testing.T) {
	for _, format := range []Format{FormatText, FormatJSON, FormatCSV} {
		var output strings.Builder
		requireSuccess(t, Verify(&output, group.NewRosterFile(), bytes.NewReader(readVector(t, "checkpoint-omissions.export")),
			Options{Format: format, WarningOutput: &output}))
		checkContains(t, output.String(), "the export omits 3 bulletins", "the export may be partial")
	}
}

func TestSyncLogReportStatesDamage(t *testing.T) {
	var file, output bytes.Buffer
	span := evidence.Interval{Earliest: startTime, Latest: startTime.Add(time.Minute)}
	writer, err := group.NewRosterFile().NewSyncLogWriter(&file, 0, group.NodeKeys[0],
		evidence.SyncLogScope{Epoch: 1, Span: span, Gaps: []evidence.Interval{span}})
	requireSuccess(t, err)
	requireSuccess(t, writer.Close())
	requireSuccess(t, Verify(&output, group.NewRosterFile(), &file, Options{}))
	checkContains(t, output.String(), "WARNING: the log lacks rounds in 1 period", "Damaged    "+formatInterval(span))
}
