package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// startRelay returns a rejoined node that is the group's relay.
func startRelay(t *testing.T) *testedNode {
	t.Helper()
	node := startRejoinedNode(t)
	request := &wire.Term{Requested: uint64(slices.Index(broadcast.RankRelays(node.Roster), testedMember))}
	node.receive(relayMember, request)
	node.receive(otherMember, request)
	if relay := node.engine.GetRelay(); relay != testedMember {
		t.Fatalf("relay is member %d, expected %d", relay, testedMember)
	}
	return node
}

// submit hands the relay a submission, and returns the block that has its first entry, or nil.
func (n *testedNode) submit(submit *wire.Submit) *wire.Block {
	n.sent = nil
	n.receive(senderMember, submit)
	// Earlier blocks without votes delay the next one by less than this.
	n.advanceTime(n.Limits.BlockLifetime / 3)
	return n.findBlock(submit.Entries[0])
}

// findBlock returns the first sent block that has entry, or nil.
func (n *testedNode) findBlock(entry evidence.Entry) *wire.Block {
	for _, sent := range n.sent {
		if block, isBlock := sent.(*wire.Block); isBlock && slices.Contains(block.Entries, entry) {
			return block
		}
	}
	return nil
}

func TestAttachedLinkLetsRelayAndVoterAcceptAReadyEntry(t *testing.T) {
	relay, voter := startRelay(t), startRejoinedNode(t)
	link := relay.signOpeningLink(1, nil)
	submit := &wire.Submit{Entries: []evidence.Entry{link.Ready}}
	if relay.submit(submit) != nil {
		t.Fatal("the relay took a ready entry without its link")
	}
	submit.Links = []evidence.Delivery{{Link: link}}
	relayed := relay.submit(submit)
	if relayed == nil {
		t.Fatal("the relay did not take a ready entry with its link")
	}
	voter.requireRejected(link.Ready)
	expiry := voter.readNow().Time.Earliest.Add(voter.Limits.BlockLifetime / 2)
	block := wire.NewBlock(voter.Roster, relayMember, expiry, []evidence.Entry{link.Ready})
	block.Links = relayed.Links
	voter.receive(relayMember, block)
	if !takeMessage[*wire.Vote](voter).Vote.Accepts(0) {
		t.Fatal("the voter rejected a ready entry with the relay's links")
	}
}

// Without a limit, the links of ten senders could make a block larger than the transport's largest message.
func TestLinksBeyondTheLimitWaitForTheNextBlock(t *testing.T) {
	relay, submit := startRelay(t), &wire.Submit{}
	link := relay.deliver(relay.signOpeningLink(1, nil))
	for _, bodySize := range []int{evidence.MaxBodySize, evidence.MaxBodySize, 1} {
		content := evidence.Content{Body: make([]byte, bodySize)}
		batch := relay.SignBatch(senderMember, link.GetHead(), relay.readNow().Time.Earliest, content)
		link = relay.signLink(link, batch)
		submit.Entries = append(submit.Entries, link.Ready)
		submit.Links = append(submit.Links, evidence.Delivery{Link: link})
	}
	unattached := relay.signBatchLink(link)
	relay.supply(unattached)
	submit.Entries = append(submit.Entries, unattached.Ready)
	first := relay.submit(submit)
	if len(first.Entries) != 2 || len(first.Links) != 2 {
		t.Fatalf("block 1 has %d entries and %d links, expected 2 and 2", len(first.Entries), len(first.Links))
	}
	relay.advanceTime(relay.Limits.BlockLifetime / 3)
	second := relay.findBlock(submit.Entries[2])
	if !slices.Contains(second.Entries, submit.Entries[3]) || len(second.Links) != 1 {
		t.Fatalf("block 2 has %d links, expected 1, and must have the last ready entry", len(second.Links))
	}
}

// A connection that was silent delivers its queued messages before the transport reports it as reachable again.
func TestTermRequestCountsIfItPrecedesTheReportOfItsLink(t *testing.T) {
	node := startRejoinedNode(t)
	request := &wire.Term{Requested: uint64(slices.Index(broadcast.RankRelays(node.Roster), testedMember))}
	node.engine.SetReachable(node.readNow(), relayMember, false)
	node.receive(relayMember, request)
	node.engine.SetReachable(node.readNow(), relayMember, true)
	node.receive(otherMember, request)
	if changeCount := node.engine.GetCounters().TermChanges; changeCount != 1 {
		t.Fatalf("the term changed %d times, expected 1", changeCount)
	}
}

func TestRelayLimitsTheBytesThatItRelaysAgain(t *testing.T) {
	relay := startRelay(t)
	root := relay.deliver(relay.signOpeningLink(1, nil))
	content := evidence.Content{Body: make([]byte, evidence.MaxBodySize)}
	batch := relay.SignBatch(senderMember, root.GetHead(), relay.readNow().Time.Earliest, content)
	const submissionCount = 24
	blockCount := 0
	for range submissionCount {
		if relay.submit(&wire.Submit{Entries: []evidence.Entry{batch}}) != nil {
			blockCount++
		}
	}
	if blockCount < 3 || blockCount > submissionCount/3 {
		t.Fatalf("%d of %d submissions were relayed, expected 3 to a third of them", blockCount, submissionCount)
	}
}

func TestSenderLeavesItsSideRelayOnlyOnceAProbeIsCertified(t *testing.T) {
	const memberCount, publishInterval = 7, 20 * time.Millisecond
	s := startHealthySimulation(memberCount)
	ranking := broadcast.RankRelays(s.roster)
	relay := s.hosts[s.hosts[0].process.engine.GetRelay()]
	victim, sideRelay := s.hosts[ranking[memberCount-2]], s.hosts[ranking[memberCount-1]].process.engine
	s.adversary.faultyMembers.addIndex(relay.member)
	relay.liar = &liar{host: relay}
	relay.liar.censors = true
	relay.liar.victims.addIndex(victim.member)
	publishFor := func(duration time.Duration) (retryCount, sideBlockCount uint64) {
		retriesBefore, blocksBefore := victim.process.engine.GetCounters().Retries, sideRelay.GetCounters().RelayedBlocks
		for range duration / publishInterval {
			victim.publish([]byte("halt"))
			s.runFor(publishInterval)
		}
		return victim.process.engine.GetCounters().Retries - retriesBefore,
			sideRelay.GetCounters().RelayedBlocks - blocksBefore
	}
	publishFor(time.Second)
	if retryCount, sideBlockCount := publishFor(10 * time.Second); retryCount != 0 || sideBlockCount == 0 {
		t.Fatalf("a censored sender had %d retries and %d side blocks, expected none and some",
			retryCount, sideBlockCount)
	}
	relay.liar.censors = false
	publishFor(time.Second)
	if _, sideBlockCount := publishFor(time.Second); sideBlockCount != 0 {
		t.Fatalf("the side relay sent %d blocks after the censorship, expected 0", sideBlockCount)
	}
}
