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
	isWaiting, isOffloaded bool
	summarizeCount         int
	links                  []*evidence.Link
	tips                   []wire.Tip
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
		ReadChain: func(int, evidence.Digest) ([]*evidence.Link, bool) { return r.links, !r.isOffloaded },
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

func TestLocksAreReportedToARejoinAndToTheirSender(t *testing.T) {
	r := newTestedReporter(t, 4)
	r.HandleLockRequest(roletest.Other, &wire.LockRequest{Sender: roletest.Sender})
	roletest.RequireSent[*wire.LockReply](r.Fixture, 0)
	r.HandleLockRequest(roletest.Sender, &wire.LockRequest{Sender: roletest.Sender})
	r.HandleLockRequest(roletest.Other, &wire.LockRequest{Nonce: evidence.Digest{1}, Sender: roletest.Sender})
	for _, reply := range roletest.RequireSent[*wire.LockReply](r.Fixture, 2) {
		roletest.RequireLinks(t, "links", reply.Message.Chain, r.links...)
		roletest.RequireEqual(t, "process id", reply.Message.ProcessID, r.Member.ProcessID)
	}
}

func TestSenderGetsNoChainThatItHolds(t *testing.T) {
	held, other := wire.Tip{Digest: evidence.Digest{1}}, wire.Tip{Digest: evidence.Digest{2}}
	for name, test := range map[string]struct {
		nonce     evidence.Digest
		tips      []wire.Tip
		linkCount int
	}{
		"its own tip": {tips: []wire.Tip{held}},
		"another tip": {tips: []wire.Tip{other}, linkCount: 2},
		"both tips":   {tips: []wire.Tip{held, other}, linkCount: 2},
		"a rejoin":    {nonce: evidence.Digest{1}, tips: []wire.Tip{held}, linkCount: 2},
	} {
		r := newTestedReporter(t, 4)
		r.tips = test.tips
		r.HandleLockRequest(roletest.Sender, &wire.LockRequest{Nonce: test.nonce, Sender: roletest.Sender, Tip: held.Digest})
		reply := roletest.RequireSent[*wire.LockReply](r.Fixture, 1)[0].Message
		roletest.RequireEqual(t, name+": link count", len(reply.Chain), test.linkCount)
	}
}

func TestLockRequestsWaitForTheirLoadInABoundedQueue(t *testing.T) {
	r := newTestedReporter(t, 4)
	r.isOffloaded = true
	for index := range byte(100) {
		r.HandleLockRequest(roletest.Other, &wire.LockRequest{Nonce: evidence.Digest{1, index}, Sender: roletest.Sender})
		r.HandleLockRequest(roletest.Relay, &wire.LockRequest{Nonce: evidence.Digest{1}, Sender: roletest.Other})
	}
	r.isOffloaded = false
	for _, step := range [][2]int{{roletest.Sender, maxLockRequestsPerPeer}, {roletest.Sender, 0}, {roletest.Other, 1}} {
		r.ReplayRequests(step[0])
		roletest.RequireSent[*wire.LockReply](r.Fixture, step[1])
	}
}
