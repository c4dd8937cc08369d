package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
)

const busyMemberCount = 101

// newBusyFinisher returns the finisher of a busy host in a steady group, with an undelivered link of each of senderCount peers.
func newBusyFinisher(t *testing.T, senderCount int) *testedFinisher {
	t.Helper()
	f := newTestedFinisher(t, busyMemberCount)
	f.isSteady, f.Member.Now.IsHostBusy = true, true
	for index := range senderCount {
		f.addCertifiedLink(index + 1)
	}
	return f
}

// listAttempts returns the confirmed senders of each attempt in the time in which this member should make expectedCount.
func (f *testedFinisher) listAttempts(expectedCount time.Duration) (attempts [][]int) {
	f.RunTicks(expectedCount*busyMemberCount*f.Member.RelayTimeout, func() {
		if f.Tick(); len(f.confirmed) > 0 {
			attempts, f.confirmed = append(attempts, f.confirmed), nil
		}
	})
	return attempts
}

func TestBusyHostsMakeOneAttemptInEachRelayTimeoutForAnySenderCount(t *testing.T) {
	const expectedCount = 50
	for _, senderCount := range []int{busyMemberCount - 1, 1} {
		attempts := newBusyFinisher(t, senderCount).listAttempts(expectedCount)
		roletest.RequireBetween(t, "attempt count", len(attempts), expectedCount/2, 2*expectedCount)
	}
}

func TestAttemptOfABusyHostConfirmsEveryDueSender(t *testing.T) {
	const senderCount = 33
	attempts := newBusyFinisher(t, senderCount).listAttempts(20)
	slices.Sort(attempts[0])
	roletest.RequireEqual(t, "sender count of the first attempt", len(slices.Compact(attempts[0])), senderCount)
}

func TestFinisherOfABusyHostYieldsToAnOverdueRound(t *testing.T) {
	f := newBusyFinisher(t, 1)
	f.Member.Now.IsRoundOverdue = true
	roletest.RequireEqual(t, "attempt count while the round is overdue", len(f.listAttempts(20)), 0)
	f.Member.Now.IsRoundOverdue = false
	roletest.RequireBetween(t, "later attempt count", len(f.listAttempts(20)), 1, 60)
}
