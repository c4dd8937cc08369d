package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// referenceMemberCount and referenceLifetime are those of the reference group. All limits in this file are in simulated time.
const referenceMemberCount, referenceLifetime = 61, 2 * time.Second

func (h *host) getCounters() broadcast.Counters { return h.process.engine.GetCounters() }
func (h *host) hasPendingBatch() bool           { return len(h.process.publisher.pending) > 0 }

// getRelayHost returns the relay that the last member follows.
func (s *simulation) getRelayHost() *host {
	return s.hosts[s.hosts[len(s.hosts)-1].process.engine.GetRelays().Current]
}

// listNextRelays returns the relay and the members that win the next count-1 terms, and the other members.
func (s *simulation) listNextRelays(count int) (relays, others []*host) {
	first := s.getRelayHost().member
	rotated := slices.Concat(s.hosts[first:], s.hosts[:first])
	return rotated[:count], rotated[count:]
}

func corruptHosts(hosts []*host, victims indexSet, lies behaviors) {
	for _, corrupted := range hosts {
		corrupted.adversary.faultyMembers.addIndex(corrupted.member)
		corrupted.liar = &liar{host: corrupted, victims: victims, behaviors: lies}
	}
}

// requireDelivery has each of senders publish once, and requires that all batches are delivered within limit.
func (s *simulation) requireDelivery(t *testing.T, senders []*host, limit time.Duration) {
	t.Helper()
	publishedAt := s.getTrueTime()
	for _, sender := range senders {
		if !sender.publish([]byte("halt")) {
			t.Fatalf("%s refuses a bulletin", sender)
		}
	}
	isWaiting := func(sender *host) bool {
		return sender.process.publisher.lastDeliveredAt < publishedAt || sender.hasPendingBatch()
	}
	if !s.runUntil(limit, func() bool { return !slices.ContainsFunc(senders, isWaiting) }) {
		t.Fatalf("the bulletin of %s is undelivered after %s", senders[slices.IndexFunc(senders, isWaiting)], limit)
	}
	t.Logf("delivered after %s", time.Duration(s.getTrueTime()-publishedAt))
}

// publishRepeatedly lets each of senders propose size bytes every 20 ms, as far as its window allows.
func (s *simulation) publishRepeatedly(senders []*host, size int, duration time.Duration) {
	for end := s.elapsed + duration; s.elapsed < end; s.runFor(20 * time.Millisecond) {
		for _, sender := range senders {
			sender.publish(make([]byte, size))
		}
	}
}

func TestCensoredSendersAreServed(t *testing.T) {
	for _, counts := range [][2]int{{1, 1}, {1, 20}, {20, 1}, {20, 20}} {
		relayCount, victimCount := counts[0], counts[1]
		t.Run(fmt.Sprintf("%d censoring relays, %d victims", relayCount, victimCount), func(t *testing.T) {
			t.Parallel()
			s := startSimulationWithLifetime(referenceMemberCount, referenceLifetime)
			relays, honest := s.listNextRelays(relayCount)
			victims := honest[len(honest)-victimCount:]
			var victimSet indexSet
			for _, victim := range victims {
				victimSet.addIndex(victim.member)
			}
			corruptHosts(relays, victimSet, behaviors{censors: true})
			s.publishRepeatedly(append([]*host{honest[0]}, victims...), 4, 2*time.Second)
			if !s.runUntil(time.Second, func() bool { return !slices.ContainsFunc(honest, (*host).hasPendingBatch) }) {
				t.Fatal("a batch is undelivered 1s after the load")
			}
			s.requireDelivery(t, victims, time.Second)
		})
	}
}

func TestSilentRelaysInARowArePassed(t *testing.T) {
	const faultBound = (referenceMemberCount - 1) / 3
	t.Run("paused", func(t *testing.T) {
		t.Parallel()
		s := startSimulationWithLifetime(referenceMemberCount, referenceLifetime)
		relays, honest := s.listNextRelays(faultBound)
		for _, relay := range relays {
			relay.pausedUntil = s.elapsed + time.Hour
		}
		s.requireDelivery(t, honest, 1500*time.Millisecond)
	})
	// Each of these relays draws a ticket and wins. A real draw gives 5 in a row once in 243 changes, and 6 once in 729.
	for relayCount, limit := range map[int]time.Duration{5: 1500 * time.Millisecond, 6: 2500 * time.Millisecond} {
		t.Run(fmt.Sprintf("%d that draw", relayCount), func(t *testing.T) {
			t.Parallel()
			s := startSimulationWithLifetime(referenceMemberCount, referenceLifetime)
			relays, honest := s.listNextRelays(relayCount)
			corruptHosts(relays, computeComplement(indexSet{}), behaviors{omitsVictims: true})
			s.requireDelivery(t, honest, limit)
		})
	}
}

func TestCrashedRelaysDoNotMaximizeTimeouts(t *testing.T) {
	const memberCount, crashCount = 10, 6
	s := startHealthySimulation(memberCount)
	sender := s.hosts[memberCount-1]
	for range crashCount {
		relay := s.getRelayHost()
		relay.crash()
		s.runFor(200 * time.Millisecond)
		relay.start()
		s.runFor(time.Second)
	}
	// The next relay stays reachable and answers nothing, so only the sender's timeout can help.
	s.getRelayHost().pausedUntil = s.elapsed + time.Minute
	s.requireDelivery(t, []*host{sender}, 750*time.Millisecond)
}

