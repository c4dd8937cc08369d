package api

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/attestation"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/counter"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/node"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/publish"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/timekeeper"
	"github.com/hillcrest-clearing/quorate/internal/transport"
)

const (
	memberCount  = 4
	publishToken = "publish-token-of-tests"
	readToken    = "read-token-of-tests"
	waitTimeout  = 30 * time.Second
	// startTime is 2030-01-01T00:00:00Z. Each batch of a testBackend is stamped one minute after the previous one.
	startTime = evidence.Time(1_893_456_000 * time.Second)
)

// testBackend is member 0 with a real store and a real timekeeper. It certifies batches itself.
type testBackend struct {
	group        *testroster.Group
	directory    string
	history      *history.History
	store        *store.Store
	keeper       *timekeeper.Keeper
	checkpoints  *checkpoint.Log
	isOverloaded atomic.Bool

	mutex  sync.Mutex
	heads  []evidence.Head
	now    evidence.Time
	status node.Status
	peers  []transport.PeerStatus
	// checkpointError, if set, is the result of CollectCheckpoint.
	checkpointError error
	arrivalCount    atomic.Int64
	// uploadsDone, if not nil, blocks WaitForArrivals until it is closed.
	uploadsDone     chan struct{}
	uploadWaitCount atomic.Int64
	// pendingID and unsettledError determine the result of IsPending.
	pendingID      string
	unsettledError error
	// skippedRecord and skippedError are the results of FindSkippedRecord.
	skippedRecord *evidence.Record
	skippedError  error
	// peerRecords is the result of FetchRecords.
	peerRecords map[int]evidence.Record
	// catchUp, if set, runs in WaitUntilComplete.
	catchUp func()
	// interceptPublish, if set, runs before each publish, and its error is the result.
	interceptPublish func(ctx context.Context) error
}

func (b *testBackend) IsOverloaded(*publish.Client) bool  { return b.isOverloaded.Load() }
func (b *testBackend) GetHealth() node.Health             { return b.GetStatus().Health }
func (b *testBackend) GetHistory() *history.History       { return b.history }
func (b *testBackend) GetSigner() evidence.Signer         { return b.group.NodeKeys[0] }
func (b *testBackend) GetTimekeeper() *timekeeper.Keeper  { return b.keeper }
func (b *testBackend) GetRoster() *evidence.Roster        { return b.group.Roster }
func (b *testBackend) GetSelf() int                       { return 0 }
func (b *testBackend) GetCollector() prometheus.Collector { return prometheus.NewRegistry() }

func (b *testBackend) GetRosterFile() *evidence.RosterFile { return b.GetHistory().GetLastPart().File }

func (*testBackend) RequestEndorsement(context.Context, *attestation.LinkList) ([]byte, error) {
	return nil, nodeerror.ErrNoQuorum
}

func (b *testBackend) RequestAttestation(context.Context, attestation.Nonce) (*attestation.Attestation, error) {
	return nil, nodeerror.ErrNoQuorum
}

func (b *testBackend) ApplyRoster(context.Context, *evidence.RosterFile) error {
	return evidence.ErrTwoSuccessors
}

func (b *testBackend) WriteSyncLog(output io.Writer, _ uint64, span evidence.Interval) error {
	export := timekeeper.SyncLogExport{
		Roster: b.group.Roster, Directory: filepath.Join(b.directory, "synclog"), Span: span,
		ExporterFile: b.group.NewRosterFile(), Signer: b.GetSigner(),
	}
	return export.Write(output)
}

func (b *testBackend) FindRound(id evidence.Digest) (*evidence.Round, *evidence.Roster, bool) {
	round, isFound := b.keeper.GetRound(id)
	return round, b.group.Roster, isFound
}

func (b *testBackend) GetStatus() (status node.Status) {
	b.updateState(func() {
		status = b.status
		status.Senders = append([]node.SenderStatus{}, status.Senders...)
		for sender, head := range b.heads {
			status.Senders[sender].DeliveredSequence = head.LastSequence
		}
	})
	return status
}

