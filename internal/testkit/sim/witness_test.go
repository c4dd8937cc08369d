package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func isSubmitOf(sender, from *host, message wire.Message) bool {
	submit, isSubmit := message.(*wire.Submit)
	return isSubmit && submit.GetSender(from.member) == sender.member
}

func isComplaint(message wire.Message) bool { return message.GetKind() == wire.KindComplaint }

// measureDelivery publishes one bulletin at sender, and returns the time until its delivery there.
func (s *simulation) measureDelivery(t *testing.T, sender *host, size int) time.Duration {
	t.Helper()
	startedAt := s.elapsed
	if !sender.publish(make([]byte, size)) || !s.runUntil(10*time.Second, func() bool { return !sender.hasPendingBatch() }) {
		t.Fatalf("%s has not delivered a bulletin of %d bytes within 10s", sender, size)
	}
	return s.elapsed - startedAt
}

// The faulty members never complain.
func TestCensorOfOneSenderIsReplaced(t *testing.T) {
	for size, limit := range map[int]time.Duration{4: 300 * time.Millisecond, evidence.MaxBodySize: 500 * time.Millisecond} {
		s := startSimulationWithLifetime(13, referenceLifetime)
		faulty, honest := s.listNextRelays(s.roster.GetFaultBound())
		s.dropsMessage = func(from *host, to int, message wire.Message) bool {
			return to == faulty[0].member && isSubmitOf(honest[0], from, message) || isComplaint(message) && slices.Contains(faulty, from)
		}
		if delay := s.measureDelivery(t, honest[0], size); delay > limit || s.getRelayHost() == faulty[0] {
			t.Errorf("%d bytes take %s with the relay %s, expected at most %s with another", size, delay, s.getRelayHost(), limit)
		}
	}
}

// The relay takes a submission only once most witnesses have forwarded it.
func TestCensorThatYieldsToAllWitnessesIsReplaced(t *testing.T) {
	const maxBatchCount = 20
	s := startSimulationWithLifetime(13, referenceLifetime)
	faulty, honest := s.listNextRelays(s.roster.GetFaultBound())
	var forwarders []*host
	s.dropsMessage = func(from *host, to int, message wire.Message) bool {
		if to != faulty[0].member || !isSubmitOf(honest[0], from, message) {
			return isComplaint(message) && slices.Contains(faulty, from)
		}
		if !slices.Contains(forwarders, from) {
			forwarders = append(forwarders, from)
		}
		return len(forwarders) < len(honest)
	}
	for count := 0; s.getRelayHost() == faulty[0]; count++ {
		if forwarders = nil; count == maxBatchCount {
			t.Fatalf("the relay has delayed %d batches, expected its replacement", count)
		}
		s.measureDelivery(t, honest[0], 4)
	}
}

// The relay holds each of the sender's submissions, also the forwarded ones, for less than the limit of one wait.
func TestRelayThatDelaysOneSenderIsReplaced(t *testing.T) {
	const delay = 30 * time.Millisecond
	s := startSimulationWithLifetime(13, referenceLifetime)
	faulty, honest := s.listNextRelays(s.roster.GetFaultBound())
	s.dropsMessage = func(from *host, to int, message wire.Message) bool {
		if to != faulty[0].member || !isSubmitOf(honest[0], from, message) {
			return isComplaint(message) && slices.Contains(faulty, from)
		}
		faulty[0].process.schedule(delay, func() { faulty[0].process.receiveMessage(from.member, message) })
		return true
	}
	if s.publishRepeatedly(honest, 4, 3*time.Second); s.getRelayHost() == faulty[0] {
		t.Errorf("the relay is still %s, expected another", faulty[0])
	}
}

func TestSenderThatCannotReachTheRelayIsServedThroughWitnesses(t *testing.T) {
	const batchCount = 100
	s := startSimulationWithLifetime(13, referenceLifetime)
	relays, others := s.listNextRelays(1)
	usual, lateCount := s.measureDelivery(t, others[0], 4), 0
	s.dropsMessage = func(from *host, to int, _ wire.Message) bool { return from == others[0] && to == relays[0].member }
	for range batchCount {
		if s.measureDelivery(t, others[0], 4) > 3*usual {
			lateCount++
		}
		s.runFor(10 * time.Millisecond)
	}
	if lateCount > batchCount/20 || s.getRelayHost() != relays[0] {
		t.Errorf("%d batches are late with the relay %s, expected at most 5%% with %s", lateCount, s.getRelayHost(), relays[0])
	}
}

