package sender

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// missDeadline gives the sender a late certificate of batch, and returns the entries of the renewal.
func (s *testedSender) missDeadline(batch evidence.Entry) []evidence.Entry {
	s.takeEntries()
	s.AdvanceTime(time.Duration(batch.(*evidence.Batch).Stamp.Latest - s.GetTime()))
	s.certifyAs(roletest.Relay, batch)
	s.Renew()
	return s.takeEntries()
}

// requireRenewal requires that entries are an opening entry after predecessor, and then new versions of batches.
func (s *testedSender) requireRenewal(entries []evidence.Entry, predecessor *evidence.Link, batches ...*evidence.Batch) {
	s.T.Helper()
	roletest.RequireEqual(s.T, "entry count", len(entries), 1+len(batches))
	roletest.RequireEqual(s.T, "predecessor", entries[0].(*evidence.Opening).Predecessor, predecessor.GetHead().Position)
	for index, batch := range batches {
		roletest.RequireEqual(s.T, "equality of the payloads", chain.IsSameProposal(entries[index+1], batch), true)
		roletest.RequireEqual(s.T, "conflict", evidence.EntriesConflict(entries[index+1], batch), false)
	}
}

func TestMissedDeadlineRenewsTheUnlinkedBatchesInOneSubmission(t *testing.T) {
	s, _ := startSender(t)
	incarnation, timely := s.GetWindow().Incarnation, s.echo(s.propose(1))
	late, successor := s.propose(1), s.propose(1)
	s.certifyAs(roletest.Relay, successor)
	renewal := s.missDeadline(late)
	s.requireRenewal(renewal, timely, late, successor)
	roletest.RequireEqual(t, "incarnation of the window", s.GetWindow().Incarnation, incarnation)

	s.deliver(timely)
	for _, entry := range renewal {
		s.deliver(s.echo(entry))
	}
	roletest.RequireEqual(t, "count of dropped and pending batches", len(s.dropped)+len(s.proposals), 0)
	roletest.RequireEqual(t, "next sequence", s.propose(1).FirstSequence, successor.GetLastSequence()+1)
}

// A faulty relay can show the sender a late certificate, and the voters a timely one.
func TestRenewalAdoptsAnEarlierVersion(t *testing.T) {
	for name, reveal := range map[string]func(*testedSender, *evidence.Link){
		"certified": func(s *testedSender, link *evidence.Link) { s.ledger.AbsorbLinks(s.CertifyChain(link)) },
		"locked": func(s *testedSender, link *evidence.Link) {
			s.HandleLockReply(&wire.LockReply{Chain: []evidence.Delivery{{Link: link}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, root := startSender(t)
			first, second := s.propose(1), s.propose(1)
			hidden := s.BuildLink(root, first)
			s.missDeadline(first)
			reveal(s, hidden)
			s.Renew()
			renewal := s.takeEntries()
			renewal = renewal[max(0, len(renewal)-2):]
			s.requireRenewal(renewal, hidden, second)
			s.deliver(hidden)
			s.deliver(s.echo(renewal[0]))
			s.deliver(s.echo(renewal[1]))
			roletest.RequireEqual(t, "count of dropped and pending batches", len(s.dropped)+len(s.proposals), 0)
		})
	}
}

func TestNewRelayGetsARenewalOfAnUnreachableDeadline(t *testing.T) {
	s, root := startSender(t)
	batch := s.propose(1)
	s.takeEntries()
	s.AdvanceTime(time.Second)
	s.SetRelay(roletest.Other)
	s.Renew()
	s.requireRenewal(s.takeEntries(), root, batch)
}

func TestAllowanceGrowsGeometricallyWithEachRenewal(t *testing.T) {
	s, _ := startSender(t)
	batch := s.propose(1)
	for range 5 {
		allowance := batch.Stamp.Latest - s.GetTime()
		batch = s.missDeadline(batch)[1].(*evidence.Batch)
		roletest.RequireBetween(t, "allowance", batch.Stamp.Latest-s.GetTime(), allowance*3/2, 8*allowance)
	}
}

func TestRenewalOfAFullWindowLinksItsLastBatchOnceTheHeadAdvances(t *testing.T) {
	s, _ := startSender(t)
	first := s.propose(1)
	for range chain.MaxBatchCount - 1 {
		s.propose(1)
	}
	s.certifyAs(roletest.Relay, s.missDeadline(first)...)
	roletest.RequireEqual(t, "link count", len(s.links), chain.MaxBatchCount)
	s.deliver(s.links[0])
	s.Tick()
	roletest.RequireEqual(t, "last sequence", s.links[len(s.links)-1].GetHead().LastSequence, chain.MaxBatchCount)
}