func (b *testBackend) GetCompleteThrough(context.Context) (evidence.Time, error) {
	switch health := b.GetHealth(); {
	case !health.HasQuorum:
		return 0, nodeerror.ErrNoQuorum
	case !health.CaughtUp || !health.Live:
		return 0, nodeerror.ErrCatchingUp
	}
	return startTime, nil
}

func (b *testBackend) WaitUntilComplete(ctx context.Context) (evidence.Time, error) {
	var catchUp func()
	if b.updateState(func() { catchUp = b.catchUp }); catchUp != nil {
		catchUp()
	}
	return b.GetCompleteThrough(ctx)
}

func (b *testBackend) GetPeers() (peers []transport.PeerStatus) {
	b.updateState(func() { peers = append(peers, b.peers...) })
	return peers
}

func (b *testBackend) updateState(update func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	update()
}

func (b *testBackend) Publish(ctx context.Context, contents []evidence.Content, notAfters ...evidence.Time) ([]publish.Result, error) {
	var intercept func(context.Context) error
	if b.updateState(func() { intercept = b.interceptPublish }); intercept != nil {
		if err := intercept(ctx); err != nil {
			return nil, err
		}
	}
	var stored *evidence.Record
	if err := b.store.FindOwnIDs(ctx, []string{contents[0].ID}, func(record *evidence.Record) { stored = record }); err != nil {
		return nil, err
	} else if stored != nil && stored.Equal(&contents[0]) {
		return []publish.Result{{Record: *stored, IsDuplicate: true}}, nil
	} else if stored != nil {
		return nil, nodeerror.ErrIDConflict
	}
	if admit := publish.GetAdmission(ctx); admit != nil {
		if err := admit(); err != nil {
			return nil, err
		}
	}
	results := make([]publish.Result, len(contents))
	var timely []evidence.Content
	for index, content := range contents {
		if results[index].IsDropped = len(notAfters) > 0 && notAfters[index] < startTime; !results[index].IsDropped {
			timely = append(timely, content)
		}
	}
	if len(timely) == 0 {
		return results, nil
	}
	delivered, err := b.deliverBatch(0, timely...)
	for index := range results {
		if !results[index].IsDropped {
			results[index], delivered = delivered[0], delivered[1:]
		}
	}
	return results, err
}

func (b *testBackend) FindSkippedRecord(context.Context, string) (record *evidence.Record, err error) {
	b.updateState(func() { record, err = b.skippedRecord, b.skippedError })
	return record, err
}

func (b *testBackend) FetchRecords(context.Context, map[int]uint64) (records map[int]evidence.Record) {
	b.updateState(func() { records = b.peerRecords })
	return records
}

func (b *testBackend) BeginPublish(ctx context.Context, _ string) (context.Context, func()) {
	b.arrivalCount.Add(1)
	return ctx, func() {}
}

func (b *testBackend) WaitForArrivals(context.Context, string) error {
	var uploadsDone chan struct{}
	b.updateState(func() { uploadsDone = b.uploadsDone })
	if b.uploadWaitCount.Add(1); uploadsDone != nil {
		<-uploadsDone
	}
	return nil
}

func (b *testBackend) IsPending(id string, _ bool) (isPending bool, err error) {
	b.updateState(func() { isPending, err = id == b.pendingID, b.unsettledError })
	return isPending, err
}

