package sender

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
)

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
