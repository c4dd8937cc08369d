package sender

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
)

// proposeWithDeadline proposes a batch whose deadline is one second ahead.
func (s *testedSender) proposeWithDeadline() *evidence.Batch {
	batch := s.propose(1)
	s.proposals[len(s.proposals)-1].notAfter = s.Member.Now.Time.Latest.Add(time.Second)
	return batch
}

func (s *testedSender) requireWithdrawn(expected ...*evidence.Batch) {
	s.T.Helper()
	if actual := s.TakeWithdrawn(); !slices.Equal(actual, expected) {
		s.T.Fatalf("withdrawn batches are %v, expected %v", actual, expected)
	}
}

func TestMissedDeadlineWithdrawsOnlyUncommittedBatches(t *testing.T) {
	s, _ := startSender(t)
	committed := s.echo(s.proposeWithDeadline())
	before, late, after := s.propose(1), s.proposeWithDeadline(), s.propose(1)
	timelyEcho := s.Certify(s.GetTime(), before, late, after)
	timelyEcho.Relay = roletest.Relay
	s.RunTicks(2*time.Second, func() {})
	s.HandleCertificate(timelyEcho)
	s.requireWithdrawn(before, late, after)
	roletest.RequireEqual(t, "link count", len(s.links), 1)
	roletest.RequireEqual(t, "window size", s.GetWindow().MaxSize, 0)

	opening, _ := s.waitForOpening()
	roletest.RequireEqual(t, "predecessor", opening.Predecessor.Digest, committed.Ready.Digest)
	s.deliver(s.echo(opening))
	roletest.RequireEqual(t, "dropped count", len(s.dropped), 0)
	roletest.RequireEqual(t, "next sequence", s.propose(1).FirstSequence, before.FirstSequence)
}

func TestStampAfterTheDeadlineIsNeverCommitted(t *testing.T) {
	s, _ := startSender(t)
	batch := s.proposeWithDeadline()
	echo := s.Certify(s.GetTime().Add(2*time.Second), batch)
	echo.Relay = roletest.Relay
	s.HandleCertificate(echo)
	s.requireWithdrawn(batch)
}

func TestDeadlineIsCommittedOnlyWithTrustedTime(t *testing.T) {
	s, _ := startSender(t)
	plain, batch := s.propose(1), s.proposeWithDeadline()
	s.Member.Now.HasTime = false
	s.certifyAs(roletest.Relay, plain, batch)
	roletest.RequireEqual(t, "link count without time", len(s.links), 1)
	s.Member.Now.HasTime = true
	s.Tick()
	roletest.RequireEqual(t, "link count", len(s.links), 2)
	s.ExpireBatches(s.GetTime().Add(time.Hour))
	s.requireWithdrawn()
}

func TestLeadTimeDoublesAtEachMissAndReturns(t *testing.T) {
	s, _ := startSender(t)
	base := s.GetWindow().LeadTime
	for _, factor := range []time.Duration{2, 4} {
		batch := s.proposeWithDeadline()
		s.ExpireBatches(s.GetTime().Add(time.Hour))
		s.requireWithdrawn(batch)
		opening, _ := s.waitForOpening()
		s.deliver(s.echo(opening))
		roletest.RequireEqual(t, "lead time", s.GetWindow().LeadTime, factor*base)
	}
	s.RunTicks(time.Minute, s.Tick)
	roletest.RequireEqual(t, "lead time after a minute", s.GetWindow().LeadTime, base)
}
