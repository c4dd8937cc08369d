package evidence_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// The pinned end proves that honest members had delivered the bulletin an hour before the cutoff, whichever keys have leaked.
func TestPinnedCheckpointProvesALaterCutoff(t *testing.T) {
	t.Parallel()
	h := newPinnedHistory("halt")
	export, cutoff := h.exportPeriod(h.period.Start, h.period.End), h.period.End.Latest.Add(time.Hour)
	checkPinned(t, h.successor.File, export, true)
	var violation error
	visit := func(roster *evidence.Roster, each *evidence.ExportedBulletin) error {
		if verdict := roster.CompareWithCutoff(each.Interval, each.Release, cutoff); verdict != evidence.CutoffBefore {
			violation = fmt.Errorf("the verdict is %s, expected %s", verdict, evidence.CutoffBefore)
		}
		return nil
	}
	requireValue(h.successor.File.VerifyExport(bytes.NewReader(export), visit))
	knownbug.ExpectFailure(t, "F601", violation)
}
