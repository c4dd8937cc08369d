package transport

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestOnlyANodeThatRunsTheEpochAndKnowsNoSuccessorAnswersItsProbe(t *testing.T) {
	t.Parallel()
	group := testroster.NewGroup(2)
	for name, test := range map[string]struct {
		option    nodeOption
		isCurrent bool
	}{
		"same epoch": {func(*Config, *limits) {}, true},
		"idle":       {func(config *Config, _ *limits) { config.IsIdle = true }, false},
		"successor": {func(config *Config, _ *limits) {
			config.ServeSuccessor = func(evidence.PublicKey, uint64) []byte { return []byte{1} }
		}, false},
		"other epoch": {func(config *Config, _ *limits) {
			config.Roster = new(*config.Roster)
			config.Roster.Epoch++
		}, false},
	} {
		server, client := startNode(t, group, 0, test.option), startNode(t, group, 1)
		if isCurrent, err := client.ProbeEpoch(t.Context(), server.GetListenAddress()); err != nil || isCurrent != test.isCurrent {
			t.Errorf("%s: ProbeEpoch returns %t and %v, expected %t and no error", name, isCurrent, err, test.isCurrent)
		}
		server.stop()
		if _, err := client.ProbeEpoch(t.Context(), server.GetListenAddress()); err == nil {
			t.Errorf("%s: ProbeEpoch of a stopped node returns no error, expected one", name)
		}
	}
}
