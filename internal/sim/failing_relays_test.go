package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// startIgnoredSender returns a low rank of a group whose other members answer only its bandwidth probes.
func startIgnoredSender() *host {
	const memberCount = 16
	s := startSimulationWithLifetime(memberCount, 2*time.Second)
	sender := s.hosts[broadcast.RankRelays(s.roster)[memberCount-2]]
	peers := slices.Delete(slices.Clone(s.hosts), sender.member, sender.member+1)
	for _, peer := range peers {
		peer.pausedUntil = s.elapsed + time.Hour
	}
	s.observeTraffic = func(_ *host, message wire.Message) {
		if probe, isProbe := message.(*wire.BandwidthProbe); isProbe {
			sender.process.schedule(0, func() {
				for _, peer := range peers {
					sender.process.receiveMessage(peer.member, &wire.BandwidthReport{Nonce: probe.Nonce})
				}
			})
		}
	}
	return sender
}

// enterTerm gives h the other members' requests for term, and returns the messages that this causes.
func (h *host) enterTerm(term uint64) []broadcast.Envelope {
	for member := range h.hosts {
		if member != h.member {
			h.process.engine.Step(h.process.readNow(), member, &wire.Term{Requested: term})
		}
	}
	return h.process.engine.TakeOutput().Messages
}

func (h *host) passShortTerms(termCount uint64) {
	for term := range termCount {
		h.enterTerm(term + 1)
		h.runFor(50 * time.Millisecond)
	}
}

// publishUntilRequestAbove publishes a bulletin, and returns h's first request above term, or term if there is none.
func (h *host) publishUntilRequestAbove(term uint64) uint64 {
	answerProbes, requested := h.observeTraffic, term
	h.observeTraffic = func(from *host, message wire.Message) {
		if request, isTerm := message.(*wire.Term); isTerm {
			requested = max(requested, request.Requested)
		}
		answerProbes(from, message)
	}
	h.publish([]byte("halt"))
	h.runUntil(10*time.Second, func() bool { return requested > term })
	return requested
}

func (h *host) turnToStandby(t *testing.T) {
	t.Helper()
	h.publish([]byte("halt"))
	if !h.runUntil(time.Second, func() bool { return h.process.engine.GetCounters().Retries > 0 }) {
		t.Fatal("the sender made no retry, expected one")
	}
}

func TestSenderOnASideRelaySubmitsToTheNewRelay(t *testing.T) {
	sender := startIgnoredSender()
	sender.turnToStandby(t)
	isSubmissionToRelay := func(sent broadcast.Envelope) bool {
		return sent.Message.GetKind() == wire.KindSubmit && sent.To == sender.process.engine.GetRelay()
	}
	if !slices.ContainsFunc(sender.enterTerm(1), isSubmissionToRelay) {
		t.Error("the new relay got no submission, expected one")
	}
}

func TestSenderDoesNotRelayForItselfJustAfterAShortTerm(t *testing.T) {
	sender := startIgnoredSender()
	sender.turnToStandby(t)
	sender.enterTerm(1)
	hasRelayed := func() bool { return sender.process.engine.GetCounters().RelayedBlocks > 0 }
	if sender.runUntil(400*time.Millisecond, hasRelayed) {
		t.Error("the sender sent a block within 400 ms of the change of term, expected none")
	}
	if !sender.runUntil(10*time.Second, hasRelayed) {
		t.Error("the sender sent no block although no other member serves it, expected one")
	}
}

