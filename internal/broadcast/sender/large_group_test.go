package sender

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestOpeningOfALargeGroupReturnsItsEchoCertificateOnlyOnRequest(t *testing.T) {
	s := newTestedSenderOfSize(t, evidence.MaxSmallGroupSize+1)
	opening, _ := s.waitForOpening()
	s.certifyAs(roletest.Relay, opening)
	roletest.RequireEqual(t, "link count", len(roletest.RequireSent[*wire.Submit](s.Fixture, 1)[0].Message.Links), 0)
	s.HandleLinkRequest(roletest.Relay)
	roletest.RequireEqual(t, "requested link count", len(roletest.RequireSent[*wire.Submit](s.Fixture, 1)[0].Message.Links), 1)
}

func TestSenderOnABusyHostDoesNotCountTheWaitForAnOverdueRound(t *testing.T) {
	s := newTestedSender(t)
	s.waitForOpening()
	s.Member.Now.IsHostBusy, s.Member.Now.IsRoundOverdue = true, true
	s.RunTicks(5*time.Second, s.Tick)
	s.Member.Now.IsRoundOverdue = false
	s.RunTicks(1, s.Tick)
	roletest.RequireEqual(t, "count of repeated entries", len(s.takeEntries()), 0)
	s.RunTicks(5*time.Second, s.Tick)
	roletest.RequireBetween(t, "later count of omissions", s.omissionCount, 1, 100)
}
