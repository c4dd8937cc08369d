package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// rejectSender makes the faulty hosts reject the items of victim and accept all others, and delays the votes of slowVoters.
func (s *simulation) rejectSender(faulty []*host, victim *host, slowVoters []*host, delay time.Duration) {
	corruptHosts(faulty, indexSet{}, behaviors{})
	s.dropsMessage = func(from *host, to int, message wire.Message) bool {
		if block, isBlock := message.(*wire.Block); isBlock && slices.Contains(faulty, s.hosts[to]) {
			vote := s.adversary.buildFalseVote(to)
			vote.Interval = from.process.readNow().Time
			for index := range block.CountItems() {
				if block.GetSender(index) == victim.member {
					vote.Reject(index)
				}
			}
			from.process.schedule(s.maxDelay, func() { from.process.receiveMessage(to, &wire.Vote{BlockDigest: block.Digest, Vote: vote}) })
		}
		if message.GetKind() == wire.KindVote && slices.Contains(slowVoters, from) {
			s.hosts[to].process.schedule(delay, func() { s.hosts[to].process.receiveMessage(from.member, message) })
			return true
		}
		return !from.isHonest() && (message.GetKind() == wire.KindVote || message.GetKind() == wire.KindBlock)
	}
}

// Each item of the victim needs the vote of every honest member, of which two come long after the first quorum.
func TestFalseRejectionsAndASlowVoterStarveNoSender(t *testing.T) {
	for _, delay := range []time.Duration{30 * time.Millisecond, 400 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			s := startSimulationWithLifetime(13, referenceLifetime)
			honest, faulty := s.listNextRelays(len(s.hosts) - s.roster.GetFaultBound())
			other, slowVoters, victim := honest[0], honest[1:3], honest[3]
			s.rejectSender(faulty, victim, slowVoters, delay)
			s.scheduleRepeatedly(20*time.Millisecond, func() bool {
				other.publish([]byte("halt"))
				return true
			})
			var delays []time.Duration
			for range 9 {
				delays = append(delays, s.measureDelivery(t, victim, 4))
			}
			if median := slices.Sorted(slices.Values(delays))[len(delays)/2]; median > 3*delay {
				t.Errorf("the deliveries take %v, expected a median of at most %s", delays, 3*delay)
			}
		})
	}
}
