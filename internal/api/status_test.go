package api

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/node"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/transport"
	"github.com/hillcrest-clearing/quorate/internal/version"
)

func startFixtureWithTime(t *testing.T) *fixture {
	t.Helper()
	f := newFixture(t)
	f.keeper = startKeepers(t, f.group, memberCount)
	waitUntil(t, "all sources agree", func() bool {
		status := f.keeper.GetStatus()
		return status.Err == nil && status.AgreeingCount == memberCount
	})
	return f.startServer()
}

func TestTimeAndRounds(t *testing.T) {
	startFixture(t).sendRequest("GET /v1/time", "").expectProblem(client.CodeTimeUnavailable, "reachable")

	f := startFixtureWithTime(t)
	first := decodeResponse[client.TrustedTime](f.sendRequest("GET /v1/time", "").requireStatus(200))
	fresh := requireValue(f.client.GetFreshTime(t.Context()))(t)
	expectEqual(t, "the fresh round is new", fresh.Round.ID != first.Round.ID, true)
	round := decodeResponse[client.Round](f.sendRequest("GET /v1/time/rounds/"+first.Round.ID, "").requireStatus(200))
	expectEqual(t, "round", round.RoundSummary, first.Round)
	counted := slices.DeleteFunc(round.Readings, func(reading client.Reading) bool { return !reading.Counted })
	expectEqual(t, "n-f readings are counted", len(counted) >= 3, true)
	f.sendRequest("GET /v1/time/rounds/unknown", "").expectProblem(client.CodeNotFound, `"unknown"`)
	requireValue(f.group.VerifySyncLog(bytes.NewReader(f.sendRequest("GET /v1/time/log", "").requireStatus(200).body), nil))(t)
}

func TestReadinessNamesTheCause(t *testing.T) {
	f := startFixture(t)
	healthy := f.GetHealth()
	for _, test := range []struct {
		code   client.Code
		change func(*node.Health)
	}{
		{client.CodeStorageUnavailable, func(health *node.Health) { health.HasStorage = false }},
		{client.CodeNoQuorum, func(health *node.Health) { health.HasQuorum, health.HasTime = false, false }},
		{client.CodeTimeUnavailable, func(health *node.Health) { health.HasTime = false }},
		{client.CodeCatchingUp, func(health *node.Health) { health.Live = false }},
		{client.CodeCatchingUp, func(health *node.Health) { health.CanPublish = false }},
	} {
		health := healthy
		test.change(&health)
		f.updateState(func() { f.status.Health = health })
		f.sendRequest("GET /readyz", "").expectProblem(test.code, "")
		f.sendRequest("GET /healthz", "").requireStatus(200)
		status := decodeResponse[client.Status](f.sendRequest("GET /v1/status", "").requireStatus(200))
		expectEqual(t, "first problem", status.Problems[0].Code, string(test.code))
	}
}

func TestStatusCarriesAVerifiableProofAndMetricsAreValid(t *testing.T) {
	f := startFixtureWithTime(t).deliverSample()
	f.updateState(func() {
		signBatch := func(body string) evidence.Entry {
			return f.group.SignBatch(1, f.heads[1], startTime, evidence.Content{Body: []byte(body)})
		}
		f.status.Senders[1].Equivocation = &evidence.Equivocation{First: signBatch("halt"), Second: signBatch("resume")}
		f.peers[1].Reachable, f.peers[1].LastError = false, "invalid text \xff"
		f.peers[1].DuplicateKey = true
	})
	status := decodeResponse[client.Status](f.sendRequest("GET /v1/status", "").requireStatus(200))
	expectEqual(t, "delivered sequence", status.Senders[0].DeliveredSequence, 3)
	expectEqual(t, "relay", status.Relay, "node-0")
	expectEqual(t, "misbehaving member", status.Misbehavior[0].Member, "node-1")
	requireValue(f.group.VerifyEquivocationProof(requireValue(json.Marshal(status.Misbehavior[0].Proof))(t)))(t)

	metrics := f.sendRequest("GET /metrics", "").requireStatus(200).body
	for _, line := range []string{
		"quorate_ready 1", "quorate_fault_margin 0", `quorate_member_equivocated{member="node-1"} 1`,
		`quorate_peer_reachable{member="node-1"} 0`, `quorate_build_info{version="` + version.GetRelease() + `"} 1`,
		`quorate_problem{code="equivocation",severity="warning"} 1`, `quorate_http_requests_total{method="GET",path="/v1/status"} 1`,
	} {
		expectEqual(t, "metrics contain "+line, bytes.Contains(metrics, []byte("\n"+line+"\n")), true)
	}
	totals := f.sendRequest("GET /metrics?totals=true", "").requireStatus(200).body
	expectEqual(t, "series of totals with a member label",
		strings.Join(regexp.MustCompile(`.*member=".*`).FindAllString(string(totals), -1), " "),
		`quorate_member_equivocated{member="node-1"} 1 quorate_peer_duplicate_key{member="node-1"} 1 `+
			`quorate_peer_reachable{member="node-1"} 0`)
	expectEqual(t, "totals have the traffic", bytes.Contains(totals, []byte("\nquorate_peer_sent_bytes_total ")), true)
	f.sendRequest("GET /metrics?totals=yes", "").requireStatus(400)
	for _, problem := range requireValue(promlint.New(bytes.NewReader(metrics)).Lint())(t) {
		t.Errorf("metric %s: %s", problem.Metric, problem.Text)
	}
}

