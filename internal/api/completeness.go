package api

import (
	"context"
	"errors"
	"slices"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
)

// errMustConfirm is the result of a handler whose answer would say "none" or "all". The router then
// calls confirmCompleteness and runs the handler again, so a request holds no slot while it waits for peers.
var errMustConfirm = errors.New("the answer needs confirmed completeness")

// confirmCompleteness sets query.completeness. Unless the request allows a stale answer,
// it first waits until the store has whatever any honest node had delivered at the call.
func (s *Server) confirmCompleteness(ctx context.Context, query *parameters) error {
	return s.setCompleteness(ctx, query, !query.readBool("allow_stale") || query.needsCurrentStore)
}

// confirmUnknownSender returns denial, the handler's error, if query.unknownSender is no member of an epoch that this node
// has missed. Otherwise it refuses, or qualifies denial if the request allows a stale answer.
func (s *Server) confirmUnknownSender(ctx context.Context, query *parameters, denial error) error {
	if problem, isProblem := errors.AsType[*client.Problem](denial); isProblem && query.readBool("allow_stale") {
		_, err := s.getCompleteThrough(ctx, false)
		if _, isMember := s.history.FindSender(query.unknownSender); err != nil || isMember {
			problem.Detail += ", but the node is not live, so it may have missed the change that added it"
			problem.MayBePartial = true
		}
		return problem
	}
	_, err := s.getCompleteThrough(ctx, true)
	if _, isMember := s.history.FindSender(query.unknownSender); err != nil || isMember {
		return newProblem(client.CodeCatchingUp, "sender %.100q is in no roster that this node has, "+
			"and the node cannot confirm that it has the latest: check the name, and retry later", query.unknownSender)
	}
	return denial
}

// setCompleteness sets query.completeness, which holds for later reads of the store. If the node is not live, it
// returns a refusal, unless the request allows a stale answer.
func (s *Server) setCompleteness(ctx context.Context, query *parameters, mustBeCurrent bool) error {
	completeThrough, err := s.getCompleteThrough(ctx, mustBeCurrent)
	hint := "so its answer could omit bulletins: retry later"
	if slices.Contains(query.names, "allow_stale") {
		hint += ", ask another node, or set allow_stale=true (--allow-stale)"
	}
	switch {
	case err == nil:
		query.completeness = &client.Completeness{CompleteThrough: &completeThrough}
	case query.readBool("allow_stale"):
		query.completeness = &client.Completeness{MayBePartial: true}
	case errors.Is(err, nodeerror.ErrNoQuorum) && s.getSource().GetHealth().CaughtUp:
		return newProblem(client.CodeNoQuorum, "%v, %s", err, hint)
	default:
		return newProblem(client.CodeCatchingUp, "the node has not caught up with its peers, or has no trusted time, %s", hint)
	}
	return nil
}

func (s *Server) getCompleteThrough(ctx context.Context, mustBeCurrent bool) (evidence.Time, error) {
	timeslice.GetTask(ctx).ReleaseSlice()
	ctx, cancel := context.WithTimeout(ctx, defaultWaitTimeout)
	defer cancel()
	if mustBeCurrent {
		return s.getSource().WaitUntilComplete(ctx)
	}
	return s.getSource().GetCompleteThrough(ctx)
}
