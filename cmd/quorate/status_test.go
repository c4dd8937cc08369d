package main

import (
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
)

func TestStatusOfARestoredGroupWarnsOfAnUndoneRosterChange(t *testing.T) {
	t.Parallel()
	for _, gaps := range [][]client.Gap{nil, {{Sender: "alder", FirstSequence: 1, LastSequence: 2}}} {
		var output strings.Builder
		printSummary(&output, &client.Status{Gaps: gaps})
		if strings.Contains(output.String(), "undoes any roster change") != (gaps != nil) {
			t.Errorf("the summary with the gaps %v is %q, expected the warning only with a gap", gaps, output.String())
		}
	}
}
