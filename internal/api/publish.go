package api

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/node"
)

func (s *Server) handlePublish(response http.ResponseWriter, request *http.Request, query *parameters) error {
	body := s.newUpload(request)
	defer body.releaseBytes()
	contents, err := s.readContents(response, request, body, maxPublishSize, s.decodeSingle)
	if err != nil {
		return err
	}
	results, err := s.publishContents(response, request, query, contents)
	if err != nil {
		return err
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
	contents, err := s.readContents(response, request, body, client.MaxBatchSize, s.decodeBatch)
	if err != nil {
		return err
	}
	results, err := s.publishContents(response, request, query, contents)
	if err != nil {
		return err
	}
	writeRecordList(response, http.StatusCreated, len(results), func(index int) *evidence.Record { return &results[index].Record }, "")
	return nil
}

func (s *Server) decodeSingle(data []byte) ([]evidence.Content, error) {
	var form evidence.ContentJSON
	if err := decodeStrictly(data, &form, strictOptions); err != nil {
		return nil, toProblem(err, client.CodeInvalidRequest)
	}
	content, problem := s.checkContent(&form)
	if problem != nil {
		return nil, problem
	}
	return []evidence.Content{content}, nil
}

func (s *Server) decodeBatch(data []byte) ([]evidence.Content, error) {
	// Each item is checked and packed as soon as it is decoded, so that only one is in its expanded form.
	var contents []evidence.Content
	decodeItem := json.UnmarshalFromFunc(func(decoder *jsontext.Decoder, _ *batchItem) error {
		if len(contents) == client.MaxBatchCount {
			return limitError(fmt.Sprintf("exceeds the limit of %d items", client.MaxBatchCount))
		}
		var form evidence.ContentJSON
		if err := json.UnmarshalDecode(decoder, &form); err != nil {
			return err
		}
		content, problem := s.checkContent(&form)
		if problem != nil {
			return newProblem(problem.Code, "bulletins[%d].%s", len(contents), problem.Detail)
		}
		contents = append(contents, content)
		return nil
	})
	if err := decodeStrictly(data, new(batchRequest), newStrictOptions(decodeItem)); err != nil {
		return nil, toProblem(err, client.CodeInvalidRequest)
	}
	if len(contents) == 0 {
		return nil, newInvalidRequest("bulletins has 0 items, expected 1 to %d", client.MaxBatchCount)
	}
	return contents, nil
}

// batchRequest is client.BatchRequest for decodeBatch, which takes the items itself.
type batchRequest struct {
	Bulletins []batchItem `json:"bulletins"`
}

type batchItem struct{}

// readContents decodes request only once it has arrived, so that a slow client holds no decoder slot.
func (s *Server) readContents(
	response http.ResponseWriter, request *http.Request, body *upload, maxSize int64, decode func([]byte) ([]evidence.Content, error),
) ([]evidence.Content, error) {
	data, err := body.readBody(response, request, maxSize)
	if err == nil {
		// The token may have been revoked during a slow upload.
		err = s.tokens.authorizeRequest(request, rolePublish)
	}
	if err != nil {
		return nil, err
	}
	if len(data) > bulkRequestSize {
		slot := s.decoders.newLease(body.connection)
		if err := slot.acquireUnits(request.Context(), 1); err != nil {
			return nil, err
		}
		defer slot.releaseUnits()
		if s.getBackend().IsOverloaded() {
			return nil, toProblem(node.ErrOverloaded, client.CodeOverloaded)
		}
	}
	return decode(data)
}

// checkContent returns valid content with packed headers, or a problem whose detail starts with the field's name.
func (s *Server) checkContent(form *evidence.ContentJSON) (evidence.Content, *client.Problem) {
	content, err := toValidContent(form)
	if len(content.Body) > evidence.MaxBodySize {
		return content, toProblem(err, client.CodeTooLarge)
	}
	for index, ref := range content.Refs {
		if _, isMember := s.history.FindSender(ref.Sender); !isMember && err == nil {
			err = fmt.Errorf("refs[%d].sender %q is not a member of the roster", index, ref.Sender)
		}
	}
	if err != nil {
		return content, toProblem(err, client.CodeInvalidRequest)
	}
	content.PackHeaders()
	return content, nil
}

func (s *Server) publishContents(
	response http.ResponseWriter, request *http.Request, query *parameters, contents []evidence.Content,
) ([]node.PublishResult, error) {
	timeout, start := query.readTimeout(), time.Now()
	if query.err != nil {
		return nil, query.err
	}
	if err := extendWriteDeadline(response, timeout); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithDeadline(request.Context(), start.Add(timeout))
	defer cancel()
	results, err := s.getBackend().Publish(ctx, contents)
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
