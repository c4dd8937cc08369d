package api

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

// startSkippingFixture returns a node that has skipped sequence 1 of node-1, and has its sequence 2. Both are stamped at startTime.
func startSkippingFixture(t *testing.T) *fixture {
	t.Helper()
	f := newFixture(t)
	f.group.Deliver(f.heads, startTime, f.group.SignOpening(1, 1, f.heads[1]))
	var lastLinks []evidence.Delivery
	for range 2 {
		lastLinks = f.group.Deliver(f.heads, startTime, f.group.SignBatch(1, f.heads[1], startTime, evidence.Content{Body: []byte("x")}))
	}
	requireValue(f.store.StartAt(lastLinks, startTime.Add(time.Second)))(t)
	f.now = startTime.Add(time.Minute)
	return f.startServer()
}

// exportManifest returns the manifest of a verified export.
func (f *fixture) exportManifest(query string) evidence.ExportManifest {
	f.t.Helper()
	response := f.sendRequest("GET /v1/export?"+query, "").requireStatus(200)
	return requireValue(f.group.NewRosterFile().VerifyExport(bytes.NewReader(response.body),
		func(*evidence.Roster, *evidence.ExportedBulletin) error { return nil }))(f.t)[0].Manifest
}

func TestExportIsNotWidenedToSkippedBulletins(t *testing.T) {
	f := startSkippingFixture(t)
	f.deliverTexts(1, "", slices.Repeat([]string{"x"}, 300)...)
	query := fmt.Sprintf("from_time=%s", startTime.Add(30*time.Second))
	manifest := f.exportManifest(query)
	expectEqual(t, "range", manifest.Ranges[1], evidence.SequenceRange{First: 3, Last: 302})
	expectEqual(t, "period", manifest.Period, nil)
	f.sendRequest("GET /v1/export?prove_complete=true&"+query, "").expectProblem(client.CodeCatchingUp, "still fetching")
}

func TestExportByTimeNeedsOnlyTheSelectedBulletins(t *testing.T) {
	f := startSkippingFixture(t)
	f.deliverTexts(2, "", "first")
	f.deliverTexts(1, "", "third")
	f.deliverTexts(2, "", "second")
	query := fmt.Sprintf("from_time=%s&", startTime.Add(-time.Hour))
	for selection, expected := range map[string][]evidence.SequenceRange{
		"sender=node-2": {{}, {}, {First: 1, Last: 2}, {}},
		"sender=node-2,node-3&prove_complete=true": {{}, {}, {First: 1, Last: 2}, {}},
		"from_sequence=2":                          {{}, {First: 2, Last: 3}, {First: 2, Last: 2}, {}},
	} {
		expectEqual(t, "ranges of "+selection, fmt.Sprint(f.exportManifest(query+selection).Ranges), fmt.Sprint(expected))
	}
	for _, selection := range []string{"", "sender=node-1", "sender=node-1,node-2", "to_sequence=2"} {
		f.sendRequest("GET /v1/export?"+query+selection, "").expectProblem(client.CodeCatchingUp, "still fetching")
	}
}
