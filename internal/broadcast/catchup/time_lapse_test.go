package catchup

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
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

func TestFirstSampleAfterAnOutageGetsTimeToReply(t *testing.T) {
	p := newTestedPoll(t, 301)
	p.answerPolls(10*time.Second, 301, 0)
	p.Reset()
	requestCount, _ := p.answerPolls(2*time.Second, 0, 0)
	roletest.RequireBetween(t, "request count", requestCount, sampleMargin, sampleMargin+spareMargin+1)
	p.answerPolls(15*time.Second, p.GetQuorumSize()-1, 0)
	roletest.RequireEqual(t, "currency", p.isCurrent(), true)
}
