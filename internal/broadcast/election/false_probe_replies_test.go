package election

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The links are fast. A faulty peer replies just before the probe would be repeated, and claims the longest gap.
func TestFalseProbeRepliesDoNotProlongSlowLinks(t *testing.T) {
	const episodeCount, maxEpisodeLength = 2000, time.Minute
	e := startElectionOfSize(t, 61)
	firstFaultyPeer, slowTime, longest := e.GetMemberCount()-e.GetFaultBound(), time.Duration(0), time.Duration(0)
	for range episodeCount {
		startedAt := e.Member.Now.Counter
		e.prober.slowCount, e.prober.lastPeer = confirmationCount, e.Member.Self
		for e.Member.SpreadTime = e.Limits.BlockLifetime; e.Member.SpreadTime > 0; e.AdvanceTime(e.Member.Timing.TickInterval) {
			if e.Member.Now.Counter-startedAt > maxEpisodeLength {
				t.Fatalf("the links count as slow after %s, expected fast", maxEpisodeLength)
			}
			e.prober.requireResult()
			if probes := roletest.TakeSent[*wire.Probe](e.Fixture); len(probes) > 0 {
				reply := &wire.ProbeReply{Nonce: probes[1].Message.Nonce}
				if probes[0].To >= firstFaultyPeer {
					reply.Gap = time.Hour
					e.AdvanceTime(e.Member.Timing.MinTimeout)
				}
				e.prober.handleReply(probes[0].To, reply)
			}
		}
		slowTime, longest = slowTime+e.Member.Now.Counter-startedAt, max(longest, e.Member.Now.Counter-startedAt)
	}
	var violation error
	if limit := 2 * e.Limits.BlockLifetime; longest > limit {
		violation = fmt.Errorf("the links count as slow for %s on average and for up to %s, expected at most %s",
			slowTime/episodeCount, longest, limit)
	}
	knownbug.ExpectFailure(t, "F180", violation)
}

// The faulty peers win every race while they report fast links, and report slow ones whenever no honest peer is asked.
func TestFaultyPeersDeceiveAMemberOnFastLinksOnlyUntilItKnowsAnHonestOne(t *testing.T) {
	const probeCount, maxSlowCount = 1000, 30
	e := startElectionOfSize(t, 61)
	isFaulty := func(peer int) bool { return peer >= e.GetMemberCount()-e.GetFaultBound() }
	slowCount := 0
	for range probeCount {
		e.AdvanceTime(e.Limits.BlockLifetime)
		e.prober.requireResult()
		var peers []int
		probes := roletest.TakeSent[*wire.Probe](e.Fixture)
		for _, probe := range probes {
			peers = append(peers, probe.To)
		}
		reply, first := &wire.ProbeReply{Nonce: probes[1].Message.Nonce}, max(0, slices.IndexFunc(peers, isFaulty))
		if !slices.ContainsFunc(peers, func(peer int) bool { return !isFaulty(peer) }) {
			reply.Gap, slowCount = time.Hour, slowCount+1
			e.AdvanceTime(2 * e.Member.Timing.MinTimeout)
		}
		e.prober.handleReply(peers[first], reply)
	}
	roletest.RequireBetween(t, "count of slow results", slowCount, 0, maxSlowCount)
}

// replyToProbe waits for the next probe, and answers it after delay with gap.
func (e *testedElection) replyToProbe(delay, gap time.Duration) {
	for e.prober.requireResult() {
		e.AdvanceTime(e.Member.Timing.TickInterval)
	}
	padded := roletest.TakeSent[*wire.Probe](e.Fixture)[1]
	e.AdvanceTime(delay)
	e.prober.handleReply(padded.To, &wire.ProbeReply{Nonce: padded.Message.Nonce, Gap: gap})
}

func TestOnlyAPromptReplyRefutesUnconfirmedSlowResults(t *testing.T) {
	const delay = 90 * time.Millisecond
	for slowCount := 1; slowCount <= confirmationCount; slowCount++ {
		for _, replyDelay := range []time.Duration{0, delay} {
			e := startElectionOfSize(t, 61)
			for range slowCount {
				e.replyToProbe(delay, delay)
			}
			slowAt := e.Member.Now.Counter
			e.replyToProbe(replyDelay, 0)
			isRefuted := e.Member.SpreadTime == 0 && e.Member.Now.Counter-slowAt <= e.Member.Timing.MinTimeout
			name := fmt.Sprintf("refutation of %d results by a reply after %s", slowCount, replyDelay)
			roletest.RequireEqual(t, name, isRefuted, replyDelay == 0 && slowCount < confirmationCount)
		}
	}
}

func TestReplyToTheShortProbeIsNoResult(t *testing.T) {
	e := startElection(t)
	e.prober.requireResult()
	short := roletest.TakeSent[*wire.Probe](e.Fixture)[0]
	e.prober.handleReply(short.To, &wire.ProbeReply{Nonce: short.Message.Nonce})
	roletest.RequireEqual(t, "result", e.prober.hasResult(), false)
}
