package api

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/conflict"
)

func TestConfirmedConflictStopsOnlyItsSender(t *testing.T) {
	f := startFixture(t).deliverSample()
	stream := f.openStream("from=now")
	stream.readProgress()
	f.updateState(func() {
		f.status.HasConflict = true
		f.status.Conflicts = []conflict.Conflict{{Sender: 0, Peers: []int{1, 2}, IsConfirmed: true}, {Sender: 1, Peers: []int{3}}}
	})
	requireValue(io.ReadAll(stream.lines))(t)
	for _, path := range []string{
		"bulletins/node-0/1", "bulletins/node-0/1/proof", "bulletins", "stream?sender=node-0", "export", "outcome?id=c",
		"export?sender=node-1,node-0",
	} {
		f.sendRequest("GET /v1/"+path, "").expectProblem(client.CodeStorageUnavailable, "other bulletins of node-0")
	}
	for _, path := range []string{"bulletins/node-1/1", "bulletins?sender=node-1", "export?sender=node-1,node-2&allow_stale=true"} {
		f.sendRequest("GET /v1/"+path, "").requireStatus(http.StatusOK)
	}
	members := map[string]string{}
	for _, problem := range requireValue(f.client.GetStatus(t.Context()))(t).Problems {
		if len(problem.Members) == 1 {
			members[problem.Code] = problem.Members[0]
		}
	}
	expectEqual(t, "member of history_conflict", members["history_conflict"], "node-0")
	expectEqual(t, "member of peer_history_conflict", members["peer_history_conflict"], "node-3")
}

func TestRepeatedPublishIsRefusedAfterAConflictOfItsSender(t *testing.T) {
	const item = `{"id":"halt","body":"XYZ halted"}`
	f := startFixture(t)
	confirmConflict := func(sender int) {
		f.updateState(func() {
			f.status.HasConflict, f.status.Conflicts = true, []conflict.Conflict{{Sender: sender, Peers: []int{2, 3}, IsConfirmed: true}}
		})
	}
	f.sendRequest(publishLine, item).requireStatus(http.StatusCreated)
	confirmConflict(1)
	f.sendRequest(publishLine, item).requireStatus(http.StatusOK)
	confirmConflict(0)
	f.sendRequest(publishLine, item).expectProblem(client.CodeStorageUnavailable, "other bulletins of node-0")
	f.sendRequest(batchLine, `{"bulletins":[`+item+"]}").expectProblem(client.CodeStorageUnavailable, "other bulletins of node-0")
}

func TestReadWaitsForTheFirstComparison(t *testing.T) {
	f := startFixture(t).deliverSample()
	f.updateState(func() { f.status.IsComparing = true })
	defer time.AfterFunc(100*time.Millisecond, func() {
		f.updateState(func() {
			f.status.IsComparing, f.status.HasConflict = false, true
			f.status.Conflicts = []conflict.Conflict{{Sender: 0, Peers: []int{1, 2}, IsConfirmed: true}}
		})
	}).Stop()
	f.sendRequest("GET /v1/bulletins/node-0/1", "").expectProblem(client.CodeStorageUnavailable, "other bulletins of node-0")
}

func TestNoIDIsJudgedFromADiscardedBranch(t *testing.T) {
	const changedItem, newItem = `{"id":"halt","body":"ABC settles"}`, `{"id":"resume","body":"XYZ resumed"}`
	f := startFixture(t)
	f.sendRequest(publishLine, `{"id":"halt","body":"XYZ halted"}`).requireStatus(http.StatusCreated)
	f.sendRequest(publishLine, changedItem).requireStatus(http.StatusConflict)
	// The conflict is confirmed while the first request is in the backend.
	f.updateState(func() {
		f.interceptPublish = func(context.Context) error {
			f.updateState(func() {
				f.status.HasConflict, f.status.Conflicts = true, []conflict.Conflict{{Peers: []int{2, 3}, IsConfirmed: true}}
			})
			return nil
		}
	})
	for _, item := range []string{changedItem, newItem} {
		f.sendRequest(publishLine, item).expectProblem(client.CodeStorageUnavailable, "other bulletins of node-0")
		f.sendRequest(batchLine, `{"bulletins":[`+item+"]}").expectProblem(client.CodeStorageUnavailable, "other bulletins of node-0")
	}
}

func TestStatusNamesAGapBetweenRunningMembers(t *testing.T) {
	f := startFixture(t)
	for _, test := range []struct {
		change                       func(*snapshot)
		expectedCode, expectedAction string
	}{
		{func(s *snapshot) { s.broadcast.AwaitedPeers = []int{3} }, "awaiting_backups", gapAction},
		{func(s *snapshot) { s.broadcast.AwaitedPeers, s.peers[3].Reachable = []int{3}, false }, "awaiting_backups", "Start each"},
		{func(s *snapshot) { s.broadcast.AwaitedPeers, s.broadcast.IsSealed = []int{3}, true }, "awaiting_backups", gapAction},
		{func(s *snapshot) { s.broadcast.UnprovenHolders, s.broadcast.IsSealed = []int{3}, true }, "epoch_closing", "restore_trusted"},
		{func(s *snapshot) {
			s.broadcast.AwaitedPeers, s.broadcast.SkippedNames, s.peers[3].Reachable = []int{2, 3}, []string{"node-1"}, false
		}, "awaiting_backups", `restore_without = ["node-1", "node-3"]`},
		{func(s *snapshot) {
			s.broadcast.AwaitedPeers, s.broadcast.Blockers, s.broadcast.CaughtUp = []int{3}, []int{2}, false
		}, "awaiting_backups", `restore_without = ["node-2"]`},
		{func(s *snapshot) { s.broadcast.Blockers, s.broadcast.IsSealed = []int{2}, true }, "epoch_closing", `["node-2"]`},
		{func(s *snapshot) { s.broadcast.Blockers, s.broadcast.CaughtUp = []int{2}, false }, "catching_up", `restore_without = ["node-2"]`},
		{func(s *snapshot) {
			s.broadcast.FormerHolders, s.broadcast.SkippedNames, s.broadcast.IsSealed = []string{"oak"}, []string{"elm"}, true
		}, "epoch_closing", `restore_without = ["elm", "oak"]`},
		{func(s *snapshot) { s.broadcast.MayAwaitOtherRelease, s.broadcast.IsSealed = true, true }, "epoch_closing", "at least 3 run"},
		{func(s *snapshot) { s.broadcast.EarliestRecovery, s.broadcast.IsSealed = 1, true }, "epoch_closing", "No setting ends the wait"},
		{func(s *snapshot) {
			s.broadcast.AwaitedPeers, s.broadcast.LaterRecoveryPeers, s.peers[3].Reachable = []int{3}, []int{3}, false
		}, "awaiting_backups", "Do not name them in restore_without"},
	} {
		state := f.server.takeSnapshot()
		state.broadcast.Live = false
		test.change(state)
		problem := f.server.buildStatus(state).Problems[0]
		if problem.Code != test.expectedCode || !strings.Contains(problem.Action, test.expectedAction) {
			t.Errorf("the first problem is %+v, expected %s with the action %q", problem, test.expectedCode, test.expectedAction)
		}
	}
}
