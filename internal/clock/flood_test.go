//go:build !race

package clock

import (
	"flag"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// honestLeader is not among the first f members of startBusyGroup.
const honestLeader = 96

var floodSeed = flag.Uint64("flood-seed", 1, "seed for the tests of busy groups under a flood")

// startFlood makes the first f members each open a round every period. Their rounds exclude the last member.
func (s *simulation) startFlood() {
	const period = 4 * time.Second
	makeFaulty(s.hosts[:s.roster.GetFaultBound()], func(h *host) {
		h.disableForwarders()
		h.tamper = dropIf(func(peer int, _ Message) bool { return peer == len(h.hosts)-1 })
		h.isIgnored = func(int, Message) bool {
			// A faulty member admits rounds regardless of its backlog.
			h.node.load.backlogEndsAt, h.node.load.verifyTime = 0, 0
			return false
		}
		h.scheduleEvent(time.Duration(h.index)*37*time.Millisecond, func() { h.scheduleRepeatedly(period, h.forceRound) })
	})
}

// startBusyGroup returns 130 members with time, whose hosts take 2 s to verify a round. The member leader opens the rounds.
func startBusyGroup(t *testing.T, leader int) *simulation {
	t.Helper()
	const memberCount = 130
	s := newSimulation(t, memberCount, *floodSeed)
	s.startHosts(s.hosts)
	s.expectRecovery(time.Second)
	s.runForDuration(2 * time.Second)
	s.hosts[leader].forceRound()
	s.runForDuration(100 * time.Millisecond)
	for _, host := range s.hosts {
		host.signatureTime = 2 * time.Second * 3 / (7 * memberCount)
	}
	if s.runForDuration(20 * time.Second); s.hosts[0].node.schedule.leader != leader {
		t.Fatalf("the leader is member %d, expected %d", s.hosts[0].node.schedule.leader, leader)
	}
	return s
}

func TestBusyLargeGroupKeepsTimeUnderAFloodOfRounds(t *testing.T) {
	s := startBusyGroup(t, honestLeader)
	s.startFlood()
	s.expectService(time.Minute)
}

// The faulty members finish no round, and each round needs every honest member.
func TestBusyLargeGroupKeepsTimeUnderAFloodOfUnfinishedRounds(t *testing.T) {
	s := startBusyGroup(t, honestLeader)
	s.startFlood()
	for _, host := range s.hosts[:s.roster.GetFaultBound()] {
		host.tamper = dropIf(func(_ int, message Message) bool {
			return isKind[*NonceMessage](message) || isKind[*InventoryMessage](message) || isReadyCertificate(message)
		})
	}
	s.expectService(90 * time.Second)
}

func TestBusyLargeGroupKeepsTimeIfOneNodeGetsInvalidBundles(t *testing.T) {
	s := startBusyGroup(t, honestLeader)
	victim := s.hosts[len(s.hosts)-1]
	makeFaulty(s.hosts[:s.roster.GetFaultBound()], func(h *host) {
		h.tamper = dropIf(func(int, Message) bool { return true })
		h.scheduleRepeatedly(4*time.Second+time.Duration(h.index)*time.Millisecond, func() {
			bundle := s.roster.SignBundle(h.index, evidence.Digest{}, victim.node.trusted.round.Readings, fakeSigner(h.index))
			h.sendMessage(victim.index, &OpenMessage{}, 0)
			h.sendMessage(victim.index, &BundleMessage{Bundle: bundle}, 0)
		})
	})
	s.expectService(90 * time.Second)
}

// Time can lapse during the takeover. The flood cannot prevent the takeover, nor end the next honest leader's term.
func TestBusyLargeGroupReplacesALeaderUnderAFloodOfRounds(t *testing.T) {
	s := startBusyGroup(t, 0)
	s.startFlood()
	for _, host := range s.hosts[:s.roster.GetFaultBound()] {
		host.tamper = dropIf(func(_ int, message Message) bool {
			return isKind[*InventoryMessage](message) || isReadyCertificate(message)
		})
	}
	s.stopHosts(s.hosts[:1])
	s.runForDuration(s.maxRoundAge)
	s.expectRecovery(3 * s.maxRoundAge)
	s.expectService(time.Minute)
}

func TestMemberThatTheLeaderOfABusyGroupOmitsKeepsTime(t *testing.T) {
	s := startBusyGroup(t, honestLeader)
	leader, omitted := s.hosts[honestLeader], s.hosts[len(s.hosts)-1]
	leader.isFaulty, leader.tamper = true, dropIf(func(peer int, _ Message) bool { return peer == omitted.index })
	leader.disableForwarders()
	s.expectService(time.Minute)
}

func TestExcludedMemberOfALargeGroupKeepsTimeUnderAFloodOfRounds(t *testing.T) {
	s := startGroup(t, 130)
	s.startFlood()
	s.expectService(2 * time.Minute)
}

// The faulty members send no nonces, so one honest node without budget fails the excluded member's rounds. No other sees the flood.
func TestExcludedMemberKeepsTimeIfTheFloodReachesOnlyTwoNodes(t *testing.T) {
	s := startGroup(t, 130)
	faultBound, opener, excluded := s.roster.GetFaultBound(), s.hosts[0], len(s.hosts)-1
	makeFaulty(s.hosts[:faultBound], func(h *host) {
		h.disableForwarders()
		h.tamper = dropIf(func(peer int, message Message) bool {
			return peer == excluded || peer >= faultBound && isKind[*NonceMessage](message)
		})
		if h != opener {
			h.scheduleRepeatedly(500*time.Millisecond, func() {
				h.sendMessage(excluded-1, &OpenMessage{}, 0)
				h.sendMessage(excluded, &OpenMessage{}, 0)
			})
		}
	})
	s.scheduleRepeatedly(3*time.Second, opener.forceRound)
	opener.isIgnored = func(peer int, message Message) bool {
		if peer >= faultBound && isKind[*OpenMessage](message) {
			// This ends the honest opener's budget as the leader.
			s.scheduleEvent(20*time.Millisecond, opener.forceRound)
		}
		return false
	}
	s.expectService(75 * time.Second)
}
