package catchup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

type testedPoll struct {
	*roletest.Fixture
	*Poll
	*fakeChains
	claims       []Claim
	tickInterval time.Duration
}

func newTestedPoll(t *testing.T, memberCount int) *testedPoll {
	t.Helper()
	p := &testedPoll{Fixture: roletest.New(t, memberCount), fakeChains: newFakeChains(), tickInterval: 20 * time.Millisecond}
	p.Poll = NewPoll(p.Member, p.fakeChains, func(_ int, claim Claim) { p.claims = append(p.claims, claim) })
	return p
}

func (p *testedPoll) isCurrent() bool { return p.Member.Now.Counter < p.GetCurrentUntil() }

func (p *testedPoll) reply(request roletest.Sent[*wire.ProgressRequest], height uint64) {
	p.HandleReply(request.To, &wire.Progress{Nonce: request.Message.Nonce, Heights: buildHeights(p.Fixture, height)})
}

// answerPolls runs for duration, while the members 1 to peerCount answer with height.
func (p *testedPoll) answerPolls(duration time.Duration, peerCount int, height uint64) (requestCount int, currentTime time.Duration) {
	for end := p.Member.Now.Counter + duration; p.Member.Now.Counter < end; {
		if p.AdvanceTime(p.tickInterval); p.isCurrent() {
			currentTime += p.tickInterval
		}
		p.Tick()
		for _, request := range roletest.TakeSent[*wire.ProgressRequest](p.Fixture) {
			if requestCount++; request.To <= peerCount {
				p.reply(request, height)
			}
		}
	}
	return requestCount, currentTime
}

func (p *testedPoll) requireComplete(expected bool) {
	p.T.Helper()
	roletest.RequireElements(p.T, "currency and completeness", []bool{p.isCurrent(), p.GetCompleteThrough() > 0}, expected, expected)
}

// The silent peers are n-q+1, and so could be the only honest holders of a delivered link.
func TestOnlyAFullQuorumConfirmsANode(t *testing.T) {
	for _, memberCount := range []int{4, 61, 101, 301, 1000} {
		p := newTestedPoll(t, memberCount)
		_, currentTime := p.answerPolls(time.Minute, p.GetQuorumSize()-2, 0)
		roletest.RequireEqual(t, fmt.Sprintf("current time with %d members", memberCount), currentTime, 0)
		p.requireComplete(false)
	}
}

func TestPollRateStaysBoundedWhenPeersFallSilent(t *testing.T) {
	for memberCount, maxRate := range map[int]int{4: 3, 61: 60, 101: 62, 301: 75, 1000: 250} {
		p := newTestedPoll(t, memberCount)
		p.tickInterval = p.Member.Timing.TickInterval
		p.answerPolls(10*time.Second, memberCount, 0)
		for _, peerCount := range []int{memberCount - 1, p.GetQuorumSize() - 1} {
			startedAt := p.Member.Now.Counter
			requestCount, currentTime := p.answerPolls(time.Minute, peerCount, 0)
			name := fmt.Sprintf(" while %d of %d members answer", peerCount, memberCount)
			t.Logf("%d requests per second%s", requestCount/60, name)
			roletest.RequireBetween(t, "requests per second"+name, requestCount/60, 0, maxRate)
			roletest.RequireEqual(t, "current time"+name, currentTime, p.Member.Now.Counter-startedAt)
		}
	}
}

func TestSlowDeliveriesDoNotRaiseThePollRate(t *testing.T) {
	const memberCount = 1000
	p := newTestedPoll(t, memberCount)
	healthyCount, _ := p.answerPolls(time.Minute, memberCount, 0)
	p.certified[roletest.Sender] = make([]evidence.Delivery, 1)
	requestCount, _ := p.answerPolls(time.Minute, memberCount, 1)
	roletest.RequireBetween(t, "request count", requestCount, 1, healthyCount)
	roletest.RequireEqual(t, "currency without the delivery", p.isCurrent(), false)
}

func TestReplyCountsOnlyOnceItsLinksAreDeliveredOnDisk(t *testing.T) {
	for name, peerHeight := range map[string]uint64{"certified by the peers": 1, "certified by this member": 0} {
		t.Run(name, func(t *testing.T) {
			p := newTestedPoll(t, 4)
			link := p.CertifyChain(p.BuildOpeningLink(roletest.Sender, 1, nil))
			p.certified[roletest.Sender] = link[peerHeight:]
			p.answerPolls(time.Second, 3, peerHeight)
			roletest.RequireElements(t, "claimed heights", p.claims[0].Heights, buildHeights(p.Fixture, 1)...)
			p.delivered[roletest.Sender], p.certified[roletest.Sender] = 1, nil
			p.Tick()
			p.requireComplete(false)
			p.HandleSync(link)
			p.Tick()
			p.requireComplete(true)
		})
	}
}

