//go:build !race

package clock

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

var (
	forwardingMemberCount = flag.Int("members", 61, "member count for TestOpenerTraffic")
	forwardingDuration    = flag.Duration("duration", 10*time.Second, "simulated time for TestFaultyForwarders")
)

// forwarderBehaviors are the faults of forwarders and leaves. Without their votes, a quorum needs every repair.
var forwarderBehaviors = []behavior{
	{"none", func(*host) {}},
	{"drop copies", dropCopies},
	{"drop copies and confirmations", dropCopiesAndConfirmations},
	{"drop copies from one step on", tamperWithCopies(func(h *host, peer int, message *treeMessage) bool {
		step := 0
		if certificate, isCertificate := message.forwarded.(*CertificateMessage); isCertificate {
			step = int(certificate.Tag - evidence.TagBundle)
		}
		return step < (h.index+peer)%4
	})},
	{"delay copies", tamperWithCopies(func(h *host, peer int, message *treeMessage) bool {
		h.scheduleEvent(h.drawDuration(h.maxRoundAge/8), func() { h.sendMessage(peer, message, 0) })
		return false
	})},
	{"forge copies", tamperWithCopies(func(h *host, peer int, message *treeMessage) bool {
		forged := slices.Clone(message.data)
		forged[len(forged)-1] ^= 1
		h.sendMessage(peer, &treeMessage{data: forged}, 0)
		return false
	})},
	{"send invalid votes and serve only faulty leaves", func(h *host) {
		h.tamper = dropIf(func(peer int, message Message) bool {
			if vote, isVote := message.(*VoteMessage); isVote {
				vote.Signature[0] ^= 1
			}
			return isCopy(message) && !h.hosts[peer].isFaulty
		})
	}},
}

var dropCopiesAndConfirmations = tamperWithCopies(func(*host, int, *treeMessage) bool { return false })

func dropCopies(h *host) {
	h.tamper = dropIf(func(_ int, message Message) bool { return isCopy(message) })
}

// tamperWithCopies withholds the host's votes and receipts, and the copies for which passes returns false.
func tamperWithCopies(passes func(h *host, peer int, message *treeMessage) bool) func(h *host) {
	return func(h *host) {
		h.tamper = dropIf(func(peer int, message Message) bool {
			if isCopy(message) {
				return !passes(h, peer, message.(*treeMessage))
			}
			return isKind[*VoteMessage](message) || isReceipt(message) || isKind[*OpenMessage](message)
		})
	}
}

func TestFaultyForwarders(t *testing.T) {
	for _, network := range []struct {
		name        string
		memberCount int
		roundTrip   time.Duration
	}{
		{"smallest group", 24, 0},
		{"fast", 61, 0},
		{"longest round trip with forwarders", 61, 39 * time.Millisecond},
		{"wide area", 61, 120 * time.Millisecond},
		{"large wide area", 130, 120 * time.Millisecond},
	} {
		for _, behavior := range forwarderBehaviors {
			t.Run(network.name+"/"+behavior.name, func(t *testing.T) {
				t.Parallel()
				s := newSimulation(t, network.memberCount, 1)
				for _, host := range s.hosts {
					host.extraDelay = network.roundTrip / 4
				}
				s.startHosts(s.hosts)
				s.runForDuration(2 * s.maxRoundAge)
				makeFaulty(s.hosts[:s.roster.GetFaultBound()], behavior.apply)
				s.expectService(*forwardingDuration)
				s.logStatistics(*forwardingDuration)
			})
		}
	}
}

func TestSlowLinksKeepTime(t *testing.T) {
	s := startGroup(t, 61)
	for _, host := range s.hosts {
		host.bytesPerSecond = 1_000_000
	}
	s.expectService(10 * time.Second)
	makeFaulty(s.hosts[:s.roster.GetFaultBound()], dropCopies)
	s.expectService(10 * time.Second)
}

