package api

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strings"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
)

var errMustAwaitUploads = errors.New("a request that is still being uploaded may have the id")

// handleGetOutcome asks the backend before it searches, so that it cannot miss a bulletin that is delivered in between.
// It reports an id as dropped only if no request that is still being uploaded can deliver it.
// A token that may publish the id has such a request refused. Any other gets errMustAwaitUploads first.
func (s *Server) handleGetOutcome(response http.ResponseWriter, request *http.Request, query *parameters) error {
	outcome, fromTime := client.Outcome{ID: query.readLabel("id")}, query.readTimeSpan("from_time").Earliest
	if outcome.ID == "" {
		query.recordError("id", "", "the id of a bulletin that was published at this node")
	}
	if query.err != nil {
		return query.err
	}
	backend, ownsID := s.getBackend(), !query.token.isReadOnly && strings.HasPrefix(outcome.ID, query.token.IDPrefix)
	self, isMember := s.history.FindSender(backend.GetRoster().Members[backend.GetSelf()].Name)
	if !isMember {
		return nodeerror.ErrIdle
	}
	isPending, unsettledError := backend.IsPending(outcome.ID, ownsID)
	gaps := s.history.SelectGaps(store.Filter{Sender: &self, Range: &evidence.Interval{Earliest: fromTime, Latest: math.MaxInt64}})
	filter := store.Filter{Sender: &self, ID: outcome.ID, SkipsUnfetched: true}
	page, err := s.queryProvenRecord(request.Context(), filter)
	isUnstored := err == nil && len(page.Records) == 0
	isAbsent := isUnstored && !isPending && query.completeness != nil
	// A pending request may be the retry of a skipped bulletin.
	if isUnstored && isPending || isAbsent && unsettledError == nil {
		timeslice.GetTask(request.Context()).ReleaseSlice()
		ctx, cancel := context.WithTimeout(request.Context(), defaultWaitTimeout)
		defer cancel()
		switch record, err := backend.FindSkippedRecord(ctx, outcome.ID); {
		case err != nil:
			return err
		case record != nil && query.completeness == nil:
			return errMustConfirm
		case record != nil:
			outcome.State, outcome.Record = client.StateDelivered, record
			return writeOutcome(response, query.token, &outcome)
		}
	}
	switch {
	case len(page.Records) > 0 && query.completeness == nil:
		return errMustConfirm // A recovery that this node has missed may have given the record up.
	case len(page.Records) > 0:
		outcome.State, outcome.Record = client.StateDelivered, &page.Records[0].Record
	case err != nil:
		return toStorageProblem(err)
	case isPending:
		outcome.State = client.StatePending
	case query.completeness == nil:
		return errMustConfirm
	case unsettledError != nil:
		return unsettledError
	case len(gaps) > 0:
		return toStorageProblem(fmt.Errorf("%w, and one may have this id: set from_time (--from-time) to its first use, if that was later",
			gaps[len(gaps)-1]))
	case !ownsID && !query.hasAwaitedUploads:
		return errMustAwaitUploads
	default:
		outcome.State = client.StateDropped
	}
	return writeOutcome(response, query.token, &outcome)
}

// newOutcomeHandler runs lookup, and again after errMustAwaitUploads. So a request holds no slot while it waits for a slow client.
func (s *Server) newOutcomeHandler(lookup *endpoint) handlerFunc {
	return func(response http.ResponseWriter, request *http.Request, query *parameters) error {
		if err := lookup.runHandler(response, request, query); !errors.Is(err, errMustAwaitUploads) {
			return err
		}
		defer s.watchToken(request, query.token).Stop()
		ctx, cancel := context.WithTimeout(request.Context(), defaultWaitTimeout)
		defer cancel()
		if err := s.getBackend().WaitForArrivals(ctx, query.readLabel("id")); err != nil {
			return err
		}
		query.hasAwaitedUploads = true
		return lookup.runHandler(response, request, query)
	}
}

func writeOutcome(response http.ResponseWriter, reader *token, outcome *client.Outcome) error {
	if outcome.Record != nil {
		if err := reader.checkReadable(outcome.Record.Topic); err != nil {
			return err
		}
	}
	return writeJSON(response, outcome)
}

// queryProvenRecord returns the first proven match of filter, which has a Sender.
func (s *Server) queryProvenRecord(ctx context.Context, filter store.Filter) (store.Page, error) {
	query := store.Query{Filter: filter, Limit: 1}
	for {
		page, err := s.history.Query(ctx, query)
		if len(page.Records) == 0 {
			return page, err
		}
		switch isUnproven, err := s.history.IsUnproven(*filter.Sender, page.Records[0].Sequence); {
		case err != nil:
			return store.Page{}, err
		case !isUnproven:
			return page, nil
		case page.NextPageToken == "":
			return store.Page{}, nil
		}
		query.PageToken = page.NextPageToken
	}
}
