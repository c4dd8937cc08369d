package web

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

const (
	validToken  = "test-token"
	testTimeout = 2 * time.Minute
	// baseTime is 2027-01-06T14:30:00Z.
	baseTime evidence.Time = 1_799_245_800_000_000_000
)

// fakeNode serves the page and the API's JSON types. Only node-0 publishes.
type fakeNode struct {
	url string

	mutex      sync.Mutex
	status     client.Status
	records    []evidence.Record
	token      string
	isDown     bool
	queryCalls []string
	intercept  interceptor
}

// interceptor sees each request first, and reports whether it has answered.
type interceptor func(http.ResponseWriter, *http.Request) bool

func (n *fakeNode) setInterceptor(intercept interceptor) {
	n.updateState(func() { n.intercept = intercept })
}

func writeProblem(response http.ResponseWriter, code client.Code) {
	response.WriteHeader(http.StatusServiceUnavailable)
	_ = json.MarshalWrite(response, map[string]any{"code": code, "detail": "the node refuses"})
}

func newStatus(memberCount int) client.Status {
	round := evidence.Interval{Earliest: baseTime - 300_000, Latest: baseTime + 300_000}
	status := client.Status{
		Member: "node-0", Relay: "node-1", MemberCount: memberCount,
		FaultBound: (memberCount - 1) / 3, FaultMargin: (memberCount - 1) / 3, QuorumSize: 2*memberCount/3 + 1,
		Health: client.Health{Ready: true, Live: true},
		Time:   client.TimeStatus{Now: &round, Round: &client.RoundSummary{Interval: round}},
	}
	for index := range memberCount {
		name := fmt.Sprintf("node-%d", index)
		offset := &client.Offset{Seconds: float64(index%3-1) * 50e-6, UncertaintySeconds: 600e-6}
		status.Senders = append(status.Senders, client.SenderStatus{Member: name})
		status.TimeSources = append(status.TimeSources, client.SourceStatus{Member: name, Verdict: "agrees", Offset: offset})
		status.Peers = append(status.Peers, client.PeerStatus{Member: name, Reachable: true, State: "serving"})
	}
	status.Peers = status.Peers[1:]
	return status
}

func startFakeNode(t *testing.T) *fakeNode {
	t.Helper()
	node := &fakeNode{status: newStatus(10), token: validToken}
	router := http.NewServeMux()
	router.Handle("/", NewHandler())
	router.Handle("/v1/status", node.newJSONHandler(func(*http.Request) any { return node.status }))
	router.Handle("/v1/bulletins", node.newJSONHandler(node.queryRecords))
	router.Handle("/v1/bulletins/node-0/{sequence}", node.newJSONHandler(node.getRecord))
	router.Handle("/v1/bulletins/node-0/{sequence}/proof", node.newJSONHandler(node.getRecord))
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var intercept interceptor
		node.updateState(func() { intercept = node.intercept })
		if intercept == nil || !intercept(response, request) {
			router.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(server.Close)
	node.url = server.URL
	return node
}

func (n *fakeNode) updateState(update func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	update()
}

func (n *fakeNode) publishContents(contents ...evidence.Content) {
	n.updateState(func() {
		for _, content := range contents {
			n.status.Senders[0].DeliveredSequence++
			sequence := n.status.Senders[0].DeliveredSequence
			earliest := baseTime + evidence.Time(sequence)*1_000_000
			n.records = append(n.records, evidence.Record{
				Sender: "node-0", Sequence: sequence, Content: content,
				Interval: evidence.Interval{Earliest: earliest, Latest: earliest + 3_000_001},
			})
		}
	})
}

func (n *fakeNode) publishNumberedBodies(count int) {
	for index := range count {
		n.publishContents(evidence.Content{Body: fmt.Appendf(nil, "body %d", index+1)})
	}
}

func (n *fakeNode) newJSONHandler(buildResponse func(*http.Request) any) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		n.updateState(func() {
			switch {
			case n.isDown:
				response.WriteHeader(http.StatusBadGateway)
			case request.Header.Get("Authorization") != "Bearer "+n.token:
				response.WriteHeader(http.StatusUnauthorized)
			default:
				_ = json.MarshalWrite(response, buildResponse(request))
			}
		})
	}
}

