package sender

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
)

func TestStandbyOpensAnEpochOnlyOnceTheOtherProcessHasEnded(t *testing.T) {
	s := newTestedSender(t)
	s.InheritFence(true, 0)
	s.SetDuplicateKeyReportCount(2)
	s.requireNoOpening()
	s.AdvanceTime(time.Hour)
	s.requireNoOpening()
	s.SetDuplicateKeyReportCount(1)
	_, delay := s.waitForOpening()
	roletest.RequireBetween(t, "wait after the end of the reports", delay, 0, time.Second)
}

func TestStandbyWaitsForReportsOnlyForABoundedTimeInWhichItCanVote(t *testing.T) {
	s := newTestedSender(t)
	s.InheritFence(true, 0)
	s.SetDuplicateKeyReportCount(1)
	s.AdvanceTime(time.Hour)
	timeout := reportLifetimeCount * s.Member.Roster.Limits.BlockLifetime
	_, delay := s.waitForOpening()
	roletest.RequireBetween(t, "wait without f+1 reports", delay, timeout, timeout+time.Second)
}
