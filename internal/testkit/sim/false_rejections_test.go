package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// rejectSender makes the faulty hosts reject the items of victim and accept all others, and delays the votes of slowVoters.
func (s *simulation) rejectSender(faulty []*host, victim *host, slowVoters []*host, delay time.Duration) {
	s.rejectItems(faulty, func(block *wire.Block, index int) bool { return block.GetSender(index) == victim.member }, slowVoters, delay)
}

// rejectItems is rejectSender for the items for which isRejected holds.
func (s *simulation) rejectItems(faulty []*host, isRejected func(*wire.Block, int) bool, slowVoters []*host, delay time.Duration) {
	corruptHosts(faulty, indexSet{}, behaviors{})
	s.dropsMessage = func(from *host, to int, message wire.Message) bool {
		if block, isBlock := message.(*wire.Block); isBlock && slices.Contains(faulty, s.hosts[to]) {
			vote := s.adversary.buildFalseVote(to)
			vote.Interval = from.process.readNow().Time
			for index := range block.CountItems() {
				if isRejected(block, index) {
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

// One honest voter gets every fourth block after the next, as from a faulty forwarder, and the faulty members reject all confirmations.
func TestSwappedBlocksAndFalseRejectionsDelayNoSender(t *testing.T) {
	t.Parallel()
	const swapInterval, publishInterval, deliveryCount, maxFactor = 4, 5 * time.Millisecond, 20, 2
	s := startSimulationWithLifetime(13, referenceLifetime)
	honest, faulty := s.listNextRelays(len(s.hosts) - s.roster.GetFaultBound())
	s.rejectItems(faulty, func(block *wire.Block, index int) bool { return index >= len(block.Proposed) }, nil, 0)
	other, sender, leaf := honest[len(honest)-3], honest[len(honest)-2], honest[len(honest)-1]
	s.scheduleRepeatedly(publishInterval, func() bool {
		other.publish([]byte("halt"))
		return true
	})
	measureLongestDelivery := func() (longest time.Duration) {
		for range deliveryCount {
			longest = max(longest, s.measureDelivery(t, sender, 4))
		}
		return longest
	}
	usual, dropsMessage, blockCount := measureLongestDelivery(), s.dropsMessage, 0
	var sendHeld func()
	s.dropsMessage = func(from *host, to int, message wire.Message) bool {
		if message.GetKind() != wire.KindBlock || to != leaf.member || from != s.getRelayHost() {
			return dropsMessage(from, to, message)
		}
		send := func() { s.transmitMessage(from, to, func(p *process) { p.receiveMessage(from.member, message) }) }
		if blockCount++; blockCount%swapInterval == 0 {
			sendHeld = send
		} else if send(); sendHeld != nil {
			sendHeld()
			sendHeld = nil
		}
		return true
	}
	if longest := measureLongestDelivery(); longest > maxFactor*usual {
		t.Errorf("the longest delivery takes %s, expected at most %d times the %s without swaps", longest, maxFactor, usual)
	}
}
