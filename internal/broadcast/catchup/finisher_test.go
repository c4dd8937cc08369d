package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

type testedFinisher struct {
	*roletest.Fixture
	*Finisher
	*fakeChains
	// confirmed has the sender of each attempt.
	confirmed []int
	// confirmedHeight is that of the last attempt.
	confirmedHeight uint64
	isSteady        bool
}

func newTestedFinisher(t *testing.T, memberCount int) *testedFinisher {
	t.Helper()
	tested := &testedFinisher{Fixture: roletest.New(t, memberCount), fakeChains: newFakeChains()}
	tested.Finisher = NewFinisher(tested.Member, tested.fakeChains, tested, func(time.Duration) bool { return tested.isSteady })
	return tested
}

func (f *testedFinisher) QueueLinkConfirmation(sender int, height uint64) {
	f.confirmed, f.confirmedHeight = append(f.confirmed, sender), height
}

func (f *testedFinisher) addCertifiedLink(sender int) {
	f.certified[sender] = f.CertifyChain(f.BuildOpeningLink(sender, 1, nil))
}

func TestFinisherSpreadsAndConfirmsAStalledLinkWithBackoff(t *testing.T) {
	f := newTestedFinisher(t, 4)
	f.RunTicks(time.Minute, f.Tick)
	f.addCertifiedLink(roletest.Sender)
	f.RunTicks(4*f.Member.RelayTimeout, f.Tick)
	roletest.RequireEqual(t, "attempt count while the relay has time", len(f.confirmed), 0)
	f.RunTicks(2*time.Minute, f.Tick)
	roletest.RequireBetween(t, "attempt count", len(f.confirmed), 3, 10)
	push := roletest.RequireSent[*wire.Supply](f.Fixture, len(f.confirmed)-1)[0]
	roletest.RequireEqual(t, "receiver", push.To, local.AllPeers)
	roletest.RequireElements(t, "pushed links", push.Message.Locks, f.certified[roletest.Sender]...)
}

// With a timer for each sender, every member would make an attempt soon after the first delay.
func TestLargeGroupMakesAboutOneAttemptInEachTimeout(t *testing.T) {
	const memberCount, expectedCount = 101, 10
	f := newTestedFinisher(t, memberCount)
	for sender := range memberCount {
		f.addCertifiedLink(sender)
	}
	f.RunTicks(expectedCount*memberCount*f.Member.RelayTimeout, f.Tick)
	roletest.RequireBetween(t, "attempt count", f.countAttempts(), 1, 2*expectedCount)
	roletest.RequireEqual(t, "count of confirmations", len(f.confirmed), f.countAttempts()*memberCount)
}

func (f *testedFinisher) countAttempts() (count int) {
	for _, timer := range f.timers {
		count += timer.attemptCount
	}
	return count
}

func TestFinisherPushesLinksWithEveryAttemptButTheFirst(t *testing.T) {
	f := newTestedFinisher(t, 4)
	f.addCertifiedLink(roletest.Sender)
	for attemptIndex := range 4 {
		for len(f.confirmed) == attemptIndex {
			f.RunTicks(1, f.Tick)
		}
		roletest.RequireSent[*wire.Supply](f.Fixture, min(attemptIndex, 1))
	}
}

func TestFinisherLeavesAStreamThatAdvances(t *testing.T) {
	f := newTestedFinisher(t, 4)
	f.addCertifiedLink(roletest.Sender)
	f.RunTicks(time.Minute, func() {
		f.delivered[roletest.Sender]++
		f.Tick()
	})
	roletest.RequireEqual(t, "attempt count", len(f.confirmed), 0)
}

