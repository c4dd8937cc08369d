package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/publish"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// checkConflicts refuses a read that covers a sender of which more than f peers have delivered other links than this node.
func (s *Server) checkConflicts(request *http.Request, query *parameters) error {
	return s.checkSenderConflicts(request.Context(), cmp.Or(request.PathValue("sender"), query.readText("sender")))
}

// publishWithoutConflict is Backend.Publish that takes no id for new, repeated or conflicting by a branch that the group has discarded.
// A new id does not wait for the first comparison, since its delivery needs a quorum.
func (s *Server) publishWithoutConflict(ctx context.Context, decoded publishRequest) ([]publish.Result, error) {
	backend := s.getBackend()
	self := backend.GetRoster().Members[backend.GetSelf()].Name
	if err := s.checkConfirmedConflicts(self); err != nil {
		return nil, err
	}
	results, err := backend.Publish(ctx, decoded.contents, decoded.notAfters...)
	isFromHistory := func(result publish.Result) bool { return result.IsDuplicate || result.IsDropped }
	if !errors.Is(err, nodeerror.ErrIDConflict) && !slices.ContainsFunc(results, isFromHistory) {
		return results, err
	}
	refusal := s.checkSenderConflicts(ctx, self)
	if refusal != nil && slices.ContainsFunc(results, func(result publish.Result) bool { return !isFromHistory(result) }) {
		refusal = newProblem(client.CodeOutcomeUnknown, "%v", refusal) // The other codes promise that the node has accepted nothing.
	}
	return results, cmp.Or(refusal, err)
}

// checkSenderConflicts is checkConfirmedConflicts after the first comparison.
func (s *Server) checkSenderConflicts(ctx context.Context, filter string) error {
	if err := s.waitForComparison(ctx); err != nil {
		return err
	}
	return s.checkConfirmedConflicts(filter)
}

// checkConfirmedConflicts takes a filter with names that commas separate. An empty one selects all senders.
func (s *Server) checkConfirmedConflicts(filter string) error {
	if !s.getSource().GetHealth().HasConflict {
		return nil
	}
	for _, conflict := range s.getBackend().GetStatus().Conflicts {
		name := s.history.ListSenderNames()[conflict.Sender]
		if conflict.IsConfirmed && (filter == "" || slices.Contains(strings.Split(filter, ","), name)) {
			return newProblem(client.CodeStorageUnavailable,
				"the group has delivered other bulletins of %s than this node: ask another member", name)
		}
	}
	return nil
}

// waitForComparison delays a read while node.Health.IsComparing. It counts polls, so a pause of the process does not end the wait.
func (s *Server) waitForComparison(ctx context.Context) error {
	const pollInterval = 10 * time.Millisecond
	hasCompared := func() bool { return !s.getSource().GetHealth().IsComparing }
	if hasCompared() {
		return nil
	}
	timeslice.GetTask(ctx).ReleaseSlice()
	for range defaultWaitTimeout / pollInterval {
		if !wait.ForDuration(ctx, pollInterval) {
			break
		} else if hasCompared() {
			return nil
		}
	}
	return newProblem(client.CodeCatchingUp, "the node is still comparing its bulletins with its peers': retry later")
}

// refuseConflicts returns a handler that calls checkConflicts before handle.
func (s *Server) refuseConflicts(handle handlerFunc) handlerFunc {
	return func(response http.ResponseWriter, request *http.Request, query *parameters) error {
		if err := s.checkConflicts(request, query); err != nil && request.Context().Err() != nil {
			panic(http.ErrAbortHandler) // As in scheduleRead: the node stops, which says nothing about its records.
		} else if err != nil {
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
		"More members than may be faulty have other bulletins of %s than this node, or none to compare, "+
			"or a closing proves another branch. It no longer serves them.",
		"Stop the node, move data_dir aside and keep it as evidence, and start the node with an empty one. Tell the other members.")
	d.addMemberWarning("peer_history_conflict", d.listNames(slices.Compact(peers)),
		"The node of %s reports other delivered bulletins than this node has.", "The member's operator should run `quorate status` there.")
}
