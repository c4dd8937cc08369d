package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The statuses that peers repeat on a new connection are lost, and the relay does not change afterwards.
func TestRestartedMemberLearnsTheTermDespiteLostRequests(t *testing.T) {
	const limit = 2 * referenceLifetime
	s := startSimulationWithLifetime(referenceMemberCount, referenceLifetime)
	_, others := s.listNextRelays(1)
	restarted, lossEnd := others[0], s.elapsed+time.Second
	s.dropsMessage = func(_ *host, to int, message wire.Message) bool {
		return to == restarted.member && slices.Contains(electionKinds, message.GetKind()) && s.elapsed < lossEnd
	}
	restarted.crash()
	restarted.start()
	if !s.runUntil(limit, func() bool { return restarted.process.engine.GetWindow().Incarnation != 0 }) {
		t.Errorf("%s cannot publish %s after its restart, and has the relays %v", restarted, limit, restarted.process.engine.GetRelays())
	}
}
