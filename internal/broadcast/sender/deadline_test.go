package sender

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
)

// proposeWithDeadline proposes a batch whose deadline is one second ahead.
func (s *testedSender) proposeWithDeadline() *evidence.Batch {
	return s.proposeIn(s.GetWindow().Incarnation, 1, s.Member.Now.Time.Latest.Add(time.Second))
}

func TestMissedDeadlineDropsOnlyUnlinkedBatchesAndOnlyWithTheNextOpening(t *testing.T) {
	s, _ := startSender(t)
	timely, late, after := s.lock(s.proposeWithDeadline()), s.proposeWithDeadline(), s.propose(1)
	s.requireNoOpening()
	roletest.RequireEqual(t, "window size", s.GetWindow().MaxSize, 0)
	s.deliver(timely)
	opening, _ := s.waitForOpening()
	roletest.RequireEqual(t, "predecessor", opening.Predecessor.Digest, timely.Ready.Digest)
	roletest.RequireElements(t, "dropped batches before the delivery", s.dropped)
	s.deliver(s.lock(opening))
	roletest.RequireElements(t, "dropped batches", s.dropped, late, after)
	roletest.RequireEqual(t, "next sequence", s.propose(1).FirstSequence, late.FirstSequence)
}

func TestLockedBatchOutlastsItsDeadline(t *testing.T) {
	s, _ := startSender(t)
	link := s.lock(s.proposeWithDeadline())
	s.RunTicks(time.Minute, s.Tick)
	s.deliver(link)
	s.requireNoOpening()
}

func TestSignedDeadlineExcludesEveryLaterStamp(t *testing.T) {
	s, root := startSender(t)
	batch, lastRound := s.proposeWithDeadline(), s.GetTime().Add(time.Second-s.Limits.StampWindow)
	for _, round := range []evidence.Time{lastRound, lastRound + 1} {
		_, err := s.Roster.BuildLink(root.GetHead(), batch, round)
		roletest.RequireEqual(t, "validity of the link", err == nil, round == lastRound)
	}
	roletest.RequireElements(t, "values of NotAfter for no deadline and for 0",
		[]evidence.Time{s.propose(1).NotAfter, s.proposeIn(1, 1, 0).NotAfter}, 0, 1)
}

func TestLeadTimeDoublesAtEachMissAndReturns(t *testing.T) {
	s, _ := startSender(t)
	base := s.GetWindow().LeadTime
	for _, factor := range []time.Duration{2, 4} {
		s.proposeWithDeadline()
		opening, delay := s.waitForOpening()
		roletest.RequireBetween(t, "delay", delay, time.Second, time.Second+s.Member.Timing.TickInterval)
		s.deliver(s.lock(opening))
		roletest.RequireEqual(t, "lead time", s.GetWindow().LeadTime, factor*base)
	}
	s.RunTicks(time.Minute, s.Tick)
	roletest.RequireEqual(t, "lead time after a minute", s.GetWindow().LeadTime, base)
}
