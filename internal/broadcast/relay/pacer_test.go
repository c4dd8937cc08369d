package relay

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
)

func TestBusyProcessorsShrinkNoBlock(t *testing.T) {
	for memberCount, expected := range map[int]int64{61: 512 << 10, 1000: 2 << 20} {
		p := pacer{member: roletest.New(t, memberCount).Member}
		p.startTerm()
		elapsed := p.member.Timing.AnswerWindow / 2
		p.member.Load.ProcessorDelay = elapsed / 10
		for range 10 {
			p.recordQuorumTime(elapsed, elapsed, p.byteLimit)
		}
		roletest.RequireEqual(t, "byteLimit", p.byteLimit, expected)
	}
}

func TestNewRelayOfALargeGroupStartsWithSmallBlocks(t *testing.T) {
	r := newSuccessor(t, 101)
	r.Member.Load.BlockBytes = maxBlockBytes
	r.StartTerm(true)
	roletest.RequireEqual(t, "limit", r.pacer.byteLimit, initialBlockBytes)
}
