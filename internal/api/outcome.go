package api

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/node"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
)

// recentIDAge is a day, and a margin for the delay from a stamp to its delivery. For an older id, the peers' answer
// does not suffice for "dropped", since it omits the links that every member has lost.
const recentIDAge = 25 * time.Hour

// handleGetOutcome asks the backend before it searches, so that it cannot miss a bulletin that is delivered in between.
func (s *Server) handleGetOutcome(response http.ResponseWriter, request *http.Request, query *parameters) error {
	outcome, fromTime := client.Outcome{ID: query.readLabel("id")}, query.readTimeSpan("from_time").Earliest
	if outcome.ID == "" {
		query.recordError("id", "", "the id of a bulletin that was published at this node")
	}
	if query.err != nil {
		return query.err
	}
	backend := s.getBackend()
	self, isMember := s.history.FindSender(backend.GetRoster().Members[backend.GetSelf()].Name)
	if !isMember {
		return node.ErrIdle
	}
	isPending, unsettledError := backend.IsPending(outcome.ID)
	gaps := s.history.SelectGaps(store.Filter{Sender: &self, Range: &evidence.Interval{Earliest: fromTime, Latest: math.MaxInt64}})
	var lossError error
	if len(gaps) > 0 {
		lossError = gaps[len(gaps)-1]
	}
	filter := store.Filter{Sender: &self, ID: outcome.ID, SkipsUnfetched: true}
	page, err := s.queryProvenRecord(request.Context(), filter)
	isUnstored := err == nil && len(page.Records) == 0
	isAbsent := isUnstored && !isPending && query.completeness != nil
	// A pending request may be the retry of a skipped bulletin.
	if isUnstored && isPending || isAbsent && unsettledError == nil {
		timeslice.GetTask(request.Context()).ReleaseSlice()
		ctx, cancel := context.WithTimeout(request.Context(), defaultWaitTimeout)
		defer cancel()
		var gap *node.LostGapError
		switch record, err := backend.FindSkippedRecord(ctx, outcome.ID); {
		case errors.As(err, &gap):
			if fromTime <= gap.Latest {
				lossError, isAbsent = gap, false
			}
		case err != nil:
			return err
		case record != nil:
			outcome.State, outcome.Record = client.StateDelivered, record
			return writeJSON(response, &outcome)
		}
	}
	if isAbsent && fromTime < query.completeness.CompleteThrough.Add(-recentIDAge) {
		filter.SkipsUnfetched = false
		page, err = s.queryProvenRecord(request.Context(), filter)
	}
	switch {
	case len(page.Records) > 0:
		outcome.State, outcome.Record = client.StateDelivered, &page.Records[0].Record
	case errors.Is(err, store.ErrNotFetched) || errors.Is(err, store.ErrNotStored):
		return toStorageProblem(fmt.Errorf("%w; for an id that was first used in the last 24 hours, set from_time (--from-time -24h)", err))
	case err != nil:
		return toStorageProblem(err)
	case isPending:
		outcome.State = client.StatePending
	case query.completeness == nil:
		return errMustConfirm
	case unsettledError != nil:
		return unsettledError
	case lossError != nil:
		return toStorageProblem(fmt.Errorf("%w, and one may have this id: set from_time (--from-time) to its first use, if that was later",
			lossError))
	default:
		outcome.State = client.StateDropped
	}
	return writeJSON(response, &outcome)
}

// queryProvenRecord returns the first proven match of filter, which has a Sender. An unproven record counts as not fetched.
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
		case !filter.SkipsUnfetched:
			return store.Page{}, store.ErrNotFetched
		case page.NextPageToken == "":
			return store.Page{}, nil
		}
		query.PageToken = page.NextPageToken
	}
}
