package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/audit"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/publish"
)

// publishRequest is a decoded request.
type publishRequest struct {
	contents []evidence.Content
	// notAfters is parallel to contents, or empty if no item has a deadline.
	notAfters []evidence.Time
	// unknownSender is the name in refs for which the decoding has failed, if any.
	unknownSender string
}

func (r *publishRequest) addItem(item *client.Item) {
	if item.NotAfter != nil && len(r.notAfters) == 0 {
		r.notAfters = slices.Repeat([]evidence.Time{publish.NoDeadline}, len(r.contents))
	}
	if item.NotAfter != nil {
		r.notAfters = append(r.notAfters, *item.NotAfter)
	} else if len(r.notAfters) > 0 {
		r.notAfters = append(r.notAfters, publish.NoDeadline)
	}
	r.contents = append(r.contents, item.Content)
}

func (s *Server) handlePublish(response http.ResponseWriter, request *http.Request, query *parameters) error {
	body := s.newUpload(request)
	defer body.releaseBytes()
	ctx, endPublish := body.beginPublish(s.getBackend(), query.token.IDPrefix)
	defer endPublish()
	decoded, err := s.readContents(response, request, query, body, maxPublishSize, s.decodeSingle)
	if err != nil {
		query.unknownSender = decoded.unknownSender
		return err
	}
	results, err := s.publishContents(ctx, response, query, decoded)
	if err != nil {
		return err
	}
	if results[0].IsDropped {
		return newProblem(client.CodeExpired, "the bulletin was not stamped by its not_after, %s", decoded.notAfters[0])
	}
	status := http.StatusCreated
	if results[0].IsDuplicate {
		status = http.StatusOK
	}
	writeRecord(response, status, &results[0].Record)
	return nil
}

func (s *Server) handlePublishBatch(response http.ResponseWriter, request *http.Request, query *parameters) error {
	body := s.newUpload(request)
	defer body.releaseBytes()
	ctx, endPublish := body.beginPublish(s.getBackend(), query.token.IDPrefix)
	defer endPublish()
	decoded, err := s.readContents(response, request, query, body, client.MaxBatchSize, s.decodeBatch)
	if err != nil {
		query.unknownSender = decoded.unknownSender
		return err
	}
	results, err := s.publishContents(ctx, response, query, decoded)
	if err != nil {
		return err
	}
	var dropped []string
	for index := range results {
		if results[index].IsDropped {
			dropped = append(dropped, strconv.Itoa(index))
		}
	}
	status, trailer := http.StatusCreated, ""
	if len(dropped) == len(results) {
		return newProblem(client.CodeExpired, "none of the bulletins was stamped by its not_after")
	} else if len(dropped) > 0 {
		status, trailer = http.StatusMultiStatus, `,"dropped":[`+strings.Join(dropped, ",")+"]"
		results = slices.DeleteFunc(results, func(result publish.Result) bool { return result.IsDropped })
	}
	writeRecordList(response, status, len(results), func(index int) *evidence.Record { return &results[index].Record }, trailer)
	return nil
}

func (s *Server) decodeSingle(data []byte) (decoded publishRequest, err error) {
	var form client.ItemJSON
	if err := decodeStrictly(data, &form, strictOptions); err != nil {
		return decoded, toProblem(err, client.CodeInvalidRequest)
	}
	item, problem := s.checkItem(&form, &decoded)
	if problem != nil {
		return decoded, problem
	}
	decoded.addItem(&item)
	return decoded, nil
}

func (s *Server) decodeBatch(data []byte) (decoded publishRequest, err error) {
	// Each item is checked and packed as soon as it is decoded, so that only one is in its expanded form.
	decodeItem := json.UnmarshalFromFunc(func(decoder *jsontext.Decoder, _ *batchItem) error {
		if len(decoded.contents) == client.MaxBatchCount {
			return limitError(fmt.Sprintf("exceeds the limit of %d items", client.MaxBatchCount))
		}
		var form client.ItemJSON
		if err := json.UnmarshalDecode(decoder, &form); err != nil {
			return err
		}
		item, problem := s.checkItem(&form, &decoded)
		if problem != nil {
			return newProblem(problem.Code, "bulletins[%d].%s", len(decoded.contents), problem.Detail)
		}
		decoded.addItem(&item)
		return nil
	})
	if err := decodeStrictly(data, new(batchRequest), newStrictOptions(decodeItem)); err != nil {
		return decoded, toProblem(err, client.CodeInvalidRequest)
	}
	if len(decoded.contents) == 0 {
		return decoded, newInvalidRequest("bulletins has 0 items, expected 1 to %d", client.MaxBatchCount)
	}
	return decoded, nil
}

