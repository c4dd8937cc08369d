package sender

import (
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

func TestNoVersionHasAStampAfterNotAfter(t *testing.T) {
	s, _ := startSender(t)
	batch := s.proposeWithDeadline()
	notAfter := s.proposals[0].notAfter
	s.AdvanceTime(900 * time.Millisecond)
	s.certifyAs(roletest.Relay, batch)
	s.Renew()
	roletest.RequireEqual(t, "deadline of the renewal", s.proposals[1].getBatch().Stamp.Latest, notAfter)

	s.AdvanceTime(time.Second)
	opening, _ := s.waitForOpening()
	roletest.RequireEqual(t, "dropped count before the delivery", len(s.dropped), 0)
	s.deliver(s.echo(opening))
	roletest.RequireEqual(t, "dropped count", len(s.dropped), 1)
	roletest.RequireEqual(t, "next sequence", s.propose(1).FirstSequence, batch.FirstSequence)
}

func TestLeadTimeDoublesAtEachMissAndReturns(t *testing.T) {
	s, _ := startSender(t)
	base := s.GetWindow().LeadTime
	for _, factor := range []time.Duration{2, 4} {
		s.proposeWithDeadline()
		s.AdvanceTime(time.Second)
		opening, _ := s.waitForOpening()
		s.deliver(s.echo(opening))
		roletest.RequireEqual(t, "lead time", s.GetWindow().LeadTime, factor*base)
	}
	s.RunTicks(time.Minute, s.Tick)
	roletest.RequireEqual(t, "lead time after a minute", s.GetWindow().LeadTime, base)
}
