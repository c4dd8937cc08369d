package relay

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
)

func TestSlowVotesLeaveALargeGroupRoomForAnEntryOfEachSender(t *testing.T) {
	for memberCount, expected := range map[int]int64{61: minBlockBytes, 1000: 1000 * entrySize} {
		p := pacer{member: roletest.New(t, memberCount).Member}
		p.startTerm()
		for range 10 {
			p.recordQuorumTime(p.member.Timing.AnswerWindow/2, p.byteLimit)
		}
		roletest.RequireEqual(t, "byteLimit", p.byteLimit, expected)
	}
}
