package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/jsonline"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

const (
	defaultPageSize = 100
	// partialSuffix ends the page tokens of a search that has skipped unfetched bulletins.
	partialSuffix = "~partial"
)

var (
	lookupParameterNames = []string{"allow_stale"}
	queryParameterNames  = []string{
		"sender", "id", "topic", "topic_prefix", "key", "ref", "from_time", "to_time", "order", "latest_per_key", "as_of",
		"limit", "page_token", "allow_stale",
	}
	errPartialToken = newInvalidRequest("parameter page_token is of a partial search, expected allow_stale=true with it")
)

func (s *Server) handleGetRecord(response http.ResponseWriter, request *http.Request, query *parameters) error {
	record, err := readFromHistory(s, request, query, s.history.GetRecord)
	if err == nil {
		err = query.token.checkReadable(record.Topic)
	}
	if err == nil {
		writeRecord(response, http.StatusOK, &record)
	}
	return err
}

func (s *Server) handleGetProof(response http.ResponseWriter, request *http.Request, query *parameters) error {
	proof, err := readFromHistory(s, request, query, s.history.BuildProof)
	if err != nil {
		return err
	} else if err := query.token.checkReadable(proof.Bulletin.Topic); err != nil {
		return err
	}
	return writeJSON(response, proof)
}

// readFromHistory calls read with the sender and sequence in the path of request.
func readFromHistory[T any](
	s *Server, request *http.Request, query *parameters, read func(sender int, sequence uint64) (T, error),
) (result T, err error) {
	name := request.PathValue("sender")
	sender, isMember := s.history.FindSender(name)
	if !isMember {
		query.unknownSender = name
		return result, newProblem(client.CodeNotFound, "sender %.100q is not a member of the roster", name)
	}
	query.readBool("allow_stale")
	sequence := query.parsePositiveInteger("sequence", request.PathValue("sequence"))
	if query.err != nil {
		return result, query.err
	}
	switch result, err = read(sender, sequence); {
	case errors.Is(err, store.ErrNotFound) && query.completeness == nil:
		err = errMustConfirm
	case history.IsLoss(err) && s.follower != nil && query.completeness == nil:
		err = errMustConfirm // A restore of the group can roll a recovery back, and leaves the disks of followers as they are.
	case errors.Is(err, store.ErrNotFound):
		err = newNotDeliveredProblem(name, sequence, query.completeness)
	case err != nil:
		err = toStorageProblem(err)
	}
	return result, err
}

func newNotDeliveredProblem(sender string, sequence uint64, completeness *client.Completeness) error {
	qualifier := ", but the node is not live, so other nodes may have it"
	if completeness.CompleteThrough != nil {
		qualifier = ", and no honest node had delivered it by " + completeness.CompleteThrough.String()
	}
	problem := newProblem(client.CodeNotDelivered, "%s sequence %d is not delivered at this node yet%s", sender, sequence, qualifier)
	problem.Completeness = *completeness
	return problem
}

func (s *Server) handleQuery(response http.ResponseWriter, request *http.Request, query *parameters) error {
	storeQuery := store.Query{
		Filter:    query.readFilter(),
		Limit:     int(min(query.readPositiveInteger("limit", defaultPageSize), client.MaxPageSize)),
		PageToken: query.readText("page_token"),
	}
	search := query.readSearch(storeQuery.Filter, storeQuery.Limit)
	if query.readBool("allow_stale"); query.err != nil {
		return query.err
	} else if search != nil {
		return s.serveSearch(request.Context(), response, query, search)
	}
	storeQuery.PageToken, storeQuery.SkipsUnfetched = strings.CutSuffix(storeQuery.PageToken, partialSuffix)
	if query.readBool("allow_stale") {
		storeQuery.SkipsUnfetched = storeQuery.SkipsUnfetched || s.history.HasUnfetchedBulletins()
	} else if storeQuery.SkipsUnfetched {
		return errPartialToken
	}
	page, err := s.readPage(request.Context(), query, &storeQuery)
	if err != nil {
		return err
	} else if storeQuery.SkipsUnfetched {
		query.completeness = &client.Completeness{MayBePartial: true}
		if page.NextPageToken != "" {
			page.NextPageToken += partialSuffix
		}
	}
	// The id of a lost bulletin counts as new, so the match of a lookup rules out only the gaps after it.
	query.reportGaps(slices.DeleteFunc(s.history.SelectGaps(storeQuery.Filter), func(gap *history.Gap) bool {
		return isIDLookup(storeQuery.Filter) && len(page.Records) > 0 && page.Records[0].Sequence < gap.First
	}))
	return writePage(response, len(page.Records), func(index int) *evidence.Record { return &page.Records[index].Record },
		&pageTrailer{NextPageToken: page.NextPageToken, Completeness: *query.completeness})
}

// pageTrailer has the members of client.Page that follow the records.
type pageTrailer struct {
	NextPageToken   string           `json:"next_page_token"`
	OverlappingKeys []string         `json:"overlapping_keys,omitempty"`
	Position        *client.Position `json:"position,omitzero"`
	client.Completeness
}

func writePage(response http.ResponseWriter, count int, getRecord func(index int) *evidence.Record, trailer *pageTrailer) error {
	members, err := json.Marshal(trailer, json.Deterministic(true))
	if err == nil {
		writeRecordList(response, http.StatusOK, count, getRecord, ","+string(jsonline.Escape(members[1:len(members)-1], 0)))
	}
	return err
}

// readPage returns errMustConfirm for the first page of a search. Later pages need no wait: new deliveries
// follow the old ones, so the last page covers whatever the store had when the first was read.
func (s *Server) readPage(ctx context.Context, query *parameters, storeQuery *store.Query) (store.Page, error) {
	mustConfirm := query.completeness == nil && storeQuery.PageToken == ""
	if mustConfirm && !isIDLookup(storeQuery.Filter) {
		return store.Page{}, errMustConfirm
	}
	if query.completeness == nil {
		if err := s.setCompleteness(ctx, query, false); err != nil {
			return store.Page{}, err
		}
	}
	page, err := s.history.Query(ctx, *storeQuery)
	if err != nil {
		return page, toPageProblem(err, storeQuery.PageToken)
	} else if mustConfirm && len(page.Records) == 0 {
		return page, errMustConfirm
	}
	return page, nil
}

func toPageProblem(err error, pageToken string) error {
	if isCursorError(err) {
		err = fmt.Errorf("parameter page_token is %.100q: %w: start again without page_token", pageToken, err)
	}
	return toStorageProblem(err)
}

// isIDLookup reports whether a match of filter is its whole result, since an honest sender uses an id once.
func isIDLookup(filter store.Filter) bool { return filter.Sender != nil && filter.ID != "" }

func isCursorError(err error) bool {
	return errors.Is(err, store.ErrCursorMalformed) || errors.Is(err, store.ErrCursorInvalid)
}
