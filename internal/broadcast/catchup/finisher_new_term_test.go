package catchup

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
)

func TestFinisherOfANewTermKeepsWithinTheLagUnlessMoreThanFSendersWait(t *testing.T) {
	for senderCount := 2; senderCount <= 3; senderCount++ {
		f := newTestedFinisher(t, 7)
		f.isGroupSteady = func(minTermLength time.Duration) bool { return minTermLength == 0 }
		f.Member.RelayTimeout = 350 * time.Millisecond
		for sender := range senderCount {
			f.addCertifiedLink(1 + sender)
		}
		f.RunTicks(ComputeMaxLag(f.Roster)/3, f.Tick)
		roletest.RequireEqual(t, "attempt within a third of the lag", len(f.confirmed) > 0, senderCount <= f.GetFaultBound())
	}
}
