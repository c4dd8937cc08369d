package catchup

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestProgressOmitsTheLocksAfterTheRequestedTime(t *testing.T) {
	p := newTestedPoll(t, 4)
	p.delivered[roletest.Sender], p.certified[roletest.Sender], p.lockedAt = 1, make([]evidence.Delivery, 2), p.GetTime()
	for lockedBy, expected := range map[evidence.Time]uint64{p.lockedAt - 1: 1, p.lockedAt: 3} {
		p.HandleRequest(roletest.Other, &wire.ProgressRequest{LockedBy: lockedBy})
		reply := roletest.RequireSent[*wire.Progress](p.Fixture, 1)[0].Message
		roletest.RequireElements(t, "heights", reply.Heights, buildHeights(p.Fixture, expected)...)
	}
}

// The reported lock is outranked, and a faulty relay always keeps a newer one pending.
func TestUnreachedRequestIsRepeatedWithItsTimeUntilTheLockIsGone(t *testing.T) {
	p := newTestedPoll(t, 4)
	p.Member.Now.Time.Latest++
	asked := p.Member.Now.Time
	p.Tick()
	for _, request := range roletest.RequireSent[*wire.ProgressRequest](p.Fixture, 3) {
		p.reply(request, 1)
	}
	p.certified[roletest.Sender], p.lockedAt = make([]evidence.Delivery, 1), asked.Latest+1
	p.RunTicks(getRepeatInterval(p.Roster)+p.tickInterval, p.Tick)
	p.requireComplete(false)
	for _, request := range roletest.RequireSent[*wire.ProgressRequest](p.Fixture, 3) {
		roletest.RequireEqual(t, "LockedBy", request.Message.LockedBy, asked.Latest)
		p.reply(request, 0)
	}
	p.Tick()
	roletest.RequireEqual(t, "GetCompleteThrough", p.GetCompleteThrough(), asked.Earliest)
}

func TestMemberThatLagsByMoreThanTheRepeatIntervalStaysCurrent(t *testing.T) {
	const lagCount = 5
	p := newTestedPoll(t, 4)
	step := 2 * getRepeatInterval(p.Roster) / lagCount
	for height := range uint64(100) {
		p.delivered[roletest.Sender] = height
		p.HandleSync([]evidence.Delivery{buildDelivery(roletest.Sender, height, 1)})
		if p.answerPolls(step, 3, height+lagCount); time.Duration(height)*step > ComputeMaxLag(p.Roster) {
			p.requireComplete(true)
		}
	}
}