func TestCompletenessAndCurrencyDateFromTheRequest(t *testing.T) {
	p := newTestedPoll(t, 4)
	p.Member.Now.Time.Latest += evidence.Time(time.Second)
	askedAt := p.Member.Now
	p.Tick()
	requests := roletest.RequireSent[*wire.ProgressRequest](p.Fixture, 3)
	p.AdvanceTime(time.Second)
	p.reply(requests[0], 0)
	p.reply(requests[1], 0)
	p.Tick()
	roletest.RequireEqual(t, "GetCompleteThrough", p.GetCompleteThrough(), askedAt.Time.Earliest)
	roletest.RequireEqual(t, "GetCurrentUntil", p.GetCurrentUntil(), askedAt.Counter+ComputeMaxLag(p.Roster))

	// Old replies count for no later request.
	p.RunTicks(time.Minute, func() {
		for _, request := range requests {
			p.reply(request, 0)
		}
		p.Tick()
	})
	p.Reset()
	p.Tick()
	roletest.RequireEqual(t, "GetCompleteThrough", p.GetCompleteThrough(), askedAt.Time.Earliest)
}

func TestUnreachedReplyDoesNotCountForTheNextRequest(t *testing.T) {
	p := newTestedPoll(t, 4)
	p.answerPolls(time.Second, 3, 1)
	p.answerPolls(time.Minute, 0, 0)
	p.HandleSync(p.CertifyChain(p.BuildOpeningLink(roletest.Sender, 1, nil)))
	p.Tick()
	p.requireComplete(false)
}

func TestOutageDiscardsEarlierReplies(t *testing.T) {
	p := newTestedPoll(t, 4)
	p.answerPolls(time.Second, 3, 0)
	p.Reset()
	_, currentTime := p.answerPolls(time.Second, 0, 0)
	roletest.RequireEqual(t, "current time", currentTime, 0)
}

func TestReconnectedPeerIsAskedAtOnce(t *testing.T) {
	p := newTestedPoll(t, 4)
	p.answerPolls(100*time.Millisecond, 0, 0)
	p.HandleDisconnection(roletest.Other)
	p.Member.SetReachable(roletest.Other, false)
	p.Tick()
	roletest.RequireSent[*wire.ProgressRequest](p.Fixture, 0)
	p.Member.SetReachable(roletest.Other, true)
	p.Tick()
	roletest.RequireSent[*wire.ProgressRequest](p.Fixture, 1)
}

func TestPollReportsCertifiedHeights(t *testing.T) {
	p := newTestedPoll(t, 4)
	p.delivered[roletest.Sender], p.certified[roletest.Sender] = 1, make([]evidence.Delivery, 2)
	p.HandleRequest(roletest.Other, &wire.ProgressRequest{Nonce: 7})
	reply := roletest.RequireSent[*wire.Progress](p.Fixture, 1)[0].Message
	roletest.RequireEqual(t, "nonce", reply.Nonce, 7)
	roletest.RequireElements(t, "heights", reply.Heights, buildHeights(p.Fixture, 3)...)
}

func TestDemandIsMetInOneRoundTripByAFullQuorum(t *testing.T) {
	for _, memberCount := range []int{61, 301} {
		p := newTestedPoll(t, memberCount)
		p.answerPolls(10*time.Second, memberCount, 0)
		through := p.GetTime() + 1
		p.DemandCompleteness(through)
		p.DemandCompleteness(1)
		p.answerPolls(40*time.Millisecond, memberCount, 0)
		roletest.RequireBetween(t, "GetCompleteThrough", p.GetCompleteThrough(), through, p.GetTime())
	}
}

func TestDemandsCauseABoundedRateOfRequests(t *testing.T) {
	const memberCount = 61
	p := newTestedPoll(t, memberCount)
	p.DemandCompleteness(p.GetTime().Add(time.Second))
	requestCount, _ := p.answerPolls(100*time.Millisecond, 0, 0)
	roletest.RequireBetween(t, "request count before the demanded time", requestCount, 0, memberCount/2)
	p.answerPolls(5*time.Second, memberCount, 0)
	p.DemandCompleteness(p.GetTime())
	requestCount, _ = p.answerPolls(500*time.Millisecond, p.GetFaultBound(), 0)
	roletest.RequireBetween(t, "request count for one unmet demand", requestCount, p.GetQuorumSize(), memberCount)
	p.answerPolls(5*time.Second, memberCount, 0)
	requestCount = 0
	for range 500 {
		p.DemandCompleteness(p.GetTime())
		count, _ := p.answerPolls(1, memberCount, 0)
		requestCount += count
	}
	roletest.RequireBetween(t, "requests per second under constant demand", requestCount/10, memberCount, 5*memberCount)
}

