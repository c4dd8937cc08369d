package api

import (
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
)

func TestStreamsShareTheNextLivenessCheck(t *testing.T) {
	t.Parallel()
	server := startFixture(t).server
	first := server.joinLivenessCheck()
	second := server.joinLivenessCheck()
	<-first.done
	expectEqual(t, "a pending check is shared", first == second, true)
	expectEqual(t, "a check that has run is joined", server.joinLivenessCheck() == first, false)
}

// After a freeze, a node that is cut off has an unexpired round, and connections on which no reply arrives.
func TestNodeWithUnconfirmedTimeIsNotLive(t *testing.T) {
	t.Parallel()
	for name, checkAnswer := range map[string]func(f *fixture){
		"readiness": func(f *fixture) { f.sendRequest("GET /readyz", "").expectProblem(client.CodeTimeUnavailable, "") },
		"stream":    func(f *fixture) { expectEqual(f.t, "live", f.openStream("from=now").readProgress().Live, false) },
		"later progress line": func(f *fixture) {
			stream := f.openStream("from=now")
			stream.readProgress()
			isLive := stream.readProgress().Live
			_, hasTime := f.keeper.GetInterval() // Unlike a node, the test's backend stays live when the round expires.
			expectEqual(f.t, "live", isLive && hasTime, false)
		},
		"metrics": func(f *fixture) {
			metrics := string(f.sendRequest("GET /metrics", "").requireStatus(200).body)
			expectEqual(f.t, "not ready", strings.Contains(metrics, "\nquorate_ready 0\n"), true)
		},
		"status": func(f *fixture) {
			status := decodeResponse[client.Status](f.sendRequest("GET /v1/status", "").requireStatus(200))
			expectEqual(f.t, "live or an interval", status.Health.Live || status.Time.Now != nil, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			t.Run("the keepers stop after this", func(t *testing.T) { f.keeper = startFixtureWithTime(t).keeper })
			checkAnswer(f.startServer())
		})
	}
}
