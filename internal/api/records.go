package api

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

const defaultPageSize = 100

var queryParameterNames = []string{"sender", "id", "topic", "from_time", "to_time", "limit", "page_token"}

func (s *Server) handleGetRecord(response http.ResponseWriter, request *http.Request, query *parameters) error {
	stored, _, err := readFromStore(s, request, query, s.backend.GetStore().GetRecord)
	if err == nil {
		writeRecord(response, http.StatusOK, &stored.Record)
	}
	return err
}

func (s *Server) handleGetProof(response http.ResponseWriter, request *http.Request, query *parameters) error {
	chain, sequence, err := readFromStore(s, request, query, s.backend.GetStore().GetProofChain)
	if err != nil {
		return err
	}
	proof, err := s.roster.BuildProof(chain, sequence)
	if err != nil {
		return toStorageProblem(err)
	}
	return writeJSON(response, proof)
}

// readFromStore calls read with the sender and sequence in the path of request.
func readFromStore[T any](
	s *Server, request *http.Request, query *parameters, read func(sender int, sequence uint64) (T, error),
) (result T, sequence uint64, err error) {
	name := request.PathValue("sender")
	sender, isMember := s.roster.FindMember(name)
	if !isMember {
		return result, 0, newProblem(client.CodeNotFound, "sender %.100q is not a member of the roster", name)
	}
	if sequence = query.parsePositiveInteger("sequence", request.PathValue("sequence")); query.err != nil {
		return result, 0, query.err
	}
	// Read before the store: otherwise the node could catch up between the two, and report a false 404.
	isCaughtUp := s.backend.GetHealth().CaughtUp
	switch result, err = read(sender, sequence); {
	case errors.Is(err, store.ErrNotFound) && isCaughtUp:
		err = newProblem(client.CodeNotDelivered, "%s sequence %d is not delivered at this node yet", name, sequence)
	case errors.Is(err, store.ErrNotFound):
		err = errCatchingUp
	case err != nil:
		err = toStorageProblem(err)
	}
	return result, sequence, err
}

func (s *Server) handleQuery(response http.ResponseWriter, request *http.Request, query *parameters) error {
	storeQuery := store.Query{
		Filter:    store.Filter{Sender: query.readSender(), ID: query.readLabel("id"), Topic: query.readLabel("topic")},
		Limit:     int(min(query.readPositiveInteger("limit", defaultPageSize), client.MaxPageSize)),
		PageToken: query.readText("page_token"),
	}
	if timeRange, isBounded := query.readTimeRange(); isBounded {
		storeQuery.Range = &timeRange
	}
	if query.err != nil {
		return query.err
	}
	if !s.backend.GetHealth().CaughtUp {
		return errCatchingUp
	}
	page, err := s.backend.GetStore().Query(request.Context(), storeQuery)
	if isCursorError(err) {
		err = fmt.Errorf("parameter page_token is %.100q: %w: start again without page_token", storeQuery.PageToken, err)
	}
	if err != nil {
		return toStorageProblem(err)
	}
	tokenMember, err := jsontext.AppendQuote([]byte(`,"next_page_token":`), page.NextPageToken)
	if err != nil {
		return err
	}
	writeRecordList(response, http.StatusOK, len(page.Records), func(index int) *evidence.Record {
		return &page.Records[index].Record
	}, string(tokenMember))
	return nil
}

func isCursorError(err error) bool {
	return errors.Is(err, store.ErrCursorMalformed) || errors.Is(err, store.ErrCursorInvalid)
}
