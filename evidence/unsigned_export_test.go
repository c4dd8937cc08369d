package evidence_test

import (
	"bytes"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func TestExportWithoutExporterStatesNothing(t *testing.T) {
	runOnSampleHistories(t, func(t *testing.T, h *history) {
		t.Helper()
		writeExport := func(completeThrough *evidence.Time) ([]byte, error) {
			var file bytes.Buffer
			manifest := evidence.ExportManifest{
				Exporter: evidence.NoExporter, CompleteThrough: completeThrough, Ranges: make([]evidence.SequenceRange, h.GetMemberCount()),
			}
			err := h.NewRosterFile().WriteExport(&file, []evidence.ExportManifest{manifest}, nil,
				func(int, func(evidence.Delivery) error) error { return nil })
			return file.Bytes(), err
		}
		file, err := writeExport(nil)
		if !h.IsTwoPhase() {
			checkErrorContains(t, err, "exporter is member 65535")
			return
		} else if err != nil || verifyExport(h.Roster, file) != nil {
			t.Fatalf("errors are %v and %v, expected a valid export", err, verifyExport(h.Roster, file))
		}
		file[len(file)-1] = 1
		checkErrorContains(t, verifyExport(h.Roster, file), "expected 64 zero bytes")
		_, err = writeExport(new(evidence.Time(1)))
		checkErrorContains(t, err, "complete_through and no exporter")
	})
}
