package api

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// handleGetOutcome asks the backend before it searches, so that it cannot miss a bulletin that is delivered in between.
func (s *Server) handleGetOutcome(response http.ResponseWriter, request *http.Request, query *parameters) error {
	backend := s.getBackend()
	self, _ := s.history.FindSender(backend.GetRoster().Members[backend.GetSelf()].Name)
	search := store.Query{Filter: store.Filter{Sender: &self, ID: query.readLabel("id")}, Limit: 1}
	if timeRange, isBounded := query.readTimeRange(); isBounded {
		search.Range = &timeRange
	}
	if search.ID == "" {
		query.recordError("id", "", "the id of a bulletin that was published at this node")
	}
	if query.err != nil {
		return query.err
	}
	isPending, unsettledError := backend.IsPending(search.ID)
	page, err := s.history.Query(request.Context(), search)
	outcome := client.Outcome{ID: search.ID}
	switch {
	case len(page.Records) > 0:
		outcome.State, outcome.Record = client.StateDelivered, &page.Records[0].Record
	case isPending:
		outcome.State = client.StatePending
	case errors.Is(err, store.ErrNotFetched) || errors.Is(err, store.ErrNotStored):
		return toStorageProblem(fmt.Errorf("%w: set from_time (--from-time) to a time before the first attempt to publish the id", err))
	case err != nil:
		return toStorageProblem(err)
	case query.completeness == nil:
		return errMustConfirm
	case unsettledError != nil:
		return unsettledError
	default:
		outcome.State = client.StateDropped
	}
	return writeJSON(response, &outcome)
}