// deliverBatch commits contents, which must fit one payload, as the next batch of sender.
func (b *testBackend) deliverBatch(sender int, contents ...evidence.Content) (results []publish.Result, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var deliveries []evidence.Delivery
	if b.heads[sender].Height == 0 {
		deliveries = b.group.Deliver(b.heads, b.now, b.group.SignOpening(sender, 1, b.heads[sender]))
	}
	deliveries = append(deliveries, b.group.Deliver(b.heads, b.now, b.group.SignBatch(sender, b.heads[sender], b.now, contents...))...)
	for index, content := range contents {
		record := b.group.BuildRecord(deliveries[len(deliveries)-1].Link, index, &evidence.Bulletin{Content: content, Accepted: b.now})
		results = append(results, publish.Result{Record: record})
	}
	b.now = b.now.Add(time.Minute)
	return results, b.store.Commit([]store.Write{{Deliveries: deliveries}})
}

func (b *testBackend) openStore(t *testing.T) {
	t.Helper()
	b.history = requireValue(history.Open(store.Options{Directory: b.directory}, "node-0", b.group.NewRosterFile()))(t)
	opened := b.history.GetLastPart().Store
	t.Cleanup(func() { opened.Close() })
	b.store, b.heads = opened, requireValue(opened.Recover())(t).Heads
}

// testSource is a correct time source.
type testSource struct{ counter.Counter }

func (s testSource) ReadSample(context.Context) (clock.Sample, error) {
	now := s.Read()
	interval := evidence.Interval{Earliest: startTime.Add(now - time.Millisecond), Latest: startTime.Add(now + time.Millisecond)}
	return clock.Sample{Estimate: clock.NewEstimate(interval, now, now)}, nil
}

// startKeepers runs the timekeepers of the first count members, and returns member 0's.
func startKeepers(t *testing.T, group *testroster.Group, count int) *timekeeper.Keeper {
	t.Helper()
	keepers, inboxes, source := make([]*timekeeper.Keeper, count), make([]chan func(), memberCount), testSource{counter.NewRaw()}
	for self := range keepers {
		inboxes[self] = make(chan func(), 1024)
		keepers[self] = timekeeper.New(timekeeper.Config{
			Roster: group.Roster, Self: self, Signer: group.NodeKeys[self], Counter: source, Source: source,
			PollInterval: 50 * time.Millisecond, MaxRoundAge: 5 * time.Second, MaxDriftPPM: 200,
			GetTimeFloor: func() evidence.Time { return 0 }, LogDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
			Send: func(peer int, message []byte) bool {
				select {
				case inboxes[peer] <- func() { _ = keepers[peer].HandleMessage(self, message) }:
					return true
				default:
					return false
				}
			},
		})
	}
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	for self, keeper := range keepers {
		goroutines.Go(func() { _ = keeper.Run(t.Context()) })
		goroutines.Go(func() {
			for t.Context().Err() == nil {
				select {
				case handleMessage := <-inboxes[self]:
					handleMessage()
				case <-t.Context().Done():
				}
			}
		})
		for peer := range keepers {
			keeper.HandleReachability(peer, true)
		}
	}
	return keepers[0]
}

// fixture is a running Server. Every response that sendRequest returns conforms to openapi.json.
type fixture struct {
	*testBackend
	t      *testing.T
	config Config
	server *Server
	client *client.Client
}

// newFixture returns a healthy backend without trusted time. Call startServer after any changes.
func newFixture(t *testing.T) *fixture {
	t.Helper()
	backend := &testBackend{group: testroster.NewGroup(memberCount), directory: t.TempDir(), now: startTime}
	backend.keeper = startKeepers(t, backend.group, 1)
	backend.checkpoints = checkpoint.NewLog(backend.group.Roster, t.TempDir())
	backend.openStore(t)
	backend.status.Health = node.Health{CaughtUp: true, Live: true, HasQuorum: true, HasTime: true, HasStorage: true, CanPublish: true}
	for member := range memberCount {
		backend.status.Senders = append(backend.status.Senders, node.SenderStatus{})
		backend.peers = append(backend.peers, transport.PeerStatus{
			Member: member, Address: "127.0.0.1:1", Reachable: true, ServiceState: transport.StateServing,
		})
	}
	directory := t.TempDir()
	f := &fixture{testBackend: backend, t: t, config: Config{
		GetBackend: func() Backend { return backend }, ListenAddress: "127.0.0.1:0",
		TokenFile: filepath.Join(directory, "token"), ReadTokenFile: filepath.Join(directory, "read-token"),
		AuditDirectory: filepath.Join(directory, "audit"),
	}}
	writeFile(t, f.config.TokenFile, publishToken+"\n")
	writeFile(t, f.config.ReadTokenFile, readToken+"\n")
	return f
}

