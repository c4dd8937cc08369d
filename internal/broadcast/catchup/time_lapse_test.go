package catchup

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestFinisherOfALargeGroupWaitsAfterALapseOfTime(t *testing.T) {
	f := newTestedFinisher(t, 101)
	f.addCertifiedLink(roletest.Sender)
	f.Tick()
	f.AdvanceTime(time.Minute)
	f.InterruptTime()
	f.RunTicks(f.Member.Timing.AnswerWindow, f.Tick)
	roletest.RequireEqual(t, "attempt count", len(f.confirmed), 0)
	f.RunTicks(time.Minute, f.Tick)
	roletest.RequireBetween(t, "later attempt count", len(f.confirmed), 1, 10)
}

func TestFirstRequestsAfterAnOutageGetTimeToReply(t *testing.T) {
	p := newTestedPoll(t, 301)
	p.answerPolls(10*time.Second, 301, 0)
	p.Reset()
	requestCount, _ := p.answerPolls(2*time.Second, 0, 0)
	roletest.RequireBetween(t, "request count", requestCount, p.GetQuorumSize()-1, 300)
	p.answerPolls(15*time.Second, p.GetQuorumSize()-1, 0)
	roletest.RequireEqual(t, "currency", p.isCurrent(), true)
}

func TestOutageDoesNotRepeatTheAnsweredRequestsOfADemand(t *testing.T) {
	const memberCount, answeredCount = 301, 150
	p := newTestedPoll(t, memberCount)
	through := p.GetTime()
	p.DemandCompleteness(through)
	p.answerPolls(time.Second, answeredCount, 0)
	p.Reset()
	p.Tick()
	roletest.RequireEqual(t, "currency", p.isCurrent(), false)
	requests := roletest.TakeSent[*wire.ProgressRequest](p.Fixture)
	roletest.RequireBetween(t, "request count", len(requests), memberCount-1-answeredCount, memberCount-1-answeredCount+20)
	for _, request := range requests {
		p.reply(request, 0)
	}
	p.Tick()
	roletest.RequireBetween(t, "GetCompleteThrough", p.GetCompleteThrough(), through, p.GetTime())
}

func TestBusyHostSpreadsADemandAndYieldsToAnOverdueRound(t *testing.T) {
	const memberCount = 1000
	p := newTestedPoll(t, memberCount)
	p.answerPolls(time.Second, memberCount, 0)
	through := p.GetTime()
	p.DemandCompleteness(through)
	p.Member.Now.IsHostBusy, p.Member.Now.IsRoundOverdue = true, true
	requestCount, _ := p.answerPolls(time.Second, memberCount, 0)
	roletest.RequireEqual(t, "request count while the round is overdue", requestCount, 0)
	p.Member.Now.IsRoundOverdue = false
	requestCount, _ = p.answerPolls(1, memberCount, 0)
	roletest.RequireEqual(t, "request count of one tick", requestCount, memberCount/busyDemandTickCount)
	p.answerPolls(time.Second, memberCount, 0)
	roletest.RequireBetween(t, "GetCompleteThrough", p.GetCompleteThrough(), through, p.GetTime())
}
