package sim

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestOnePeerCannotMakeANodeReportThatItIsBehind(t *testing.T) {
	node := startRejoinedNode(t)
	link := node.deliver(node.signOpeningLink(1, nil))
	claim := &wire.Heads{Heights: make([]uint64, node.GetMemberCount())}
	claim.Heights[senderMember] = 1000
	node.receive(otherMember, claim)
	node.receive(otherMember, &wire.Progress{LinkCount: math.MaxUint64})
	for range 50 {
		link = node.signBatchLink(link)
		// The honest peer delivers each link a moment earlier.
		node.receive(relayMember, &wire.Progress{LinkCount: link.Ready.Height})
		node.advanceTime(100 * time.Millisecond)
		takeMessage[*wire.Fetch](node)
		deliveries := []evidence.Delivery{{Link: link, Certificate: node.Certify(epoch, link.Ready)}}
		node.receive(otherMember, &wire.Supply{Purpose: wire.PurposeCatchUp, HasMore: true, Deliveries: deliveries})
		if node.engine.IsBehind() {
			t.Fatalf("IsBehind is true at height %d, expected false", link.Ready.Height)
		}
	}
}

func TestNodeThatLagsOnOneSenderReportsItWithoutAGap(t *testing.T) {
	const linkCount, lastReplyLinkCount = 6000, 100
	settings := buildHealthySettings(7)
	settings.maxSupplyLength = 1
	s := newSimulation(settings, rand.New(rand.NewPCG(0, 0)), nil)
	s.startHosts()
	s.runFor(time.Second)
	ranking := broadcast.RankRelays(s.roster)
	lagging, sender := s.hosts[ranking[1]], s.hosts[ranking[2]]
	s.partition(buildSet(lagging.member), false)
	for range linkCount {
		sender.publish([]byte("halt"))
		s.runFor(10 * time.Millisecond)
	}
	// Only f+1 peers remain to confirm the lag.
	for _, member := range ranking[4:] {
		s.hosts[member].crash()
	}
	s.healPartitions()
	engine := lagging.process.engine
	s.runFor(time.Second)
	checkCount := 0
	for ; engine.GetStreamStatus(sender.member).Head.Height < linkCount-lastReplyLinkCount; checkCount++ {
		if !engine.IsBehind() {
			t.Fatalf("IsBehind is false at check %d, expected true", checkCount)
		}
		s.runFor(10 * time.Millisecond)
	}
	if s.runFor(time.Second); engine.IsBehind() || checkCount == 0 {
		t.Fatalf("IsBehind is %t after %d checks, expected false after 1 or more", engine.IsBehind(), checkCount)
	}
}

func TestProgressCountsTheLinksFromBeforeARestart(t *testing.T) {
	node := startRejoinedNode(t)
	link := node.deliver(node.signOpeningLink(1, nil))
	node.restart()
	node.deliver(node.signBatchLink(link))
	node.receive(otherMember, &wire.Progress{IsRequest: true})
	if reply, expected := *takeMessage[*wire.Progress](node), (wire.Progress{LinkCount: 2}); reply != expected {
		t.Fatalf("reply is %+v, expected %+v", reply, expected)
	}
}