func TestDemandRepeatsALostRequestAndSkipsUnreachablePeers(t *testing.T) {
	const memberCount = 301
	p := newTestedPoll(t, memberCount)
	p.Member.SetReachable(roletest.Other, false)
	p.DemandCompleteness(p.GetTime())
	for range 2 {
		p.Tick()
		roletest.RequireSent[*wire.ProgressRequest](p.Fixture, memberCount-2)
		p.AdvanceTime(ComputeMaxLag(p.Roster))
	}
}

// announceHeights gives the poll an announcement of every peer, which claims certifiedCount undelivered links.
func (p *testedPoll) announceHeights(sentAt evidence.Time, certifiedCount uint64) {
	for peer := 1; peer < p.GetMemberCount(); peer++ {
		p.HandleAnnouncement(peer, &wire.Heads{
			Heights: buildHeights(p.Fixture, 0), SentAt: sentAt, CertifiedCounts: buildHeights(p.Fixture, certifiedCount),
		})
	}
	p.Tick()
}

func TestAnnouncementsReplaceRequestsUntilTheyStop(t *testing.T) {
	p := newTestedPoll(t, 61)
	p.answerPolls(500*time.Millisecond, 60, 0)
	for range 20 {
		p.announceHeights(p.GetTime(), 0)
		requestCount, _ := p.answerPolls(announcementPeriod, 0, 0)
		roletest.RequireEqual(t, "request count", requestCount, 0)
		p.requireComplete(true)
	}
	_, currentTime := p.answerPolls(time.Minute, 60, 0)
	roletest.RequireEqual(t, "current time without announcements", currentTime, time.Minute)
}

func TestAnnouncementDatesFromItsTimeOnTheSlowestClock(t *testing.T) {
	const delay, width = 100 * time.Millisecond, 50 * time.Millisecond
	for _, offset := range []time.Duration{-delay, time.Hour} {
		p := newTestedPoll(t, 4)
		p.answerPolls(time.Second, 0, 0)
		p.Member.Now.Time.Latest = p.Member.Now.Time.Earliest.Add(width)
		now := p.Member.Now
		p.announceHeights(now.Time.Earliest.Add(offset), 0)
		roletest.RequireEqual(t, "GetCompleteThrough", p.GetCompleteThrough(), now.Time.Earliest.Add(min(offset, 0)))
		roletest.RequireEqual(t, "GetCurrentUntil", p.GetCurrentUntil(), now.Counter+ComputeMaxLag(p.Roster)+min(offset-width, 0))
	}
}

func TestAnnouncementDoesNotConfirmANode(t *testing.T) {
	for name, announce := range map[string]func(p *testedPoll){
		"without a time":          func(p *testedPoll) { p.announceHeights(0, 0) },
		"that lacks a link of it": func(p *testedPoll) { p.announceHeights(p.GetTime(), 1) },
		"whose outage ended later": func(p *testedPoll) {
			sentAt := p.GetTime()
			p.Reset()
			p.announceHeights(sentAt, 0)
			p.Reset()
			p.answerPolls(20*time.Millisecond, 0, 0)
			p.announceHeights(sentAt, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newTestedPoll(t, 4)
			p.answerPolls(time.Second, 0, 0)
			announce(p)
			p.requireComplete(false)
		})
	}
}

// The faulty peers come first in the order, and make a new request due before each tick.
func TestReconnectingPeersCannotTakeAllRequests(t *testing.T) {
	for _, isDemanded := range []bool{false, true} {
		p := newTestedPoll(t, 61)
		faultyPeers := slices.DeleteFunc(slices.Clone(p.order), func(peer int) bool { return peer == roletest.Self })[:p.GetFaultBound()]
		runPolls := func(duration time.Duration) {
			p.RunTicks(duration, func() {
				for _, peer := range faultyPeers {
					p.HandleDisconnection(peer)
				}
				if p.Tick(); isDemanded {
					p.DemandCompleteness(p.GetTime())
				}
				for _, request := range roletest.TakeSent[*wire.ProgressRequest](p.Fixture) {
					if !slices.Contains(faultyPeers, request.To) {
						p.reply(request, 0)
					}
				}
			})
		}
		runPolls(10 * time.Second)
		roletest.RequireEqual(t, "currency", p.isCurrent(), true)
		if isDemanded {
			roletest.RequireBetween(t, "age of the completeness", time.Duration(p.GetTime()-p.GetCompleteThrough()), 0, time.Second/2)
		}
	}
}
