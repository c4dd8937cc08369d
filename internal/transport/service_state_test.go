package transport

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestPeersLearnTheServiceState(t *testing.T) {
	t.Parallel()
	// A large group's idle connections carry no periodic heartbeat.
	for name, meanIdleTickCount := range map[string]int{"small group": 0, "large group": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := startMesh(t, testroster.NewGroup(2), withLimits(func(limits *limits) { limits.meanIdleTickCount = meanIdleTickCount }))
			for _, state := range []ServiceState{StateServing, StateStorageUnavailable, StateSourceFailed, StateCatchingUp} {
				nodes[0].SetServiceState(state)
				waitUntil(t, "the peer has the state "+state.String(), func() bool { return nodes[1].getStatus(0).ServiceState == state })
			}
		})
	}
}
