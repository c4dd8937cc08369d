package clock

import (
	"testing"
	"time"
)

func TestFalsePongCannotRaiseTheRoundTripBeyondItsLifetime(t *testing.T) {
	s := startGroup(t, 4)
	makeFaulty(s.hosts[3:], func(h *host) {
		h.tamper = func(_ int, message Message) (Message, time.Duration) {
			if pong, isPong := message.(*PongMessage); isPong {
				falsePong := *pong
				falsePong.Ping.Counter -= 24 * time.Hour
				return &falsePong, 0
			}
			return message, 0
		}
	})
	s.expectService(5 * time.Second)
	// The quorum now needs the faulty member.
	s.stopHosts(s.hosts[2:3])
	s.expectService(5 * time.Second)
	node := s.hosts[0].node
	if roundTrip := node.GetQuorumRoundTrip(); roundTrip <= 0 || roundTrip > node.timing.pongLifetime {
		t.Errorf("GetQuorumRoundTrip is %s, expected at most %s", roundTrip, node.timing.pongLifetime)
	}
	s.startHosts(s.hosts[2:3])
	s.expectRecovery(2 * time.Second)
	s.expectService(time.Second)
	if roundTrip := node.GetQuorumRoundTrip(); roundTrip > 10*time.Millisecond {
		t.Errorf("GetQuorumRoundTrip is %s after the restart, expected that of the honest peers", roundTrip)
	}
}
