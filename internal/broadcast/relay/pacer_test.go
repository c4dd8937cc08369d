package relay

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
)

func TestBusyProcessorsShrinkNoBlock(t *testing.T) {
	for _, memberCount := range []int{61, 1000} {
		p := pacer{member: roletest.New(t, memberCount).Member}
		p.startTerm()
		elapsed := p.member.Timing.AnswerWindow / 2
		p.member.Load.ProcessorDelay = elapsed / 4
		for range 10 {
			p.recordQuorumTime(elapsed, elapsed, p.byteLimit)
		}
		roletest.RequireEqual(t, "byteLimit", p.byteLimit, maxBlockBytes)
	}
}
