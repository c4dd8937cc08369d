package sim

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// A faulty member stores the certificates of earlier terms, and replays them in order after a restart of all members.
func TestReplayedTermCertificatesReplaceNoRelayAfterARestart(t *testing.T) {
	const storedCount, maxChangeCount = 20, 2
	s := startHealthySimulation(4)
	var stored []*wire.TermCertificate
	s.observeTraffic = func(_ *host, message wire.Message) {
		certificate, isCertificate := message.(*wire.TermCertificate)
		if isCertificate && (len(stored) == 0 || certificate.Term > stored[len(stored)-1].Term) {
			stored = append(stored, certificate)
		}
	}
	for len(stored) < storedCount {
		relays, others := s.listNextRelays(1)
		relays[0].pausedUntil = s.elapsed + time.Second
		s.publishRepeatedly(others, 4, 2*time.Second)
	}
	s.observeTraffic = nil
	liar, honest := s.hosts[0], s.hosts[1:]
	s.adversary.faultyMembers.addIndex(liar.member)
	for _, h := range s.hosts {
		h.crash()
	}
	s.startHosts()
	s.publishRepeatedly(honest, 4, 5*time.Second)
	initialCount := honest[0].process.engine.GetCounters().TermChanges
	for _, certificate := range stored {
		s.adversary.sendCrafted(liar, certificate, listMembers(s.roster)...)
		s.publishRepeatedly(honest, 4, 200*time.Millisecond)
	}
	if changeCount := honest[0].process.engine.GetCounters().TermChanges - initialCount; changeCount > maxChangeCount {
		t.Errorf("%d replayed certificates cause %d changes of relay, expected at most %d", len(stored), changeCount, maxChangeCount)
	}
}
