package relay

import (
	"fmt"
	"testing"
	"time"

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

func TestShortTermWithLargeBlocksReducesTheLimitOfSmallBatches(t *testing.T) {
	for _, test := range []struct {
		termLength, syncTime, age time.Duration
		blockBytes, expected      int64
	}{
		{termLength: time.Second, blockBytes: maxBlockBytes, expected: reducedBytes},
		{termLength: time.Second, blockBytes: maxBlockBytes, age: reductionTime, expected: maxBlockBytes},
		{termLength: time.Second, blockBytes: maxBlockBytes, syncTime: 100 * time.Millisecond, expected: maxBlockBytes},
		{termLength: time.Second, blockBytes: initialBlockBytes, expected: maxBlockBytes},
		{termLength: time.Minute, blockBytes: maxBlockBytes, expected: maxBlockBytes},
	} {
		p := pacer{member: roletest.New(t, 61).Member}
		p.recordChange()
		p.member.Now.Counter += test.termLength
		p.member.Load.BlockBytes, p.member.Load.SyncTime = test.blockBytes, test.syncTime
		p.recordChange()
		p.member.Now.Counter += test.age
		p.startTerm()
		for range 10 {
			p.recordQuorumTime(time.Millisecond, time.Millisecond, p.byteLimit)
		}
		roletest.RequireEqual(t, fmt.Sprintf("limit for %+v", test), p.getSmallLimit(), test.expected)
		roletest.RequireEqual(t, "byteLimit", p.byteLimit, maxBlockBytes)
	}
}