func (n *fakeNode) getRecord(request *http.Request) any {
	sequence, _ := strconv.Atoi(request.PathValue("sequence"))
	return n.records[sequence-1]
}

// queryRecords applies only the filter id, and records the query string.
func (n *fakeNode) queryRecords(request *http.Request) any {
	n.queryCalls = append(n.queryCalls, request.URL.RawQuery)
	start, _ := strconv.Atoi(request.FormValue("page_token"))
	limit, _ := strconv.Atoi(request.FormValue("limit"))
	end := min(start+limit, len(n.records))
	page := map[string]any{"bulletins": slices.DeleteFunc(slices.Clone(n.records[start:end]), func(record evidence.Record) bool {
		return request.Form.Has("id") && record.ID != request.FormValue("id")
	})}
	if n.status.Health.Live {
		page["complete_through"] = baseTime
	} else {
		page["may_be_partial"] = true
	}
	if end < len(n.records) {
		page["next_page_token"] = strconv.Itoa(end)
	}
	return page
}

// page is one headless browser that shows a fakeNode.
type page struct {
	t   *testing.T
	ctx context.Context
}

// openPage skips the test if no Chromium is on PATH. An exception or a policy violation fails the test.
func openPage(t *testing.T, node *fakeNode) *page {
	t.Helper()
	executable, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, slices.Concat(chromedp.DefaultExecAllocatorOptions[:], []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(executable), chromedp.DisableGPU, chromedp.WSURLReadTimeout(testTimeout),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
	})...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	messages := chromedp.Console(ctx)
	var reader sync.WaitGroup
	reader.Go(func() {
		for message, err := range messages {
			if err == nil && (message.IsException() || message.Source == "security") {
				t.Errorf("browser console: %s", message)
			}
		}
	})
	t.Cleanup(func() { cancel(); reader.Wait() })
	result := &page{t: t, ctx: ctx}
	result.runActions(chromedp.EmulateViewport(1440, 900), chromedp.Navigate(node.url))
	return result
}

func openDashboard(t *testing.T, node *fakeNode) *page {
	t.Helper()
	result := openPage(t, node)
	result.submitToken(validToken)
	result.waitForText("#feed-state", "Live")
	return result
}

func (p *page) runActions(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	if err := chromedp.Do(p.ctx, actions...); err != nil {
		p.t.Fatal(err)
	}
}

func (p *page) clickElement(selector string) {
	p.t.Helper()
	p.runActions(chromedp.Click(chromedp.CSS(selector)))
}

func (p *page) submitToken(token string) {
	p.t.Helper()
	p.runActions(chromedp.WaitVisible(chromedp.CSS("#token")), chromedp.SetValue(chromedp.CSS("#token"), token))
	p.clickElement("#sign-in button")
}

// waitForValue waits until the JavaScript expression, converted to a string, is expected.
func (p *page) waitForValue(expression, expected string) {
	p.t.Helper()
	var latest string
	for ; p.ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		// Evaluation fails during a reload, and while an element is absent.
		if actual, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("String("+expression+")")); err == nil {
			if latest = actual; actual == expected {
				return
			}
		}
	}
	p.t.Fatalf("%s is %q, expected %q", expression, latest, expected)
}

func (p *page) waitForText(selector, expected string) {
	p.t.Helper()
	p.waitForValue(fmt.Sprintf("document.querySelector(%q).textContent", selector), expected)
}

func (p *page) waitForCount(selector string, expected int) {
	p.t.Helper()
	p.waitForValue(fmt.Sprintf("document.querySelectorAll(%q).length", selector), strconv.Itoa(expected))
}

// saveScreenshot writes name.png to the test's artifact directory, which `go test -artifacts` keeps.
func (p *page) saveScreenshot(name string) {
	p.t.Helper()
	image, err := chromedp.Run(p.ctx, chromedp.CaptureScreenshot())
	if err == nil {
		err = os.WriteFile(filepath.Join(p.t.ArtifactDir(), name+".png"), image, 0o600)
	}
	if err != nil {
		p.t.Fatal(err)
	}
}

func (n *fakeNode) getQueryCalls() (calls string) {
	n.updateState(func() { calls = strings.Join(n.queryCalls, "\n") })
	return calls
}