// measureRound has the last member open a round, and returns the bytes that it and the busiest other honest member
// send for it. It fails unless every honest node takes time from that round.
func (s *simulation) measureRound() (openerBytes, forwarderBytes int) {
	s.t.Helper()
	opener := s.hosts[len(s.hosts)-1]
	for _, host := range s.hosts {
		host.sentBytes = 0
	}
	opener.forceRound()
	s.runForDuration(0)
	attempt := opener.node.attempt
	for opener.node.attempt == attempt {
		s.expectService(time.Millisecond)
	}
	s.expectService(50 * time.Millisecond)
	for _, host := range s.getHonestHosts() {
		if _, isFound := host.node.GetRound(attempt.roundID); !isFound {
			s.t.Fatalf("node %d has not delivered round %s soon after the attempt", host.index, attempt.roundID)
		}
		if host != opener {
			forwarderBytes = max(forwarderBytes, host.sentBytes)
		}
	}
	return opener.sentBytes, forwarderBytes
}

func TestOpenerTraffic(t *testing.T) {
	const roundCount = 9
	measureMedian := func(t *testing.T, apply func(s *simulation)) int {
		t.Helper()
		s := startGroup(t, *forwardingMemberCount)
		apply(s)
		openerBytes, forwarderBytes := make([]int, roundCount), make([]int, roundCount)
		for index := range roundCount {
			s.expectService(s.maxRoundAge / 8)
			openerBytes[index], forwarderBytes[index] = s.measureRound()
		}
		slices.Sort(openerBytes)
		t.Logf("bytes a round: opener median %d, maximum %d; other members maximum %d",
			openerBytes[roundCount/2], slices.Max(openerBytes), slices.Max(forwarderBytes))
		return openerBytes[roundCount/2]
	}
	directBytes := measureMedian(t, func(s *simulation) { s.hosts[len(s.hosts)-1].disableForwarders() })
	for _, behavior := range forwarderBehaviors {
		t.Run(fmt.Sprintf("n=%d/%s", *forwardingMemberCount, behavior.name), func(t *testing.T) {
			t.Parallel()
			limit := directBytes * 2 / 3
			if behavior.name == "none" {
				limit = directBytes / 6
			}
			sentBytes := measureMedian(t, func(s *simulation) {
				makeFaulty(s.hosts[:s.roster.GetFaultBound()], behavior.apply)
			})
			if sentBytes > limit {
				t.Errorf("the opener sends %d bytes a round, expected at most %d", sentBytes, limit)
			}
		})
	}
}

func TestNextRoundWaitsForForwardedCertificate(t *testing.T) {
	s := startGroup(t, 61)
	makeFaulty(s.hosts[:s.roster.GetFaultBound()], dropCopies)
	s.expectService(200 * time.Millisecond)
	opener := s.hosts[60]
	expected := opener.getStatus().DeliveredRounds + 2
	opener.scheduleCall(0, opener.node.RequestRound)
	opener.scheduleCall(100*time.Microsecond, opener.node.RequestRound)
	// No inventory lists a round in its first tick.
	s.expectService(opener.node.timing.tickInterval)
	for _, host := range s.getHonestHosts() {
		if count := host.getStatus().DeliveredRounds; count != expected {
			t.Fatalf("node %d has delivered %d rounds, expected %d", host.index, count, expected)
		}
	}
}

func TestMemberWithoutNonceLearnsOfRound(t *testing.T) {
	s := startGroup(t, 61)
	s.expectService(200 * time.Millisecond)
	s.hosts[0].tamper = dropIf(func(_ int, message Message) bool { return isKind[*NonceMessage](message) })
	if s.measureRound(); s.hosts[0].node.omission.round == nil {
		t.Error("node 0 does not know that a round has omitted it")
	}
}

func TestRepairsDoNotMakeOpenerBusy(t *testing.T) {
	s := startGroup(t, 130)
	makeFaulty(s.hosts[:s.roster.GetFaultBound()], dropCopiesAndConfirmations)
	s.expectService(3 * s.maxRoundAge)
	for _, host := range s.getHonestHosts() {
		if host.node.isBusy() {
			t.Errorf("node %d has the work time %s, expected an idle host", host.index, host.node.getRoundWorkTime())
		}
	}
}
