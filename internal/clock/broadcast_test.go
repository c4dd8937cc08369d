package clock

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// captureBundle lets member 0 of 4 collect a bundle of all readings, and withholds it.
// The votes that member 0 receives afterwards accumulate in the returned slice.
func captureBundle(t *testing.T) (s *simulation, bundle *evidence.Bundle, votes *[]Subject) {
	t.Helper()
	s, votes = startGroup(t, 4), new([]Subject)
	s.expectService(100 * time.Millisecond)
	opener := s.hosts[0]
	opener.isFaulty = true
	opener.tamper = dropIf(func(_ int, message Message) bool {
		if captured, isBundle := message.(*BundleMessage); isBundle {
			bundle = captured.Bundle
		}
		return bundle != nil
	})
	opener.isIgnored = func(_ int, message Message) bool {
		vote, isVote := message.(*VoteMessage)
		if isVote {
			*votes = append(*votes, vote.Subject)
		}
		return isVote
	}
	opener.forceRound()
	s.expectService(20 * time.Millisecond)
	return s, bundle, votes
}

func TestNodeEchoesOneBundleForRound(t *testing.T) {
	for name, interrupt := range map[string]func(s *simulation){
		"same session": func(*simulation) {},
		"new session":  func(s *simulation) { s.hosts[0].sendMessage(1, &OpenMessage{}, 0) },
		"restart": func(s *simulation) {
			s.startHosts(s.hosts[1:2])
			s.hosts[0].sendMessage(1, &OpenMessage{}, 0)
			s.hosts[0].sendMessage(1, &PathMessage{LeafCount: 1}, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, first, votes := captureBundle(t)
			s.hosts[0].sendMessage(1, &BundleMessage{Bundle: first}, 0)
			s.runForDuration(10 * time.Millisecond)
			interrupt(s)
			second := s.roster.SignBundle(0, first.NonceRoot, first.Readings[1:], fakeSigner(0))
			s.hosts[0].sendMessage(1, &BundleMessage{Bundle: second}, 0)
			s.runForDuration(10 * time.Millisecond)
			if len(*votes) != 1 || (*votes)[0].BundleDigest != first.Digest {
				t.Errorf("votes are %v, expected one echo of bundle %s", *votes, first.Digest)
			}
		})
	}
}

func TestEchoVotesAreNotReadyVotes(t *testing.T) {
	s, bundle, _ := captureBundle(t)
	certificate := &CertificateMessage{Subject: Subject{Tag: evidence.TagBundleReady, BundleDigest: bundle.Digest}}
	for member := range 3 {
		signature := fakeSigner(member).Sign(s.roster.GetBundleMessage(evidence.TagBundleEcho, bundle))
		certificate.Votes = append(certificate.Votes, evidence.BundleVote{Member: member, Signature: signature})
	}
	s.hosts[0].sendMessage(1, &BundleMessage{Bundle: bundle}, 0)
	s.hosts[0].sendMessage(1, certificate, 0)
	s.expectService(10 * time.Millisecond)
	if _, isFound := s.hosts[1].node.GetRound(bundle.ID); isFound {
		t.Error("node delivered a round with echo votes as its ready certificate")
	}
}

// An old round is authentic, so it is delivered, but its instant is not between this session's counter values.
func TestReplayedRoundGivesNoTime(t *testing.T) {
	s := startGroup(t, 4)
	old := s.hosts[0].getStatus().Round
	s.expectService(time.Second)
	opener, target := s.hosts[old.Opener], s.hosts[(old.Opener+1)%4]
	s.stopHosts(s.hosts)
	s.startHosts([]*host{target})
	for _, message := range []Message{
		&OpenMessage{}, &PathMessage{LeafCount: 1}, &BundleMessage{Bundle: old.Bundle},
		&CertificateMessage{Subject: Subject{Tag: evidence.TagBundleReady, BundleDigest: old.Digest}, Votes: old.ReadyVotes},
	} {
		opener.sendMessage(target.index, message, 0)
	}
	s.expectRefusal(time.Second)
	if _, isFound := target.node.GetRound(old.ID); !isFound {
		t.Error("node did not deliver the replayed round")
	}
}

func TestFloodCausesBoundedWork(t *testing.T) {
	s, bundle, _ := captureBundle(t)
	target, round := s.hosts[1], s.hosts[1].getStatus().Round
	flood := []Message{
		&OpenMessage{}, &PathMessage{LeafCount: 1}, &BundleMessage{Bundle: bundle}, &PingMessage{}, &FetchMessage{RoundID: round.ID},
		&InventoryMessage{RoundIDs: []evidence.Digest{{1}}}, &RoundMessage{Round: round},
	}
	s.statistics = statistics{}
	for range 10_000 {
		for _, message := range flood {
			target.receiveMessage(0, message, target.readCounter())
		}
	}
	if count := len(target.node.TakeMessages()); count > 4*maxDebt || s.checkCount > 5*(maxDebt+1) {
		t.Errorf("a flood caused %d messages and %d signature checks, expected at most %d and %d",
			count, s.checkCount, 4*maxDebt, 5*(maxDebt+1))
	}
}
