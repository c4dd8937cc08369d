package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// timedGroup is three honest engines, each with its own counter and trusted time. The test plays the fourth member.
type timedGroup struct {
	*testroster.Group
	engines [3]*broadcast.Engine
	elapsed time.Duration
	// readNow returns the input time of member after elapsed of true time.
	readNow func(member int, elapsed time.Duration) broadcast.Now
	// votes are those that timedRelay has got. isHeld reports whether a message must stay in queue.
	votes  []evidence.Vote
	queue  []routedMessage
	isHeld func(message routedMessage) bool
}

type routedMessage struct {
	from int
	broadcast.Outgoing
}

const timedRelay = 3

func buildExactNow(counter time.Duration, now evidence.Time) broadcast.Now {
	return broadcast.Now{Counter: counter, Time: evidence.Interval{Earliest: now, Latest: now}, HasTime: true}
}

func startTimedGroup(readNow func(member int, elapsed time.Duration) broadcast.Now) *timedGroup {
	g := &timedGroup{Group: testroster.NewGroup(4), readNow: readNow, isHeld: func(routedMessage) bool { return false }}
	for member := range g.engines {
		g.startEmptyEngine(member)
	}
	return g
}

func (g *timedGroup) startEmptyEngine(member int) {
	config := broadcast.Config{
		Roster: g.Roster, Self: member, Signer: placeholderSigner{}, Lottery: placeholderLottery{self: member, memberCount: 4},
		Seed: [32]byte{byte(member), byte(g.elapsed / time.Second)},
	}
	now := g.readNow(member, g.elapsed)
	g.engines[member] = broadcast.NewEngine(config, make([]evidence.Head, 4), newDisk(g.Roster).collectLocks(), now)
	for peer := range g.engines {
		g.engines[member].SetReachable(now, peer, true)
	}
}

// runUntil passes only the messages of the rejoin, and reports whether condition held before the true time end.
func (g *timedGroup) runUntil(end time.Duration, condition func() bool) bool {
	for ; g.elapsed < end && !condition(); g.elapsed += 10 * time.Millisecond {
		pending := g.queue
		g.queue = nil
		for _, message := range pending {
			if g.isHeld(message) {
				g.queue = append(g.queue, message)
			} else {
				g.engines[message.To].Step(g.readNow(message.To, g.elapsed), message.from, message.Message)
			}
		}
		for member, engine := range g.engines {
			engine.Tick(g.readNow(member, g.elapsed))
			g.flushOutput(member)
		}
	}
	return condition()
}

func (g *timedGroup) flushOutput(member int) {
	engine, now := g.engines[member], g.readNow(member, g.elapsed)
	for engine.HasWrite() {
		engine.TakeWrite(now, false)
		engine.ConfirmSync(now)
	}
	for _, outgoing := range engine.TakeOutput().Messages {
		if kind := outgoing.Message.GetKind(); kind == wire.KindQuery || kind == wire.KindAnswer {
			g.queue = append(g.queue, routedMessage{from: member, Outgoing: outgoing})
		} else if kind == wire.KindVote && outgoing.To == timedRelay {
			g.votes = append(g.votes, outgoing.Message.(*wire.Vote).Vote)
		}
	}
}

// offerBlock reports whether member votes on block.
func (g *timedGroup) offerBlock(member int, block *wire.Block) bool {
	now := g.readNow(member, g.elapsed)
	g.votes = nil
	g.engines[member].Step(now, timedRelay, block)
	g.flushOutput(member)
	return len(g.votes) > 0
}

// offerConfirmation gives member a new opening entry with an echo certificate of round, and reports whether member confirms it.
func (g *timedGroup) offerConfirmation(t *testing.T, member int, round evidence.Time) bool {
	t.Helper()
	link, _ := g.BuildLink(evidence.Head{}, g.SignOpening(timedRelay, 2, evidence.Head{}), round)
	echoed := wire.NewBlock(g.Roster, timedRelay, round, buildProposal(link))
	certificate := g.NewCertificate(echoed.Header, g.CertifyDigests(round, echoed.Header.Entries...).Votes)
	items := wire.Items{Confirmations: []wire.Confirmation{{Sender: timedRelay, Ready: link.Ready.Digest, Round: round}}}
	block := wire.NewBlock(g.Roster, timedRelay, g.readNow(member, g.elapsed).Time.Earliest, items)
	block.Locks = []evidence.Delivery{{Link: link, Certificate: certificate}}
	if !g.offerBlock(member, block) {
		t.Fatalf("member %d does not vote on the confirmation", member)
	}
	return g.votes[0].Accepts(0)
}