// The faulty members always complain, and never vote. Each attack tries to make the batch that the witnesses time fail at the relay.
func TestFaultySenderHasNoHonestRelayBlamed(t *testing.T) {
	type attack func(sender, relay, voter *host, head evidence.Head, batch *evidence.Batch)
	proposeInRound := func(sender, receiver *host, head evidence.Head, batch *evidence.Batch, round evidence.Time) {
		link, _ := sender.roster.BuildLink(head, batch, round)
		sender.adversary.sendCrafted(sender, wire.NewBlock(sender.roster, sender.member, round, buildProposal(link)), receiver.member)
	}
	proposeItself := func(sender, receiver *host, head evidence.Head, batch *evidence.Batch) {
		proposeInRound(sender, receiver, head, batch, sender.computeTimelyRound())
	}
	for name, prepare := range map[string]attack{
		"no submission": func(_, _, _ *host, _ evidence.Head, _ *evidence.Batch) {},
		"a self-proposal to one voter": func(sender, _, voter *host, head evidence.Head, batch *evidence.Batch) {
			proposeItself(sender, voter, head, batch)
		},
		"a self-proposal to the relay": func(sender, relay, _ *host, head evidence.Head, batch *evidence.Batch) {
			proposeItself(sender, relay, head, batch)
		},
		"a self-proposal whose round is in the next term": func(sender, relay, voter *host, head evidence.Head, batch *evidence.Batch) {
			const lead = 500 * time.Millisecond
			proposeInRound(sender, voter, head, batch, sender.computeTimelyRound().Add(lead))
			dropsMessage := sender.dropsMessage
			sender.dropsMessage = func(from *host, _ int, message wire.Message) bool {
				return from == relay && message.GetKind() == wire.KindBlock
			}
			voter.publish([]byte("halt"))
			sender.runFor(lead + lead/10)
			sender.dropsMessage = dropsMessage
		},
		"a late self-proposal that the voter does not report": func(sender, relay, voter *host, head evidence.Head, batch *evidence.Batch) {
			round, votingTime := sender.computeTimelyRound(), sender.roster.ComputeVotingTime()
			proposeInRound(sender, voter, head, batch, round)
			sender.runFor(10 * time.Millisecond)
			sender.adversary.sendCrafted(sender, &wire.Submit{Entries: []evidence.Entry{batch}}, relay.member)
			sender.runFor(votingTime * 7 / 5)
			proposeInRound(sender, voter, head, batch, round.Add(votingTime/2))
			sender.runFor(votingTime * 13 / 20)
		},
		"an exhausted budget of repetitions": func(sender, relay, voter *host, head evidence.Head, batch *evidence.Batch) {
			proposeItself(sender, voter, head, batch)
			sender.runFor(10 * time.Millisecond)
			sender.adversary.sendCrafted(sender, &wire.Submit{Entries: []evidence.Entry{batch}}, relay.member)
			head.Incarnation--
			obsolete := &wire.Submit{Entries: []evidence.Entry{sender.signOpening(head)}}
			sender.scheduleRepeatedly(time.Millisecond, func() bool {
				sender.adversary.sendCrafted(sender, obsolete, relay.member)
				return true
			})
			sender.runFor(2 * referenceLifetime)
		},
		"opening entries that continue no chain": func(sender, relay, _ *host, head evidence.Head, _ *evidence.Batch) {
			head.Digest[0]++
			submit := &wire.Submit{Entries: []evidence.Entry{sender.signOpening(head)}}
			for delay := time.Duration(0); delay < 100*time.Millisecond; delay += 100 * time.Microsecond {
				sender.schedule(delay, nil, func() { sender.adversary.sendCrafted(sender, submit, relay.member) })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSimulationWithLifetime(13, referenceLifetime)
			honest, faulty := s.listNextRelays(len(s.hosts) - s.roster.GetFaultBound())
			corruptHosts(faulty, indexSet{}, behaviors{})
			sender, relay, forwardCount := addConcealer(faulty[0]).host, honest[0], 0
			s.dropsMessage = func(from *host, _ int, message wire.Message) bool {
				if isComplaint(message) && from.isHonest() {
					t.Fatalf("%s complains of the honest relay", from)
				}
				if isSubmitOf(sender, from, message) && from.isHonest() {
					forwardCount++
				}
				return message.GetKind() == wire.KindVote && !from.isHonest()
			}
			head := sender.disk.heads[sender.member]
			batch := sender.signBatch(head, s.getTrueTime(), []byte("halt"))
			prepare(sender, relay, honest[2], head, batch)
			for _, witness := range honest[1:] {
				s.adversary.sendCrafted(sender, &wire.Submit{Entries: []evidence.Entry{batch}}, witness.member)
			}
			if s.publishRepeatedly(honest, 4, 2*time.Second); forwardCount < len(honest)-2 {
				t.Errorf("%d submissions were forwarded, expected at least %d", forwardCount, len(honest)-2)
			}
		})
	}
}
