package acceptance

import (
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"testing"
)

// exportSummary is the part of the report of `quorate verify --json` that says what an export holds.
type exportSummary struct {
	Export struct {
		Proven struct {
			After       timestamp
			DeliveredBy timestamp `json:"delivered_by"`
		} `json:"proven_complete"`
		Senders []exportedRange
	}
}

type exportedRange struct {
	Name  string
	First int `json:"first_sequence"`
	Last  int `json:"last_sequence"`
}

// probeExport requires that a random node's export of a time range, written to exportPath, has each
// record of that range that was confirmed before the request, and each of the period that it proves.
func (w *workload) probeExport(t *testing.T, exportPath string) {
	t.Helper()
	example, isFound := w.pickOldRecord()
	if !isFound {
		return
	}
	start, expected := example.Interval.Latest.Time, w.listObservations()
	end := start.Add(getTrueTime().Sub(start) >> rand.IntN(3))
	result := pickItem(w.cluster.nodes).sendRequest(
		"/v1/export?prove_complete=true&withhold_bodies=true&from_time="+start.Format(timeLayout)+"&to_time="+end.Format(timeLayout), "")
	if result.status != http.StatusOK {
		if result.status != 0 && !result.isRefusal() {
			w.addViolation("contract: %v", result)
		}
		return
	}
	if err := os.WriteFile(exportPath, result.body, 0o600); err != nil {
		t.Error(err)
	}
	var summary exportSummary
	command := newCommand(t.Context(), t, "verify", "--roster", w.cluster.rosterPath, "--json", "--require-complete", exportPath)
	output, err := command.Output()
	if err != nil || json.Unmarshal(output, &summary) != nil {
		w.addViolation("export: %s: %v: %.1000s", result.description, err, output)
		return
	}
	w.countAnswer("export")
	for _, observed := range expected {
		r, proven := observed.record, summary.Export.Proven
		isInPeriod := parseCreationTime(*r.Body).After(proven.After.Time) && observed.receiveTime.Before(proven.DeliveredBy.Time)
		hasRecord := func(e exportedRange) bool { return e.Name == r.Sender && e.First <= r.Sequence && r.Sequence <= e.Last }
		if (isInPeriod || r.Interval.overlapsRange(start, end)) && !slices.ContainsFunc(summary.Export.Senders, hasRecord) {
			w.addViolation("export: %s omits %v: %s", result.description, r, output)
			return
		}
	}
}