func isNever() bool { return false }

// A vote after the rejoin would complete a certificate of which the wiped member has no lock, and so allow a second one.
// A lock stays confirmable for longer than a block stays votable, so the wiped member could also contradict its own echo.
func TestNoPeerVotesOnABlockAfterItsEarlyVoterHasRejoined(t *testing.T) {
	const votedAt, earlyVoter, lateVoter = 10 * time.Second, 0, 1
	start := evidence.Time(time.Date(2031, time.July, 1, 0, 0, 0, 0, time.UTC).UnixNano()).Add(-votedAt - 1300*time.Millisecond)
	for name, readNow := range map[string]func(member int, elapsed time.Duration) broadcast.Now{
		"inserted leap second": func(_ int, elapsed time.Duration) broadcast.Now {
			sinceMidnight := elapsed - votedAt - 1300*time.Millisecond
			switch {
			case sinceMidnight < -1250*time.Millisecond:
				return buildExactNow(elapsed, start.Add(elapsed))
			case sinceMidnight < 1250*time.Millisecond:
				return broadcast.Now{Counter: elapsed}
			}
			return buildExactNow(elapsed, start.Add(elapsed-time.Second))
		},
		"counters that are 10% fast": func(_ int, elapsed time.Duration) broadcast.Now {
			return buildExactNow(elapsed+elapsed/10, start.Add(time.Hour+elapsed))
		},
		"late voter whose counter stopped for 1 s": func(member int, elapsed time.Duration) broadcast.Now {
			if member == lateVoter {
				elapsed -= min(max(elapsed-votedAt, 0), time.Second)
			}
			return buildExactNow(elapsed, start.Add(time.Hour+elapsed))
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := startTimedGroup(readNow)
			g.runUntil(votedAt, isNever)
			// No voter signs a later round.
			round := readNow(earlyVoter, votedAt).Time.Earliest
			link, _ := g.BuildLink(evidence.Head{}, g.SignOpening(timedRelay, 1, evidence.Head{}), round)
			block := wire.NewBlock(g.Roster, timedRelay, round, buildProposal(link))
			if !g.offerBlock(earlyVoter, block) {
				t.Fatal("the early voter refuses the block")
			}
			g.startEmptyEngine(earlyVoter)
			isVotable := func() bool { return g.engines[earlyVoter].IsRejoined() && readNow(lateVoter, g.elapsed).HasTime }
			if !g.runUntil(2*votedAt, isVotable) {
				t.Fatal("the early voter does not rejoin")
			}
			if g.offerBlock(lateVoter, block) {
				t.Fatalf("a peer votes on the block %s after the forgotten vote", g.elapsed-votedAt)
			}
			if g.offerConfirmation(t, earlyVoter, round-1) {
				t.Fatalf("the early voter confirms a rival of a lower round %s after its forgotten echo", g.elapsed-votedAt)
			}
		})
	}
}

// The window for answers does not end on a stopped counter. A peer that lost its disk after the query is not among the f at the query.
func TestFrozenMemberCountsNoAnswerOfAPeerThatStartedAfterItsQuery(t *testing.T) {
	const frozen, wiped = 0, 1
	frozenAt := time.Hour
	g := startTimedGroup(func(member int, elapsed time.Duration) broadcast.Now {
		if member == frozen {
			elapsed -= min(max(elapsed-frozenAt, 0), 10*time.Second)
		}
		return buildExactNow(elapsed, epoch.Add(elapsed))
	})
	g.runUntil(10*time.Second, isNever)
	g.startEmptyEngine(frozen)
	g.isHeld = func(message routedMessage) bool { return message.from == frozen && message.To == wiped }
	if !g.runUntil(20*time.Second, func() bool { return slices.ContainsFunc(g.queue, g.isHeld) }) {
		t.Fatal("the member sends no query")
	}
	frozenAt = g.elapsed
	g.runUntil(frozenAt+time.Second, isNever)
	g.startEmptyEngine(wiped)
	g.runUntil(frozenAt+10*time.Second, isNever)
	g.isHeld = func(routedMessage) bool { return false }
	if g.runUntil(g.elapsed+g.Limits.BlockLifetime/2, g.engines[frozen].IsRejoined) {
		t.Fatal("the member rejoins with the answer of a process that started after its query")
	}
}
