package api

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
)

// node-1 has delivered sequence 1, and has the unsettled lock of sequence 2 in minute 5.
func TestAnswerThatMayOmitAnUnsettledLockIsNeverComplete(t *testing.T) {
	f := newFixture(t)
	requireNoError(t, f.history.Close())
	requireNoError(t, os.WriteFile(filepath.Join(f.directory, history.InheritedLocksName), nil, 0o600))
	f.openStore(t)
	requireValue(f.deliverBatch(1, evidence.Content{ID: "kept"}))(t)
	unsettled, lockedAt := make([]history.UnsettledBulletins, 4), startTime.Add(5*time.Minute)
	unsettled[1] = history.UnsettledBulletins{LastSequence: 2, Period: evidence.Interval{Earliest: lockedAt, Latest: lockedAt}}
	f.history.GetInheritedLocks().SetUnsettled(unsettled)
	f.startServer()

	refusedPaths := []string{
		"bulletins", "bulletins?topic=halt", "bulletins?sender=node-1&id=locked", "bulletins?from_time=" + lockedAt.String(),
		"export", "export?sender=node-0,node-1", "export?from_sequence=2",
	}
	for _, path := range refusedPaths {
		t.Log(path)
		f.sendRequest("GET /v1/"+path, "").expectProblem(client.CodeCatchingUp, "a bulletin of node-1 under the first release")
	}
	earlier := "to_time=" + lockedAt.Add(-time.Second).String()
	for _, path := range []string{
		"bulletins?sender=node-0", "bulletins?sender=node-1&id=kept", "bulletins?" + earlier,
		"export?sender=node-0", "export?to_sequence=1", "export?" + earlier,
	} {
		t.Log(path)
		f.sendRequest("GET /v1/"+path, "").requireStatus(http.StatusOK)
	}
	page := decodeResponse[client.Page](f.sendRequest("GET /v1/bulletins?allow_stale=true", "").requireStatus(http.StatusOK))
	expectEqual(t, "may_be_partial of a search", page.MayBePartial, true)
	export := f.sendRequest("GET /v1/export?allow_stale=true", "").requireStatus(http.StatusOK)
	expectEqual(t, "header of a partial export", export.header.Get(client.MayBePartialHeader), "true")

	requireNoError(t, f.history.GetInheritedLocks().Deactivate())
	for _, path := range refusedPaths {
		f.sendRequest("GET /v1/"+path, "").requireStatus(http.StatusOK)
	}
}