// A request counts for every lower term, so the faulty members and one late sender are f+1 for the next rank.
func TestFaultyMembersCannotShortenTheSkipsBetweenRelays(t *testing.T) {
	const memberCount, changeCount = 25, 4
	s := startSimulationWithLifetime(memberCount, 2*time.Second)
	ranking, faultBound := broadcast.RankRelays(s.roster), s.roster.GetFaultBound()
	for _, faulty := range ranking[:faultBound] {
		s.hosts[faulty].pausedUntil = s.elapsed + time.Hour
	}
	observer, rank := s.hosts[ranking[memberCount-1]].process.engine, 0
	for range changeCount {
		request := &wire.Term{Requested: uint64(rank + 1)}
		for _, honest := range ranking[faultBound+1:] {
			process := s.hosts[honest].process
			for _, requester := range ranking[:faultBound+1] {
				process.schedule(0, func() { process.receiveMessage(requester, request) })
			}
		}
		s.runFor(100 * time.Millisecond)
		rank = slices.Index(ranking, observer.GetRelay())
	}
	if expected := 1<<changeCount - 1; rank != expected {
		t.Errorf("the relay has rank %d after %d changes, expected %d", rank, changeCount, expected)
	}
}

// The timeouts grow faster than the sender's delay does.
func TestSenderTurnsToTheStandbyWhileEachNewRelayIsSilent(t *testing.T) {
	const memberCount, limit = 40, 1500 * time.Millisecond
	s := startSimulationWithLifetime(memberCount, 2*time.Second)
	silentRanks := []int{0, 1, 3, 7, 15, 16, 17, 18, 19, 20, 21, 22, 23}
	var senders []*host
	for rank, member := range broadcast.RankRelays(s.roster) {
		if slices.Contains(silentRanks, rank) {
			s.hosts[member].pausedUntil = s.elapsed + time.Hour
		} else {
			senders = append(senders, s.hosts[member])
			s.hosts[member].publish([]byte("halt"))
		}
	}
	hasPendingBatch := func(sender *host) bool { return len(sender.process.publisher.pending) > 0 }
	if !s.runUntil(limit, func() bool { return !slices.ContainsFunc(senders, hasPendingBatch) }) {
		t.Errorf("a bulletin is undelivered after %s of simulated time", limit)
	}
}

func TestRequestsThatWrapAroundPassTheTopRanksAtOnce(t *testing.T) {
	const shortTermCount = 4
	sender := startIgnoredSender()
	memberCount := uint64(len(sender.hosts))
	sender.passShortTerms(shortTermCount)
	sender.enterTerm(memberCount)
	requested := sender.publishUntilRequestAbove(memberCount)
	if expected := memberCount + uint64(sender.roster.GetFaultBound()); requested != expected {
		t.Errorf("the sender requested term %d, expected %d", requested, expected)
	}
}

func TestTimeoutGrowsSixteenfoldWhileRelaysFail(t *testing.T) {
	const termCount, expected, tolerance = 10, 16 * 60 * time.Millisecond, 100 * time.Millisecond
	sender := startIgnoredSender()
	sender.passShortTerms(termCount)
	publishedAt := sender.elapsed
	sender.publishUntilRequestAbove(termCount)
	if delay := sender.elapsed - publishedAt; (delay - expected).Abs() > tolerance {
		t.Errorf("the sender requested the next term after %s of simulated time, expected %s", delay, expected)
	}
}

func TestSubmissionThatPrecedesTheRelaysTermNeedsNoRetry(t *testing.T) {
	s := startSimulationWithLifetime(4, 2*time.Second)
	ranking := broadcast.RankRelays(s.roster)
	relay, sender := s.hosts[ranking[1]], s.hosts[ranking[2]]
	s.dropsMessage = func(_ *host, _ int, message wire.Message) bool { return message.GetKind() == wire.KindTerm }
	sender.enterTerm(1)
	sender.publish(make([]byte, 200<<10))
	s.runFor(10 * time.Millisecond)
	for _, member := range ranking[2:] {
		relay.process.schedule(0, func() { relay.process.receiveMessage(member, &wire.Term{Requested: 1}) })
	}
	isDelivered := s.runUntil(10*time.Second, func() bool { return len(sender.process.publisher.pending) == 0 })
	if retryCount := sender.process.engine.GetCounters().Retries; !isDelivered || retryCount > 0 {
		t.Errorf("delivery is %t after %d retries, expected true after 0", isDelivered, retryCount)
	}
}
