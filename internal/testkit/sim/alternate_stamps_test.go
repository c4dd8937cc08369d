//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The submissions of the faulty members are lost, and those of the busiest sender until it relays for itself. It then shares
// the rate of such blocks with them, and would wait 2f+2 cycles for each.
func TestSenderThatRelaysBesideFaultyMembersReturnsToAnHonestRelay(t *testing.T) {
	t.Parallel()
	const fallbackTimeout, maxWait = 2 * time.Second, 150 * time.Millisecond
	f, recorder := startFailoverTrial(t)
	sender, isSenderCutOff := f.senders[0], false
	f.dropsMessage = func(from *host, _ int, message wire.Message) bool {
		isSubmit := message.GetKind() == wire.KindSubmit
		if f.isFaulty(from.member) {
			return isSubmit || message.GetKind() == wire.KindComplaint
		}
		return from == sender && isSubmit && isSenderCutOff
	}
	f.keepBatchesPending(f.hosts[len(f.hosts)-f.roster.GetFaultBound():], make([]byte, bodySize), 1)
	f.runFor(time.Second)
	isSenderCutOff = true
	f.runFor(100 * time.Millisecond)
	height, initial := sender.disk.heads[sender.member].Height, sender.getCounters()
	if !f.runUntil(fallbackTimeout, func() bool { return sender.disk.heads[sender.member].Height > height }) {
		t.Fatalf("%s does not relay for itself within %s", sender, fallbackTimeout)
	}
	isSenderCutOff = false
	f.runFor(1500 * time.Millisecond)
	recorder.measureFor(500 * time.Millisecond)
	wait, changeCount := recorder.getPercentile(100), sender.getCounters().TermChanges-initial.TermChanges
	if t.Logf("the longest wait is %s", wait); wait > maxWait || changeCount > 0 {
		t.Errorf("a bulletin waits %s, with %d changes of relay, expected at most %s with none", wait, changeCount, maxWait)
	}
}

// The relay is faulty for one term. Each voter that has one of its hidden certificates then pushes it to the honest successor.
func TestHiddenStampsOfAllSendersAtMostDoubleTheLatency(t *testing.T) {
	for name, sendsEmptyCertificates := range map[string]bool{"alternate-stamps": false, "empty-certificates": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, recorder := startFailoverTrial(t)
			recorder.measureFor(200 * time.Millisecond)
			usual, relay, pushedCount := recorder.getPercentile(99), f.getRelayHost(), 0
			startStampAttack(f, append([]*host{relay}, f.hosts[len(f.hosts)-f.roster.GetFaultBound()+1:]...), sendsEmptyCertificates)
			f.observeTraffic = func(from *host, message wire.Message) {
				if supply, isSupply := message.(*wire.Supply); isSupply && supply.Purpose == wire.PurposePush && from.isHonest() {
					pushedCount += len(supply.Locks)
				}
			}
			if recorder.measureFor(time.Second); pushedCount == 0 || f.getRelayHost() == relay {
				t.Fatalf("%d locks are pushed, and the relay is %s: expected some, and another relay", pushedCount, f.getRelayHost())
			}
			var violation error
			if recorder.getPercentile(99) > 2*usual {
				violation = fmt.Errorf("%s; %d pushed locks; expected a p99 of at most %s", recorder, pushedCount, 2*usual)
			}
			knownbug.ExpectFailure(t, "K200", violation)
		})
	}
}
