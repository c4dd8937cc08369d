package api

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

// completenessTargets are requests whose answer says "none" or "all" after deliverSample, with the status of that answer.
var completenessTargets = map[string]int{
	"bulletins/node-3/1?": 404, "bulletins/node-3/1/proof?": 404, "bulletins?": 200, "bulletins?sender=node-3&id=d&": 200,
	"bulletins?sender=node-2&id=c&": 200, "bulletins?to_time=2001-01-01T00:00:00Z&": 200, "export?": 200,
	"export?to_time=2001-01-01T00:00:00Z&": 200,
}

// readCompleteness returns the claim of a JSON response or of an export.
func readCompleteness(response *testResponse) string {
	if response.header.Get(client.BulletinCountHeader) != "" {
		return response.header.Get(client.CompleteThroughHeader) + response.header.Get(client.MayBePartialHeader)
	}
	completeness := decodeResponse[client.Completeness](response)
	if completeness.CompleteThrough == nil {
		return fmt.Sprint(completeness.MayBePartial)
	}
	return completeness.CompleteThrough.String()
}

func TestNodeThatIsNotLiveRefusesOrSaysThatItsAnswerMayBePartial(t *testing.T) {
	for code, hasQuorum := range map[client.Code]bool{client.CodeNoQuorum: false, client.CodeCatchingUp: true} {
		f := startFixture(t).deliverSample()
		pageToken := requireValue(f.client.GetPage(t.Context(), client.Query{PageSize: 1}, ""))(t).NextPageToken
		f.updateState(func() { f.status.Live, f.status.HasQuorum = false, hasQuorum })
		for target, status := range completenessTargets {
			f.sendRequest("GET /v1/"+target, "").expectProblem(code, "allow_stale")
			stale := f.sendRequest("GET /v1/"+target+"allow_stale=true", "").requireStatus(status)
			expectEqual(t, "may_be_partial of "+target, readCompleteness(stale), "true")
		}
		f.sendRequest("GET /v1/bulletins?page_token="+pageToken, "").expectProblem(code, "allow_stale")
		f.sendRequest("GET /v1/bulletins/node-0/1/proof", "").requireStatus(200)
	}
}

func TestStaleDenialOfASenderMayBePartialUnlessTheNodeIsLive(t *testing.T) {
	f := startFixture(t).deliverSample()
	for _, isLive := range []bool{true, false} {
		f.updateState(func() { f.status.Live = isLive })
		for target, status := range map[string]int{"bulletins/added/1?": 404, "bulletins?sender=added&": 400, "export?sender=added&": 400} {
			stale := f.sendRequest("GET /v1/"+target+"allow_stale=true", "").requireStatus(status)
			expectEqual(t, "may_be_partial of "+target, readCompleteness(stale), fmt.Sprint(!isLive))
		}
	}
}

func TestLiveNodeStatesCompleteThrough(t *testing.T) {
	f := startFixture(t).deliverSample()
	for target, status := range completenessTargets {
		for _, suffix := range []string{"", "allow_stale=true"} {
			response := f.sendRequest("GET /v1/"+target+suffix, "").requireStatus(status)
			expectEqual(t, "complete_through of "+target+suffix, readCompleteness(response), startTime.String())
		}
		f.sendRequest("GET /v1/"+target+"allow_stale=yes", "").expectProblem(client.CodeInvalidRequest, "allow_stale")
	}
}

func TestAnswerCoversWhatPeersDeliveredBeforeTheRequest(t *testing.T) {
	for _, target := range []string{
		"bulletins/node-3/1", "bulletins/node-3/1/proof", "bulletins?sender=node-3&id=d", "bulletins?topic=late", "export",
	} {
		f := newFixture(t)
		f.catchUp = func() {
			_, _ = f.deliverBatch(3, evidence.Content{ID: "d", Topic: "late", Body: []byte("missed halt")})
		}
		f.startServer().sendRequest("GET /v1/"+target, "").requireStatus(200).expectText("missed halt")
	}
}

func TestSearchHoldsNoSlotWhileItWaitsForPeers(t *testing.T) {
	const searchCount = 100
	f := newFixture(t)
	var waitingCount atomic.Int64
	released := make(chan struct{})
	f.catchUp = func() {
		waitingCount.Add(1)
		<-released
	}
	f.startServer()
	var searches sync.WaitGroup
	defer searches.Wait()
	defer close(released)
	for range searchCount {
		searches.Go(func() { _, _ = f.client.GetPage(t.Context(), client.Query{}, "") })
	}
	waitUntil(t, "every search waits for peers", func() bool { return waitingCount.Load() == searchCount })
}

func (r *testResponse) expectText(expected string) {
	r.t.Helper()
	if !bytes.Contains(r.body, []byte(expected)) {
		r.t.Errorf("response is %.300q, expected one with %q", r.body, expected)
	}
}