func TestFaultMarginAndProblems(t *testing.T) {
	f := startFixture(t)
	for _, test := range []struct {
		name           string
		change         func(*snapshot)
		expectedMargin int
		expectedCodes  string
	}{
		{"healthy", func(*snapshot) {}, 1, ""},
		{"source that was not needed", func(s *snapshot) { s.time.Sources[1].Verdict = clock.VerdictUnknown }, 1, ""},
		{"source in holdover", func(s *snapshot) { s.time.Sources[1].Verdict = clock.VerdictHoldover }, 1, "source_holdover"},
		{"unreachable peer", func(s *snapshot) { s.peers[1].Reachable = false }, 0, "peer_unreachable no_fault_margin"},
		{"two faults of one member", func(s *snapshot) {
			s.peers[1].DuplicateKey, s.time.Sources[1].Verdict = true, clock.VerdictDisagrees
		}, 0, "peer_duplicate_key source_disagrees no_fault_margin"},
		{"faults of two members", func(s *snapshot) {
			s.peers[1].Reachable, s.time.Sources[2].Verdict = false, clock.VerdictSuspect
		}, -1, "fault_bound_exceeded peer_unreachable source_suspect"},
		{"no agreed time", func(s *snapshot) {
			s.time.Err, s.broadcast.HasTime = clock.ErrNoRound, false
			s.time.Sources = slices.Repeat([]clock.SourceStatus{{Verdict: clock.VerdictUnknown}}, memberCount)
		}, -1, "time_unavailable fault_bound_exceeded"},
		{"own source", func(s *snapshot) { s.time.SourceError = errors.New("timeout") }, 1, "own_source_failed"},
		{"own source without a verdict", func(s *snapshot) {
			s.time.SourceError, s.time.Sources[0].Verdict = errors.New("timeout"), clock.VerdictUnknown
		}, 0, "own_source_failed no_fault_margin"},
		{"own start", func(s *snapshot) { s.broadcast.CaughtUp = false }, 0, "catching_up no_fault_margin"},
		{"peer's full disk", func(s *snapshot) {
			s.peers[1].ServiceState = transport.StateStorageUnavailable
		}, 0, "peer_storage_unavailable no_fault_margin"},
		{"peer's start", func(s *snapshot) { s.peers[1].ServiceState = transport.StateCatchingUp }, 0, "peer_catching_up no_fault_margin"},
		{"peer's source that no round includes", func(s *snapshot) {
			s.peers[1].ServiceState, s.time.Sources[1].Verdict = transport.StateSourceFailed, clock.VerdictUnknown
		}, 0, "peer_source_failed no_fault_margin"},
		{"consequences of two failures", func(s *snapshot) {
			s.peers[1].Reachable, s.peers[2].Reachable = false, false
			s.peers[3].ServiceState, s.broadcast.HasQuorum = transport.StateNoQuorum, false
		}, -1, "no_quorum fault_bound_exceeded peer_unreachable peer_no_quorum"},
		{"own key", func(s *snapshot) { s.broadcast.DuplicateKey = true }, 0, "duplicate_key no_fault_margin"},
		{"filling disk", func(s *snapshot) { s.storage.GrowthBytesPerSecond = 1 << 30 }, 1, "disk_low"},
		{"moved file", func(s *snapshot) { s.storage.MissingFiles = []string{"archive-000000"} }, 1, "storage_file_missing"},
		{"lost directory", func(s *snapshot) { s.storage.HasLostFiles = true }, 1, "storage_file_missing"},
		{"damage", func(s *snapshot) { s.storage.DamagedSenderCount = 1 }, 1, "storage_damaged"},
		{"damage without archive_dir", func(s *snapshot) {
			s.storage.DamagedSenderCount, s.storage.RetentionError = 1, store.ErrDamaged
		}, 1, "archive_unavailable storage_damaged"},
		{"stalled disk", func(s *snapshot) { s.broadcast.Storage.StalledFor = time.Minute }, 0, "storage_unavailable no_fault_margin"},
	} {
		state := f.server.takeSnapshot()
		state.time.Err, state.time.Round = nil, &evidence.Round{Bundle: &evidence.Bundle{}}
		state.time.Sources = slices.Repeat([]clock.SourceStatus{{Verdict: clock.VerdictAgrees}}, memberCount)
		state.storage.DiskFreeBytes, state.storage.DiskTotalBytes, state.storage.GrowthBytesPerSecond = 1<<40, 1<<41, 0
		test.change(state)
		status := f.server.buildStatus(state)
		var codes []string
		for _, problem := range status.Problems {
			codes = append(codes, problem.Code)
		}
		expectEqual(t, test.name+": fault margin", status.FaultMargin, test.expectedMargin)
		expectEqual(t, test.name+": problems", strings.Join(codes, " "), test.expectedCodes)
	}
}
