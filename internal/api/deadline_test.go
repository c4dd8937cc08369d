package api

import (
	"fmt"
	"io"
	"sync"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
)

func TestNotAfterDropsOnlyItsOwnItem(t *testing.T) {
	f := startFixture(t)
	const late, timely = `{"body": "x", "not_after": "1970-01-01T00:00:00Z"}`, `{"body": "x", "not_after": "9999-01-01t01:00:00+01:00"}`
	f.sendRequest("POST /v1/bulletins", timely).requireStatus(201)
	f.sendRequest("POST /v1/bulletins", `{"body": "x", "not_after": null}`).requireStatus(201)
	f.sendRequest("POST /v1/bulletins", late).expectProblem(client.CodeExpired, "1970-01-01T00:00:00.000000000Z")
	f.sendRequest("POST /v1/bulletins/batch", `{"bulletins": [`+late+`,`+late+`]}`).expectProblem(client.CodeExpired, "none")
	response := f.sendRequest("POST /v1/bulletins/batch", `{"bulletins": [{"body": "x"},`+late+`,{"body": "x"},`+timely+`,`+late+`]}`)
	result := decodeResponse[client.BatchResult](response.requireStatus(207))
	expectEqual(t, "record count and dropped indexes", fmt.Sprint(len(result.Records), result.Dropped), "3 [1 4]")

	result = requireValue(f.client.PublishItems(t.Context(), []client.Item{{NotAfter: new(startTime - 1)}, {NotAfter: new(startTime)}}))(t)
	expectEqual(t, "the client's record count and dropped indexes", fmt.Sprint(len(result.Records), result.Dropped), "1 [0]")
	_, err := f.client.PublishItem(t.Context(), client.Item{NotAfter: new(evidence.Time(0))})
	expectEqual(t, "the client's error is expired", client.HasCode(err, client.CodeExpired), true)

	for _, value := range []string{`""`, `"2030-01-01"`, `"2030-01-01T00:00:00"`, `"+2s"`, `1893456000`} {
		item := `{"body": "x", "not_after": ` + value + `}`
		f.sendRequest("POST /v1/bulletins", item).expectProblem(client.CodeInvalidRequest, "not_after is ")
		f.sendRequest("POST /v1/bulletins/batch", `{"bulletins": [`+item+`]}`).
			expectProblem(client.CodeInvalidRequest, "bulletins[0].not_after is ")
	}
	f.sendRequest("POST /v1/bulletins", `{"notAfter": 1}`).
		expectProblem(client.CodeInvalidRequest, "expected id, topic, headers, refs, body, body_base64, not_after")
}

func TestOutcomeIsDroppedOnlyIfCurrentAndSettled(t *testing.T) {
	f := startFixture(t)
	expectState := func(id string, expected client.State) {
		t.Helper()
		outcome := decodeResponse[client.Outcome](f.sendRequest("GET /v1/outcome?id="+id, "").requireStatus(200))
		expectEqual(t, "state of "+id, outcome.State, expected)
		expectEqual(t, id+" has a record", outcome.Record != nil, expected == client.StateDelivered)
	}
	requireValue(f.deliverBatch(0, evidence.Content{ID: "own"}))(t)
	requireValue(f.deliverBatch(1, evidence.Content{ID: "foreign"}))(t)
	expectState("own", client.StateDelivered)
	expectState("foreign", client.StateDropped)
	f.sendRequest("GET /v1/outcome", "").expectProblem(client.CodeInvalidRequest, "parameter id")

	f.updateState(func() {
		f.catchUp = func() { _, _ = f.deliverBatch(0, evidence.Content{ID: "fetched"}) }
	})
	expectState("fetched", client.StateDelivered)
	f.updateState(func() { f.catchUp, f.unsettledError = nil, nodeerror.ErrFenced })
	f.sendRequest("GET /v1/outcome?id=absent", "").expectProblem(client.CodeCatchingUp, "standby")
	f.updateState(func() { f.unsettledError, f.status.HasQuorum, f.pendingID = nil, false, "queued" })
	for _, id := range []string{"absent", "own"} { // A recovery that the node has missed may have given up its record.
		f.sendRequest("GET /v1/outcome?id="+id, "").expectProblem(client.CodeNoQuorum, "retry later")
	}
	expectState("queued", client.StatePending)
	skipped := requireValue(f.history.GetRecord(0, 1))(t)
	f.updateState(func() { f.skippedRecord = &skipped })
	f.sendRequest("GET /v1/outcome?id=queued", "").expectProblem(client.CodeNoQuorum, "retry later")
	f.updateState(func() { f.status.HasQuorum = true })
	expectState("queued", client.StateDelivered)
}

func TestPublishIsAnnouncedBeforeItsBodyHasArrived(t *testing.T) {
	f := startFixture(t)
	for index, text := range []string{`{"body": "x"}`, `{"bulletins": [{"body": "x"}]}`} {
		reader, writer := io.Pipe()
		request := f.newRequest([]string{"POST /v1/bulletins", "POST /v1/bulletins/batch"}[index], reader)
		request.ContentLength = int64(len(text))
		request.Header.Set("Expect", "100-continue")
		responses := make(chan *testResponse, 1)
		go func() { responses <- f.sendPreparedRequest(request) }()
		waitUntil(t, "a call of BeginPublish", func() bool { return f.arrivalCount.Load() == int64(index+1) })
		_, err := io.WriteString(writer, text)
		requireNoError(t, err)
		requireNoError(t, writer.Close())
		(<-responses).requireStatus(201)
	}
}

func TestOutcomesThatAwaitAnUploadHoldNoLookupSlot(t *testing.T) {
	f := startFixture(t)
	f.sendRequest("POST /v1/bulletins", `{"id": "own", "body": "x"}`).requireStatus(201)
	uploadsDone := make(chan struct{})
	f.updateState(func() { f.uploadsDone = uploadsDone })
	var group sync.WaitGroup
	defer group.Wait()
	defer close(uploadsDone)
	for range lookupLimits.capacity {
		expectedCount := f.uploadWaitCount.Load() + 1
		group.Go(func() { f.sendRequest("GET /v1/outcome?id=absent", "", "Authorization", "Bearer "+readToken) })
		waitUntil(t, "a call of WaitForArrivals", func() bool { return f.uploadWaitCount.Load() == expectedCount })
	}
	f.sendRequest("GET /v1/outcome?id=own", "").requireStatus(200)
}