// The faulty senders have low indexes, and hide another link as soon as one is delivered.
func TestFinisherServesEverySenderAtABoundedRate(t *testing.T) {
	const memberCount, duration = 61, time.Minute
	f := newTestedFinisher(t, memberCount)
	for sender := range f.GetFaultBound() {
		f.addCertifiedLink(sender + 1)
	}
	f.addCertifiedLink(memberCount - 1)
	f.RunTicks(duration, func() {
		previousCount := len(f.confirmed)
		if f.Tick(); len(f.confirmed) > previousCount {
			f.delivered[f.confirmed[previousCount]]++
		}
	})
	roletest.RequireBetween(t, "attempt count", len(f.confirmed), 1, int(duration/f.Member.RelayTimeout/4))
	for _, sender := range []int{1, memberCount - 1} {
		roletest.RequireBetween(t, "index of a sender's first attempt", slices.Index(f.confirmed, sender), 0, 2*f.GetFaultBound())
	}
}

func TestEachNewLinkGetsAFullWait(t *testing.T) {
	f := newTestedFinisher(t, 4)
	f.Member.SetReachable(roletest.Sender, false)
	f.addCertifiedLink(roletest.Sender)
	f.Tick()
	f.certified[roletest.Sender] = nil
	f.RunTicks(time.Minute, f.Tick)
	f.addCertifiedLink(roletest.Sender)
	f.RunTicks(4*f.Member.RelayTimeout, f.Tick)
	roletest.RequireEqual(t, "attempt count", len(f.confirmed), 0)
}

func TestFinisherStartsItsTimersAgainWhenTheLinksBecomeSlow(t *testing.T) {
	f := newTestedFinisher(t, 4)
	f.addCertifiedLink(roletest.Sender)
	f.RunTicks(1, f.Tick)
	f.Member.SpreadTime, f.Member.RelayTimeout = time.Second, 2*time.Second
	f.RunTicks(4*f.Member.RelayTimeout, f.Tick)
	roletest.RequireEqual(t, "attempt count while the relay has time", len(f.confirmed), 0)
	f.RunTicks(2*time.Minute, f.Tick)
	roletest.RequireBetween(t, "attempt count", len(f.confirmed), 1, 10)
}

// The faulty sender has its oldest lock confirmed whenever it adds one.
func TestFinisherConfirmsAnOverdueLinkOfAStreamThatStaysAWindowBehind(t *testing.T) {
	f := newTestedFinisher(t, 4)
	f.certified[roletest.Sender] = f.CertifyChain(f.BuildOpeningLinks(roletest.Sender, nil, chain.MaxBatchCount)...)
	for len(f.confirmed) == 0 && f.delivered[roletest.Sender] < chain.MaxBatchCount {
		f.RunTicks(150*time.Millisecond, f.Tick)
		f.delivered[roletest.Sender]++
	}
	roletest.RequireEqual(t, "attempt count", len(f.confirmed), 1)
	roletest.RequireEqual(t, "confirmed height", f.confirmedHeight, chain.MaxBatchCount)
}

// A round trip of 40 ms gives a timeout of about 350 ms.
func TestFinisherOfADistantGroupKeepsWithinTheLagUnlessItStalls(t *testing.T) {
	for _, isSteady := range []bool{true, false} {
		f := newTestedFinisher(t, 4)
		f.isSteady, f.Member.RelayTimeout = isSteady, 350*time.Millisecond
		f.addCertifiedLink(roletest.Sender)
		f.RunTicks(ComputeMaxLag(f.Roster)/3, f.Tick)
		roletest.RequireEqual(t, "attempt within a third of the lag", len(f.confirmed) > 0, isSteady)
	}
}

func TestReplacedLockGetsAFullWaitAndNoBackoff(t *testing.T) {
	f := newTestedFinisher(t, 4)
	f.addCertifiedLink(roletest.Sender)
	f.RunTicks(2*time.Minute, f.Tick)
	f.addCertifiedLink(roletest.Sender)
	f.lockedAt, f.confirmed = f.GetTime(), nil
	f.RunTicks(4*f.Member.RelayTimeout, f.Tick)
	roletest.RequireEqual(t, "attempt count while the relay has time", len(f.confirmed), 0)
	f.RunTicks(13*f.Member.RelayTimeout, f.Tick)
	roletest.RequireEqual(t, "attempt count", len(f.confirmed), 1)
}