// batchRequest is client.BatchRequest for decodeBatch, which takes the items itself.
type batchRequest struct {
	Bulletins []batchItem `json:"bulletins"`
}

type batchItem struct{}

// readContents decodes request only once it has arrived, so that a slow client holds no decoder slot.
func (s *Server) readContents(
	response http.ResponseWriter, request *http.Request, query *parameters, body *upload, maxSize int64,
	decode func([]byte) (publishRequest, error),
) (publishRequest, error) {
	data, err := body.readBody(response, request, maxSize)
	if err != nil {
		return publishRequest{}, err
	}
	if maxSize == client.MaxBatchSize {
		if err := body.reserveItems(data); err != nil {
			return publishRequest{}, err
		}
	}
	// The token may have been revoked or limited during a slow upload.
	current, err := s.tokens.authorizeRequest(request, rolePublish)
	if err != nil {
		return publishRequest{}, err
	} else if !strings.HasPrefix(current.IDPrefix, query.token.IDPrefix) { // An outcome for another id has not waited for this request.
		return publishRequest{}, newProblem(client.CodeCatchingUp, "the token's id-prefix has changed during this request: send it again")
	}
	query.token = current
	if len(data) > bulkRequestSize {
		slot := s.decoders.newLease(body.connection)
		if err := slot.acquireUnits(request.Context(), 1); err != nil {
			return publishRequest{}, err
		}
		defer slot.releaseUnits()
		if s.getBackend().IsOverloaded(&current.client) {
			return publishRequest{}, toProblem(nodeerror.ErrOverloaded, client.CodeOverloaded)
		}
	}
	decoded, err := decode(data)
	if err == nil {
		err = body.reserveResponse(decoded.contents)
	}
	return decoded, err
}

// checkItem returns a valid item with packed headers, or a problem whose detail starts with the field's name.
func (s *Server) checkItem(form *client.ItemJSON, decoded *publishRequest) (client.Item, *client.Problem) {
	item, err := toValidItem(form)
	if len(item.Body) > evidence.MaxBodySize {
		return item, toProblem(err, client.CodeTooLarge)
	}
	for index, ref := range item.Refs {
		if _, isMember := s.history.FindSender(ref.Sender); !isMember && err == nil {
			decoded.unknownSender = ref.Sender
			err = fmt.Errorf("refs[%d].sender %q is not a member of the roster", index, ref.Sender)
		}
	}
	if err != nil {
		return item, toProblem(err, client.CodeInvalidRequest)
	}
	item.PackHeaders()
	return item, nil
}

func (s *Server) publishContents(
	ctx context.Context, response http.ResponseWriter, query *parameters, decoded publishRequest,
) ([]publish.Result, error) {
	timeout, start := query.readTimeout(), time.Now()
	if query.err != nil {
		return nil, query.err
	}
	if err := query.token.checkPublishable(decoded.contents); err != nil {
		return nil, err
	} else if err := s.rates.chargeBulletins(query.token, len(decoded.contents)); err != nil {
		return nil, err
	}
	if err := extendWriteDeadline(response, timeout); err != nil {
		return nil, err
	}
	if err := ctx.Err(); err != nil {
		// The client has left, and may have asked for the outcome before this request was read.
		return nil, toProblem(err, client.CodeOutcomeUnknown)
	}
	ctx, cancel := context.WithDeadline(publish.WithClient(ctx, &query.token.client), start.Add(timeout))
	defer cancel()
	if sender, auditContext := query.token, ctx; sender.Name != "" {
		ctx = publish.WithAdmission(ctx, func() error {
			return s.commitAuditEntry(auditContext, sender, audit.NewSubmitEntry(decoded.contents))
		})
	}
	results, err := s.publishWithoutConflict(ctx, decoded)
	if err != nil {
		// Only the node's named errors promise that it accepted nothing.
		return nil, toProblem(err, client.CodeOutcomeUnknown)
	}
	s.metrics.publishDuration.Observe(time.Since(start).Seconds())
	return results, nil
}

// extendWriteDeadline leaves the time of a transfer after a wait of up to timeout.
func extendWriteDeadline(response http.ResponseWriter, timeout time.Duration) error {
	return http.NewResponseController(response).SetWriteDeadline(time.Now().Add(timeout + transferTimeout))
}
