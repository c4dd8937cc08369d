//go:build !race

package clock

import (
	"testing"
	"time"
)

// With narrow rounds a node measures few of its peers, and more than a third of those can be faulty.
func TestFalsePongsCannotRaiseTheRoundTripOfALargeGroup(t *testing.T) {
	t.Parallel()
	s := startGroup(t, *largeMemberCount)
	makeFaulty(s.hosts[:s.roster.GetFaultBound()], func(h *host) {
		h.tamper = func(_ int, message Message) (Message, time.Duration) {
			if pong, isPong := message.(*PongMessage); isPong {
				falsePong := *pong
				falsePong.Ping.Counter -= time.Minute
				return &falsePong, 0
			}
			return message, 0
		}
	})
	for range 15 {
		s.expectService(time.Second)
		for _, host := range s.getHonestHosts() {
			if roundTrip, limit := host.node.GetQuorumRoundTrip(), host.node.getNarrowWidth(); roundTrip > limit {
				t.Fatalf("GetQuorumRoundTrip of member %d is %s, expected at most %s", host.index, roundTrip, limit)
			}
		}
	}
}

func TestRoundTripOfALargeGroupCoversItsDistantMembers(t *testing.T) {
	t.Parallel()
	const delay = 5 * time.Millisecond
	s := newSimulation(t, *largeMemberCount, 1)
	for _, host := range s.hosts[len(s.hosts)/4:] {
		host.extraDelay = delay
	}
	s.startHosts(s.hosts)
	s.expectRecovery(time.Minute)
	s.expectService(12 * time.Second)
	for _, host := range s.hosts {
		if roundTrip := host.node.GetQuorumRoundTrip(); roundTrip < 2*(delay+host.extraDelay) {
			t.Fatalf("GetQuorumRoundTrip of member %d is %s, expected at least %s", host.index, roundTrip, 2*(delay+host.extraDelay))
		}
	}
}
