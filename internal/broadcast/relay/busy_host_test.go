package relay

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
)

func TestRelayOnABusyHostWaitsForAnOverdueRoundForOneWindow(t *testing.T) {
	r := startRelay(t, 4)
	batches := r.buildBatches(roletest.Sender, 3, 1)
	r.submit(batches[0])
	r.certify(r.takeBlock())
	r.Member.Now.IsHostBusy, r.Member.Now.IsRoundOverdue = true, true
	r.submit(batches[1])
	r.requireNoBlock(r.Member.Timing.AnswerWindow / 2)
	r.AdvanceTime(r.Member.Timing.AnswerWindow / 2)
	r.certify(r.takeBlock())
	r.submit(batches[2])
	r.requireNoBlock(r.Member.Timing.AnswerWindow / 4)
	r.Member.Now.IsRoundOverdue = false
	r.takeBlock()
}