func TestDropInBandwidthCausesNoStorm(t *testing.T) {
	const slowByteTime = time.Microsecond
	s := startSimulationWithLifetime(10, referenceLifetime)
	s.publishRepeatedly(s.hosts, 2000, time.Second)
	initial := s.hosts[0].getCounters()
	s.network.byteTime = slowByteTime
	s.publishRepeatedly(s.hosts, 2000, 10*time.Second)
	adaptedAt := s.getTrueTime()
	s.publishRepeatedly(s.hosts, 2000, 10*time.Second)
	for _, sender := range s.hosts {
		counters := sender.getCounters()
		if changeCount := counters.TermChanges - initial.TermChanges; changeCount > 0 {
			t.Errorf("%s has %d new terms on slow links, expected 0", sender, changeCount)
		}
		if counters.Retries > 0 || counters.Openings > initial.Openings {
			t.Errorf("%s retries or reopens on slow links: %+v", sender, counters)
		}
		if sender.process.publisher.lastDeliveredAt < adaptedAt {
			t.Errorf("%s delivered no batch of its own on slow links", sender)
		}
	}
}

// The next relay has drawn its ticket, but gets the messages that start its term only after a submission.
func TestSubmissionThatPrecedesTheRelaysTermNeedsNoRetry(t *testing.T) {
	s := startSimulationWithLifetime(7, referenceLifetime)
	relays, others := s.listNextRelays(2)
	previous, next, sender := relays[0], relays[1], others[0]
	s.dropsMessage = func(from *host, to int, message wire.Message) bool {
		isDelayed := to == next.member && slices.Contains(electionKinds, message.GetKind())
		if isDelayed {
			next.process.schedule(20*time.Millisecond, func() { next.process.receiveMessage(from.member, message) })
		}
		return isDelayed
	}
	previous.crash()
	next.process.refreshLinks()
	s.runFor(5 * time.Millisecond)
	for _, other := range others {
		other.process.schedule(0, other.process.refreshLinks)
	}
	s.runFor(5*time.Millisecond + handoverTime)
	if sender.process.engine.GetRelays().Current != next.member || next.process.engine.GetRelays().Current == next.member {
		t.Fatal("the sender's term has not started before the relay's")
	}
	sender.publish(make([]byte, 200<<10))
	isDelivered := s.runUntil(10*time.Second, func() bool { return !sender.hasPendingBatch() })
	if retryCount := sender.getCounters().Retries; !isDelivered || retryCount > 0 {
		t.Errorf("delivery is %t after %d retries, expected true after 0", isDelivered, retryCount)
	}
}

// The checker fails if an honest member sends a certificate with an invalid vote.
func TestInvalidVotesReachNoCertificate(t *testing.T) {
	s := startHealthySimulation(7)
	_, others := s.listNextRelays(1)
	liars, honest := others[:2], others[2:]
	corruptHosts(liars, indexSet{}, behaviors{signsInvalidly: true})
	invalidCount := 0
	s.observeTraffic = func(_ *host, message wire.Message) {
		if vote, isVote := message.(*wire.Vote); isVote && vote.Vote.Signature != validSignature {
			invalidCount++
		}
	}
	s.requireNoViolation(t, func() {
		for range 10 {
			s.requireDelivery(t, honest, 200*time.Millisecond)
		}
	})
	if invalidCount == 0 {
		t.Error("no vote was invalid, expected some")
	}
}

// The sender crashes repeatedly, after the time to open, and no opening entry is confirmed.
func TestSenderRecoversFromAnyNumberOfUnfinishedOpenings(t *testing.T) {
	const disruption = 3 * time.Minute
	s := startHealthySimulation(4)
	sender, witness := s.hosts[3], s.hosts[2]
	s.dropsMessage = func(_ *host, _ int, message wire.Message) bool {
		vote, isVote := message.(*wire.Vote)
		return isVote && len(s.checker.blocks[vote.BlockDigest].Confirmations) > 0
	}
	for end := s.elapsed + disruption; s.elapsed < end; {
		sender.crash()
		sender.start()
		s.runFor(2 * time.Second)
	}
	if lockCount := witness.process.engine.GetStreamStatus(sender.member).LockCount; lockCount < 1 || lockCount > windowLinkCount/4 {
		t.Errorf("the voters hold %d opening links, expected 1 to %d", lockCount, windowLinkCount/4)
	}
	s.dropsMessage = nil
	if !s.runUntil(disruption, func() bool { return sender.process.engine.GetWindow().Incarnation != 0 }) {
		t.Fatalf("the sender cannot publish %s after the disruption", disruption)
	}
	s.requireDelivery(t, []*host{sender}, 10*time.Second)
}

// Each faulty sender shows an echo certificate to a part of the group, and the relay confirms nothing.
func TestHiddenLinksOfAllFaultySendersAreDelivered(t *testing.T) {
	s := startSimulationWithLifetime(referenceMemberCount, referenceLifetime)
	faulty, honest := s.listNextRelays(s.roster.GetFaultBound())
	corruptHosts(faulty, indexSet{}, behaviors{})
	for _, sender := range faulty {
		addConcealer(sender).startAttack(concealment{holder: honest[0], hidesConfirmation: true, delay: time.Hour})
	}
	s.requireNoViolation(t, func() {
		for startedAt := s.elapsed; s.elapsed < startedAt+3*broadcast.ComputeMaxLag(s.roster); s.runFor(lagStep) {
			if index := slices.IndexFunc(honest, func(h *host) bool { return !h.isCurrent() }); index >= 0 {
				t.Fatalf("%s is not current %s after the attack", honest[index], s.elapsed-startedAt)
			}
		}
	})
	for _, sender := range faulty {
		if count := honest[1].disk.heads[sender.member].LastSequence; count != 1 {
			t.Errorf("%d bulletins of %s are delivered, expected 1", count, sender)
		}
	}
}
