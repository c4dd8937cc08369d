//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Requests to all peers took 2n messages for each member, and the locks that senders attached took more bytes than their entries.
func TestChangeOfRelayInALargeGroupTakesFewMessagesForEachMember(t *testing.T) {
	t.Parallel()
	const memberCount, maxMessageCount = 201, 60
	g := newHealthyGroup(t, memberCount)
	g.skipsChecks = true
	g.startLoad()
	messageCount, lockCount, relay := 0, 0, g.getRelayHost()
	g.observeTraffic = func(_ *host, message wire.Message) {
		if submit, isSubmit := message.(*wire.Submit); isSubmit {
			lockCount += len(submit.Locks)
		} else if slices.Contains(electionKinds, message.GetKind()) {
			messageCount++
		}
	}
	relay.pausedUntil = g.elapsed + time.Hour
	followsRelay := func(h *host) bool { return h != relay && h.process.engine.GetRelays().Current == relay.member }
	if !g.runUntil(time.Second, func() bool { return !slices.ContainsFunc(g.hosts, followsRelay) }) {
		t.Fatal("a member follows the paused relay after 1s")
	}
	g.runFor(200 * time.Millisecond)
	if t.Logf("%d messages for each member", messageCount/memberCount); messageCount > maxMessageCount*memberCount || lockCount > 0 {
		t.Errorf("%d messages and %d submitted locks, expected at most %d and 0", messageCount, lockCount, maxMessageCount*memberCount)
	}
}
