package catchup

import (
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// searchDuringReplacedLocks demands completeness 40 times a second, while a sender replaces its lock every 12 ms. The last
// liarCount of 31 members reply with heights of 0 after 17 ms. It returns an error once the member is not current or complete.
func searchDuringReplacedLocks(t *testing.T, liarCount int) error {
	t.Helper()
	const memberCount, step = 31, time.Millisecond
	p := newTestedPoll(t, memberCount)
	p.answerPolls(time.Second, memberCount, 0)
	p.certified[roletest.Sender] = make([]evidence.Delivery, 1)
	inFlight := map[time.Duration][]roletest.Sent[*wire.ProgressRequest]{}
	for elapsed := time.Duration(0); elapsed < 30*time.Second; elapsed += step {
		if p.AdvanceTime(step); elapsed%(12*step) == 0 {
			p.lockedAt = p.GetTime()
		}
		if elapsed%(25*step) == 0 {
			p.DemandCompleteness(p.GetTime())
		}
		for _, request := range inFlight[elapsed] {
			if request.To < memberCount-liarCount && request.Message.LockedBy >= p.lockedAt {
				p.reply(request, 1)
			} else {
				p.reply(request, 0)
			}
		}
		if elapsed%p.Member.Timing.TickInterval == 0 {
			p.Tick()
		}
		for _, request := range roletest.TakeSent[*wire.ProgressRequest](p.Fixture) {
			delay := step
			if request.To >= memberCount-liarCount {
				delay = 17 * step
			}
			inFlight[elapsed+delay] = append(inFlight[elapsed+delay], request)
		}
		if lag := time.Duration(p.GetTime() - p.GetCompleteThrough()); !p.isCurrent() || lag > 2*ComputeMaxLag(p.Roster) {
			return fmt.Errorf("after %s, isCurrent is %t and the lag is %s, expected a current member", elapsed, p.isCurrent(), lag)
		}
	}
	return nil
}

func TestFalseRepliesDoNotStarveTheRepetitionsOfAPoll(t *testing.T) {
	if err := searchDuringReplacedLocks(t, 0); err != nil {
		t.Fatalf("without false replies: %v", err)
	}
	if err := searchDuringReplacedLocks(t, 10); err != nil {
		t.Error(err)
	}
}
