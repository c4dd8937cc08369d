//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestRelayThatRegainsTimeLastCausesNoMessagesToAll(t *testing.T) {
	t.Parallel()
	g := newHealthyGroup(t, evidence.MaxSmallGroupSize+1)
	g.startGroup()
	g.runFor(time.Second)
	relay := g.hosts[g.hosts[0].process.engine.GetRelays().Current]
	for _, h := range g.hosts {
		h.clock.degradedUntil = g.elapsed + time.Second
	}
	relay.clock.degradedUntil += 5 * time.Second
	g.runFor(2 * time.Second)
	g.observeTraffic = func(from *host, message wire.Message) {
		if isComplaint(message) || message.GetKind() == wire.KindLockRequest {
			t.Fatalf("%s sends %s, expected no complaint and no request for locks", from, describeMessage(message))
		}
	}
	g.requireDelivery(t, g.hosts[(relay.member+1)%len(g.hosts):][:1], 6*time.Second)
}
