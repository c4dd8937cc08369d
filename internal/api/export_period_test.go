package api

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/history"
)

func (b *testBackend) FindCheckpoint(_ context.Context, search checkpoint.Search) (*evidence.Checkpoint, *history.Part) {
	if found := b.checkpoints.Find(search); found != nil {
		return found, b.GetHistory().GetLastPart()
	}
	return nil, nil
}

// CollectCheckpoint returns a checkpoint half a minute after the last batch.
func (b *testBackend) CollectCheckpoint(context.Context) (signed *evidence.Checkpoint, err error) {
	b.updateState(func() {
		if instant := b.now.Add(-30 * time.Second); b.checkpointError == nil {
			start, _ := b.history.GetLastPart().File.GetStartTime()
			signed = b.group.SignCheckpoint(evidence.Interval{Earliest: instant, Latest: max(start, instant.Add(time.Second))}, b.heads)
		}
		err = b.checkpointError
	})
	return signed, err
}

func TestExportCarriesTheEnclosingCheckpoints(t *testing.T) {
	f := startFixture(t)
	// Minute 2 has sequences 3 to 302. Each minute but the last has a checkpoint.
	for minute, count := range []int{1, 1, 300, 1, 1} {
		f.deliverTexts(1, "", slices.Repeat([]string{"x"}, count)...)
		if minute < 4 {
			requireNoError(t, f.checkpoints.Append(requireValue(f.CollectCheckpoint(t.Context()))(t)))
		}
	}
	f.deliverTexts(2, "", "other")
	selectSeconds := func(from, to time.Duration) string {
		return fmt.Sprintf("from_time=%s&to_time=%s", startTime.Add(from*time.Second), startTime.Add(to*time.Second))
	}
	expectExport := func(query, expected string) {
		t.Helper()
		response := f.sendRequest("GET /v1/export?"+query, "").requireStatus(200)
		parts := requireValue(f.group.NewRosterFile().VerifyExport(bytes.NewReader(response.body),
			func(*evidence.Roster, *evidence.ExportedBulletin) error { return nil }))(t)
		actual := parts[0].Manifest.Ranges[1].String()
		if proven := evidence.ComputeCompleteness(parts); proven != nil {
			actual += fmt.Sprintf(", through %s, %d omissions", time.Duration(proven.DeliveredBy-startTime), len(proven.Omissions))
			expectEqual(t, "header of "+query, response.header.Get(client.ProvenThroughHeader), proven.DeliveredBy.String())
		}
		expectEqual(t, "export of "+query, actual, expected)
	}
	expectExport("", "sequences 1 to 304, through 5m30s, 0 omissions")
	expectExport("sender=node-1", "sequences 1 to 304, through 5m30s, 1 omissions")
	expectExport("to_sequence=2", "sequences 1 to 2")
	expectExport("allow_stale=true", "sequences 1 to 304, through 3m30s, 0 omissions")
	expectExport(selectSeconds(100, 140), "sequences 3 to 302, through 2m30s, 0 omissions")
	expectExport(selectSeconds(80, 149), "sequences 2 to 303, through 3m30s, 0 omissions")
	expectExport(selectSeconds(140, 190), "sequences 303 to 303")
	expectExport(selectSeconds(140, 190)+"&prove_complete=true", "sequences 3 to 303, through 3m30s, 0 omissions")
	expectExport(selectSeconds(220, 9000), "sequences 304 to 304, through 5m30s, 0 omissions")

	f.sendRequest("GET /v1/export?prove_complete=true&to_sequence=2", "").expectProblem(client.CodeInvalidRequest, "prove_complete")
	f.updateState(func() { f.checkpointError = context.DeadlineExceeded })
	expectExport("", "sequences 1 to 304, through 3m30s, 0 omissions")
	f.sendRequest("GET /v1/export?prove_complete=true", "").expectProblem(client.CodeCatchingUp, "no quorum has signed one")
}

func TestProvenExportRefusesTimesInTheFuture(t *testing.T) {
	f := startFixture(t)
	f.deliverTexts(1, "", "halt")
	const request = "GET /v1/export?prove_complete=true&"
	present := requireValue(f.CollectCheckpoint(t.Context()))(t).Earliest
	for _, name := range []string{"from_time", "to_time"} {
		f.sendRequest(request+name+"="+present.String(), "").requireStatus(200)
		for _, future := range []string{(present + 1).String(), "9999-01-01T00:00:00Z"} {
			f.sendRequest(request+name+"="+future, "").expectProblem(client.CodeInvalidRequest, "parameter "+name)
		}
	}
}

func TestBoundAtALimitOfTimeIsNotOpenEnded(t *testing.T) {
	f := startFixture(t)
	f.deliverTexts(1, "", "halt")
	for query, expected := range map[string]bool{
		"": true, "from_time=" + startTime.String(): true, "from_time=0001-01-01T00:00:00Z": true,
		"to_time=" + allTime.Latest.String(): false, "to_time=" + (allTime.Latest - 1).String(): false,
		"to_time=2262-04-11T23:47:16Z": false, "from_time=" + startTime.String() + "&to_time=9999-01-01T00:00:00Z": false,
		"from_time=0001-01-01T00:00:00Z&to_time=9999-01-01T00:00:00Z": false,
		"from_time=9999-01-01T00:00:00Z&to_time=9999-01-01T00:00:00Z": false,
	} {
		response := f.sendRequest("GET /v1/export?"+query, "").requireStatus(200)
		parts := requireValue(f.group.NewRosterFile().VerifyExport(bytes.NewReader(response.body),
			func(*evidence.Roster, *evidence.ExportedBulletin) error { return nil }))(t)
		proven, selected := evidence.ComputeCompleteness(parts), parts[0].Manifest.TimeRange
		expectEqual(t, "enclosure of "+query, proven != nil && proven.EnclosesRange(selected), expected)
		expectEqual(t, "presence of a time range for "+query, selected != nil, query != "")
	}
}
