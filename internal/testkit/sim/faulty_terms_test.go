package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The faulty member runs twice: its old process reaches only the survivor, and a new one only the restarted members.
func TestSurvivorOfARestartJoinsTheGroupsTermDespiteALiar(t *testing.T) {
	const changeCount, timeout = 8, 10 * time.Second
	s, requestedTerms := startHealthySimulation(4), map[*host]uint64{}
	s.observeTraffic = func(from *host, message wire.Message) {
		if status, isTerm := message.(*wire.Term); isTerm && status.Purpose == wire.TermStatus {
			requestedTerms[from] = status.Number
		}
	}
	for range changeCount {
		relays, others := s.listNextRelays(1)
		relays[0].pausedUntil = s.elapsed + time.Second
		s.publishRepeatedly(others, 4, 2*time.Second)
	}
	survivor, liar, restarted := s.hosts[0], s.hosts[1], s.hosts[2:4]
	s.adversary.faultyMembers.addIndex(liar.member)
	twin := s.addHost(liar.member)
	twin.disk, twin.hiddenFrom = liar.disk.clone(), buildSet(survivor.member)
	liar.hiddenFrom = computeComplement(twin.hiddenFrom)
	for _, h := range restarted {
		h.crash()
	}
	s.startHosts()
	s.publishRepeatedly(restarted, 4, timeout)
	if own, expected := requestedTerms[survivor], requestedTerms[restarted[0]]; own > expected {
		t.Errorf("the survivor is %d terms ahead of the group %s after the restart", own-expected, timeout)
	}
}

// certifyOpening has an opening entry echoed and not confirmed, and sends the certificate to receivers.
func (c *concealer) certifyOpening(receivers []int) {
	c.echoOpening(listMembers(c.roster), func() { c.pushChain(receivers...) })
}

// The faulty sender is the relay, and stops relaying. The next relay is faulty too, and ignores the sender's certificate.
func TestDistantMembersStayLiveIfALinkIsHiddenAfterAChangeOfRelay(t *testing.T) {
	s := startSimulationWithLifetime(7, referenceLifetime)
	s.siteDelay = 40 * time.Millisecond
	s.publishRepeatedly(s.hosts, 4, 10*time.Second)
	s.runFor(2 * time.Second)
	faulty, honest := s.listNextRelays(2)
	corruptHosts(faulty, indexSet{}, behaviors{})
	attacker, nextRelay := addConcealer(faulty[0]), faulty[1]
	for deadline := s.elapsed + time.Minute; s.getRelayHost() != nextRelay; s.publishRepeatedly(honest, 4, lagStep) {
		if s.elapsed > deadline {
			t.Fatalf("the relay is %s, expected %s", s.getRelayHost(), nextRelay)
		}
	}
	s.dropsMessage = func(_ *host, to int, message wire.Message) bool {
		return to == nextRelay.member && message.GetKind() == wire.KindSupply
	}
	attacker.certifyOpening(listMembers(s.roster))
	if behindTime := s.measureBehindTime(honest, 4*broadcast.ComputeMaxLag(s.roster)); behindTime > 0 {
		t.Errorf("an honest member is not current for %s", behindTime)
	}
}

// measureBehindTime publishes at hosts for duration, and returns the time in which one of them is not current.
func (s *simulation) measureBehindTime(hosts []*host, duration time.Duration) (behindTime time.Duration) {
	for range duration / lagStep {
		if s.publishRepeatedly(hosts, 4, lagStep); slices.ContainsFunc(hosts, func(h *host) bool { return !h.isCurrent() }) {
			behindTime += lagStep
		}
	}
	return behindTime
}

// Once a second, the faulty sender shows a certificate to f+1 honest members. The faulty relay ignores it.
func TestMembersOnSeparateContinentsStayLiveIfLinksAreHidden(t *testing.T) {
	s := startSimulationWithLifetime(7, referenceLifetime)
	s.siteDelay = 110 * time.Millisecond
	s.publishRepeatedly(s.hosts, 4, 10*time.Second)
	s.runFor(2 * time.Second)
	faulty, honest := s.listNextRelays(2)
	corruptHosts(faulty[1:], indexSet{}, behaviors{})
	attacker := addConcealer(faulty[1])
	s.dropsMessage = func(from *host, to int, message wire.Message) bool {
		return to == faulty[0].member && from != attacker.host && message.GetKind() == wire.KindSupply
	}
	var behindTime time.Duration
	for range 20 {
		attacker.certifyOpening([]int{honest[0].member, honest[1].member, honest[2].member})
		behindTime += s.measureBehindTime(honest, time.Second)
	}
	if behindTime > 0 || len(attacker.links) < 20 {
		t.Errorf("an honest member is not current for %s of 20s with %d hidden links, expected 0s with 20", behindTime, len(attacker.links))
	}
}
