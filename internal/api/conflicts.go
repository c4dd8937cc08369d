package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/node"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// checkConflicts refuses a read that covers a sender of which more than f peers have delivered other links than this node.
func (s *Server) checkConflicts(request *http.Request, query *parameters) error {
	return s.checkSenderConflicts(request.Context(), cmp.Or(request.PathValue("sender"), query.readText("sender")))
}

// checkPublishResults refuses results that rest on this node's own stored bulletins, if the group has delivered others.
func (s *Server) checkPublishResults(ctx context.Context, results []node.PublishResult) error {
	isFromHistory := func(result node.PublishResult) bool { return result.IsDuplicate || result.IsDropped }
	if !slices.ContainsFunc(results, isFromHistory) {
		return nil
	}
	backend := s.getBackend()
	err := s.checkSenderConflicts(ctx, backend.GetRoster().Members[backend.GetSelf()].Name)
	if err != nil && slices.ContainsFunc(results, func(result node.PublishResult) bool { return !isFromHistory(result) }) {
		return newProblem(client.CodeOutcomeUnknown, "%v", err) // The other codes promise that the node has accepted nothing.
	}
	return err
}

// checkSenderConflicts takes a filter with names that commas separate. An empty one selects all senders.
func (s *Server) checkSenderConflicts(ctx context.Context, filter string) error {
	if err := s.waitForComparison(ctx); err != nil {
		return err
	}
	backend := s.getBackend()
	if !backend.GetHealth().HasConflict {
		return nil
	}
	for _, conflict := range backend.GetStatus().Conflicts {
		name := s.history.ListSenderNames()[conflict.Sender]
		if conflict.IsConfirmed && (filter == "" || slices.Contains(strings.Split(filter, ","), name)) {
			return newProblem(client.CodeStorageUnavailable,
				"the group has delivered other bulletins of %s than this node: ask another member", name)
		}
	}
	return nil
}

// waitForComparison delays a read while node.Health.IsComparing.
func (s *Server) waitForComparison(ctx context.Context) error {
	const pollInterval = 10 * time.Millisecond
	hasCompared := func() bool { return !s.getBackend().GetHealth().IsComparing }
	if hasCompared() {
		return nil
	}
	timeslice.GetTask(ctx).ReleaseSlice()
	ctx, cancel := context.WithTimeout(ctx, defaultWaitTimeout)
	defer cancel()
	if !wait.ForCondition(ctx, pollInterval, hasCompared) {
		return newProblem(client.CodeCatchingUp, "the node is still comparing its bulletins with its peers': retry later")
	}
	return nil
}

// refuseConflicts returns a handler that calls checkConflicts before handle.
func (s *Server) refuseConflicts(handle handlerFunc) handlerFunc {
	return func(response http.ResponseWriter, request *http.Request, query *parameters) error {
		if err := s.checkConflicts(request, query); err != nil {
			return err
		}
		return handle(response, request, query)
	}
}

func (d *diagnoser) diagnoseConflicts() {
	var senders []string
	var peers []int
	for _, conflict := range d.state.broadcast.Conflicts {
		if conflict.IsConfirmed {
			senders = append(senders, d.state.senderNames[conflict.Sender])
		} else {
			peers = append(peers, conflict.Peers...)
		}
	}
	slices.Sort(senders)
	slices.Sort(peers)
	d.addMemberProblem(client.SeverityError, "history_conflict", slices.Compact(senders),
		"More members than may be faulty have delivered other bulletins of %s than this node, which no longer serves them.",
		"Stop the node, move data_dir aside and keep it as evidence, and start the node with an empty one. Tell the other members.")
	d.addMemberWarning("peer_history_conflict", d.listNames(slices.Compact(peers)),
		"The node of %s reports other delivered bulletins than this node has.", "The member's operator should run `quorate status` there.")
}
