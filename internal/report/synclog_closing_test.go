package report

import (
	"bytes"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestSyncLogReportExcludesARoundAfterTheClosing(t *testing.T) {
	first := testroster.Epoch{Group: group, File: group.NewRosterFile()}
	trusted := first.Adopt(first.NewSuccessor(nil, nil), make([]evidence.Head, 4), startTime).File
	for format, expected := range map[Format]string{
		FormatText: "holds 1 time round that", FormatJSON: `"round_count":1,"excluded_round_count":1`, FormatCSV: "node-3",
	} {
		var output strings.Builder
		options := Options{Format: format, ListsRows: true, WarningOutput: &output}
		requireSuccess(t, Verify(&output, trusted, bytes.NewReader(buildSyncLog(t)), options))
		checkContains(t, output.String(), expected, "the report excludes 1 round dated outside the closed epoch 1")
		if strings.Contains(output.String(), "T14:31:00") {
			t.Errorf("report has the time of the excluded round: %s", &output)
		}
	}
}
