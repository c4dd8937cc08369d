package rejoin

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

type testedReporter struct {
	*roletest.Fixture
	*Reporter
	isWaiting      bool
	summarizeCount int
	links          []*evidence.Link
	tips           []wire.Tip
}

func newTestedReporter(t *testing.T, memberCount int) *testedReporter {
	t.Helper()
	r := &testedReporter{Fixture: roletest.New(t, memberCount)}
	r.links = r.BuildOpeningLinks(roletest.Sender, nil, 2)
	r.Reporter = NewReporter(r.Member, ReporterPorts{
		HasWaited:    func() bool { return !r.isWaiting },
		GetStartedBy: func() evidence.Time { return 0 },
		Summarize: func(int) wire.Summary {
			r.summarizeCount++
			return wire.Summary{Height: 7, Tips: r.tips}
		},
		GetLocks: func(int) []evidence.Delivery { return r.CertifyChain(r.links...) },
	})
	return r
}

func TestLastQueryIsAnsweredOnceAfterTheWait(t *testing.T) {
	r := newTestedReporter(t, 4)
	r.isWaiting = true
	r.HandleQuery(roletest.Other, &wire.Query{Nonce: evidence.Digest{1}})
	r.HandleQuery(roletest.Other, &wire.Query{Nonce: evidence.Digest{2}})
	r.Tick()
	roletest.RequireSent[*wire.Answer](r.Fixture, 0)
	r.isWaiting = false
	r.RunTicks(time.Second, r.Tick)
	answer := roletest.RequireSent[*wire.Answer](r.Fixture, 1)[0].Message
	roletest.RequireEqual(t, "nonce", answer.Nonce, evidence.Digest{2})
	roletest.RequireEqual(t, "process id", answer.ProcessID, r.Member.ProcessID)
	roletest.RequireElements(t, "heights", answer.Heights, 7, 7, 7, 7)
	roletest.RequireEqual(t, "count of read streams", r.summarizeCount, 4)
}

func TestAnswerOmitsOnlyAReportThatEqualsTheAskers(t *testing.T) {
	r := newTestedReporter(t, 4)
	r.tips = []wire.Tip{{Height: 8, Round: 2}}
	for round, expectedCount := range map[evidence.Time]int{1: 4, 2: 0} {
		own := wire.BuildReport(4, func(int) wire.Summary { return wire.Summary{Height: 7, Tips: []wire.Tip{{Height: 8, Round: round}}} })
		r.HandleQuery(roletest.Other, &wire.Query{ReportDigest: own.ComputeDigest()})
		data := wire.Append(nil, roletest.RequireSent[*wire.Answer](r.Fixture, 1)[0].Message)
		decoded, err := wire.Decode(r.Roster, roletest.Self, data)
		answer, isAnswer := decoded.(*wire.Answer)
		if !isAnswer {
			t.Fatal(err)
		}
		roletest.RequireEqual(t, "height count", len(answer.Heights), expectedCount)
		roletest.RequireEqual(t, "summary count", len(answer.Locked), expectedCount)
	}
}

func TestManyQueriesShareOneReport(t *testing.T) {
	const memberCount = 61
	r := newTestedReporter(t, memberCount)
	for _, peer := range listPeers(memberCount - 1) {
		r.HandleQuery(peer, &wire.Query{})
	}
	r.Tick()
	roletest.RequireSent[*wire.Answer](r.Fixture, memberCount-1)
	roletest.RequireBetween(t, "report count", r.summarizeCount/memberCount, 1, 10)
	r.HandleQuery(roletest.Other, &wire.Query{})
	roletest.RequireSent[*wire.Answer](r.Fixture, 1)
}

func TestLockReplyHasTheChainOnlyIfItsSummaryHasTips(t *testing.T) {
	r := newTestedReporter(t, 4)
	request := &wire.LockRequest{Nonce: evidence.Digest{1}, Sender: roletest.Sender}
	r.HandleLockRequest(roletest.Other, request)
	r.tips = unknownLock.Tips
	r.HandleLockRequest(roletest.Other, request)
	replies := roletest.RequireSent[*wire.LockReply](r.Fixture, 2)
	roletest.RequireLinks(t, "links without tips", replies[0].Message.Chain)
	roletest.RequireLinks(t, "links", replies[1].Message.Chain, r.links...)
	roletest.RequireEqual(t, "nonce", replies[1].Message.Nonce, request.Nonce)
	roletest.RequireEqual(t, "process id", replies[1].Message.ProcessID, r.Member.ProcessID)
}
