package api

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// A restored group reuses the sequences that a checkpoint of the lost history covers, and a faulty member can still offer it.
func TestExportDoesNotStartAtACheckpointOfALostHistory(t *testing.T) {
	f := startFixtureWithTime(t)
	f.updateState(func() { f.now = startTime.Add(-time.Hour) }) // Trusted time is after startTime.
	f.deliverTexts(1, "", "restored")
	requireNoError(t, f.checkpoints.Append(requireValue(f.CollectCheckpoint(t.Context()))(t)))
	lostHeads, lostAt := slices.Clone(f.heads), f.now.Add(30*time.Second)
	lostHeads[1].Height, lostHeads[1].LastSequence = lostHeads[1].Height+2, 3
	requireNoError(t, f.checkpoints.Append(f.group.SignCheckpoint(evidence.Interval{Earliest: lostAt, Latest: lostAt}, lostHeads)))
	f.updateState(func() { f.now = f.now.Add(time.Minute) })
	f.deliverTexts(1, "", "reuses sequence 2")
	f.deliverTexts(1, "", "reuses sequence 3")
	f.expectProvenRange("sequences 2 to 4")
}

func TestStampInTheFutureDoesNotRefuteAStartCheckpoint(t *testing.T) {
	f := startFixtureWithTime(t)
	f.updateState(func() { f.now = startTime.Add(20 * 365 * 24 * time.Hour) })
	f.deliverTexts(2, "", "stamped while the sources were ahead")
	f.updateState(func() { f.now = startTime.Add(-time.Hour) })
	f.deliverTexts(1, "", "covered")
	requireNoError(t, f.checkpoints.Append(requireValue(f.CollectCheckpoint(t.Context()))(t)))
	f.expectProvenRange("sequences 2 to 2")
}

func TestSkippedBulletinDoesNotRefuteAStartCheckpoint(t *testing.T) {
	f := startSkippingFixture(t)
	heads := slices.Clone(f.heads)
	heads[1].Height, heads[1].LastSequence = 2, 1
	signedAt := startTime.Add(10 * time.Second)
	requireNoError(t, f.checkpoints.Append(f.group.SignCheckpoint(evidence.Interval{Earliest: signedAt, Latest: signedAt}, heads)))
	f.expectProvenRange("sequences 2 to 3")
}

// The skipped sequence 1 was stamped an hour after the lost checkpoint that covers it.
func TestExportDoesNotStartAtALostCheckpointOfSkippedBulletins(t *testing.T) {
	f := startSkippingFixture(t)
	heads, lostAt := slices.Clone(f.heads), startTime.Add(-time.Hour)
	heads[1].Height, heads[1].LastSequence = 2, 1
	requireNoError(t, f.checkpoints.Append(f.group.SignCheckpoint(evidence.Interval{Earliest: lostAt, Latest: lostAt}, heads)))
	f.deliverTexts(1, "", "selected")
	query := fmt.Sprintf("GET /v1/export?from_time=%s", f.now.Add(-10*time.Second))
	f.sendRequest(query, "").requireStatus(200)
	f.sendRequest(query+"&prove_complete=true", "").requireStatus(503)
}

// expectProvenRange delivers a bulletin of member 1, and checks that member's range in a proven export of its time.
func (f *fixture) expectProvenRange(expected string) {
	t, fromTime := f.t, f.now.Add(-10*time.Second)
	t.Helper()
	f.deliverTexts(1, "", "selected")
	query := fmt.Sprintf("GET /v1/export?prove_complete=true&from_time=%s&to_time=%s", fromTime, fromTime.Add(30*time.Second))
	parts := requireValue(f.group.NewRosterFile().VerifyExport(bytes.NewReader(f.sendRequest(query, "").requireStatus(200).body),
		func(*evidence.Roster, *evidence.ExportedBulletin) error { return nil }))(t)
	expectEqual(t, "is proven complete", evidence.ComputeCompleteness(parts) != nil, true)
	expectEqual(t, "exported range", parts[0].Manifest.Ranges[1].String(), expected)
}
