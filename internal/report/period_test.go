package report

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func TestEveryFormatWarnsOfGivenUpBulletins(t *testing.T) {
	periodRoster, err := evidence.ParseRosterFile(readVector(t, "../periods/roster.json"))
	requireSuccess(t, err)
	proofRoster, err := evidence.ParseRosterFile(readVector(t, "../recovery/roster.json"))
	requireSuccess(t, err)
	request := evidence.PeriodRequest{
		Paths: []string{"../periods/lost.export"},
		Open: func(path string) (io.ReadCloser, error) {
			return io.NopCloser(bytes.NewReader(readVector(t, path))), nil
		},
	}
	for _, format := range []Format{FormatText, FormatJSON, FormatCSV} {
		var period, proof bytes.Buffer
		requireSuccess(t, VerifyPeriod(&period, periodRoster, request, Options{Format: format, WarningOutput: &period}))
		checkContains(t, period.String(), outsideHistoryWarning)
		input := bytes.NewReader(readVector(t, "../recovery/proof-in-loss.json"))
		requireSuccess(t, Verify(&proof, proofRoster, input, Options{Format: format, WarningOutput: &proof}))
		checkContains(t, proof.String(), "the bulletin is outside the retained history")
	}
}

func TestExportThatEndsAtACutoffIsNotCompleteForIt(t *testing.T) {
	trusted, err := evidence.ParseRosterFile(readVector(t, "../periods/roster.json"))
	requireSuccess(t, err)
	export := readVector(t, "../periods/lost.export")
	parts, err := trusted.VerifyExport(bytes.NewReader(export), nil)
	requireSuccess(t, err)
	end := evidence.ComputeCompleteness(parts).DeliveredBy
	for cutoff, expected := range map[evidence.Time]bool{end: false, end.Add(-4 * time.Second): true} {
		err := Verify(io.Discard, trusted, bytes.NewReader(export), Options{RequiresComplete: true, Cutoff: &cutoff})
		if (err == nil) != expected {
			t.Errorf("the error with the cutoff %s is %v, expected validity %t", cutoff, err, expected)
		}
	}
}