func startFixture(t *testing.T) *fixture {
	t.Helper()
	return newFixture(t).startServer()
}

func (f *fixture) startServer() *fixture {
	f.server = requireValue(NewServer(f.config))(f.t)
	result := make(chan error)
	go func() { result <- f.server.Run(f.t.Context()) }()
	f.t.Cleanup(func() { requireNoError(f.t, <-result) })
	f.client = requireValue(client.New(client.Config{URL: "http://" + f.server.GetAddress(), Token: publishToken}))(f.t)
	return f
}

// deliverTexts delivers one batch of sender with the given topic and bodies.
func (f *fixture) deliverTexts(sender int, topic string, bodies ...string) {
	f.t.Helper()
	var contents []evidence.Content
	for _, body := range bodies {
		contents = append(contents, evidence.Content{Topic: topic, Body: []byte(body)})
	}
	requireValue(f.deliverBatch(sender, contents...))(f.t)
}

// testResponse is a complete response.
type testResponse struct {
	t      *testing.T
	status int
	header http.Header
	body   []byte
}

// newRequest takes "METHOD /path?query", and header names and values in alternation.
func (f *fixture) newRequest(line string, body io.Reader, headers ...string) *http.Request {
	method, target, _ := strings.Cut(line, " ")
	request := requireValue(http.NewRequestWithContext(f.t.Context(), method, "http://"+f.server.GetAddress()+target, body))(f.t)
	request.Header.Set("Authorization", "Bearer "+publishToken)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	return request
}

func (f *fixture) sendRequest(line, body string, headers ...string) *testResponse {
	f.t.Helper()
	return f.sendPreparedRequest(f.newRequest(line, strings.NewReader(body), headers...))
}

func (f *fixture) sendPreparedRequest(request *http.Request) *testResponse {
	f.t.Helper()
	response, err := http.DefaultClient.Do(request)
	requireNoError(f.t, err)
	defer response.Body.Close()
	result := &testResponse{
		t: f.t, status: response.StatusCode, header: response.Header,
		body: requireValue(io.ReadAll(response.Body))(f.t),
	}
	checkConformance(f.t, request, result)
	return result
}

func (r *testResponse) requireStatus(expected int) *testResponse {
	r.t.Helper()
	if r.status != expected {
		r.t.Fatalf("status is %d, expected %d: %.300s", r.status, expected, r.body)
	}
	return r
}

// expectProblem checks the code, and that the detail contains text.
func (r *testResponse) expectProblem(code client.Code, text string) {
	r.t.Helper()
	var problem client.Problem
	err := json.Unmarshal(r.body, &problem)
	if err != nil || r.header.Get("Content-Type") != "application/problem+json" || r.status != statusByCode[code] ||
		problem.Status != r.status || problem.Code != code || !strings.Contains(problem.Detail, text) {
		r.t.Errorf("response is %d %.300s, expected %s with %q", r.status, r.body, code, text)
	}
}

func decodeResponse[T any](response *testResponse) (value T) {
	response.t.Helper()
	requireNoError(response.t, json.Unmarshal(response.body, &value))
	return value
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireValue[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		requireNoError(t, err)
		return value
	}
}

func expectEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s is %v, expected %v", name, actual, expected)
	}
}

func writeFile(t *testing.T, path, text string) {
	t.Helper()
	requireNoError(t, os.WriteFile(path, []byte(text), 0o600))
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			requireNoError(t, errors.New("timeout while waiting until "+description))
		}
	}
}
