package sim

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestNodeResumesOnlyWithTheDeliveriesOfItsOutage(t *testing.T) {
	for _, memberCount := range []int{7, 101} {
		s := newSimulation(buildHealthySettings(memberCount), rand.New(rand.NewPCG(0, 0)), nil)
		s.startHosts()
		s.runFor(2 * s.roster.Limits.BlockLifetime)
		ranking := broadcast.RankRelays(s.roster)
		lagging, sender := s.hosts[ranking[1]], s.hosts[ranking[2]]
		s.partition(buildSet(lagging.member), false)
		sender.publish([]byte("halt"))
		s.runFor(5 * time.Second)
		// Exactly a quorum remains.
		for _, member := range ranking[s.roster.GetQuorumSize():] {
			s.hosts[member].crash()
		}
		s.healPartitions()
		engine := lagging.process.engine
		for step := 0; step < 5000 && engine.IsResuming(); step++ {
			s.runFor(time.Millisecond)
		}
		if sequence := engine.GetStreamStatus(sender.member).Head.LastSequence; engine.IsResuming() || sequence != 1 {
			t.Errorf("%d members: IsResuming is %t at sequence %d, expected false at 1",
				memberCount, engine.IsResuming(), sequence)
		}
	}
}

func TestOnePeerNeitherEndsNorProlongsResuming(t *testing.T) {
	for _, falseLinkCount := range []uint64{0, math.MaxUint64} {
		node := startRejoinedNode(t)
		node.elapsed += time.Second
		node.engine.Tick(broadcast.Now{Counter: node.elapsed}) // without trusted time
		node.advanceTime(time.Second)
		node.receive(otherMember, &wire.Progress{LinkCount: falseLinkCount})
		node.receive(relayMember, &wire.Progress{LinkCount: 1})
		node.receive(senderMember, &wire.Progress{LinkCount: 1})
		if node.advanceTime(time.Second); !node.engine.IsResuming() {
			t.Errorf("claim of %d links: IsResuming is false before the delivery, expected true", falseLinkCount)
		}
		link := node.signOpeningLink(1, nil)
		deliveries := []evidence.Delivery{{Link: link, Certificate: node.Certify(epoch, link.Ready)}}
		node.elapsed += time.Second
		node.engine.Step(node.readNow(), relayMember, &wire.Supply{Deliveries: deliveries})
		if node.engine.Tick(node.readNow()); !node.engine.IsResuming() {
			t.Errorf("claim of %d links: IsResuming is false before the sync, expected true", falseLinkCount)
		}
		if node.flush(); node.engine.IsResuming() {
			t.Errorf("claim of %d links: IsResuming is true after the sync, expected false", falseLinkCount)
		}
	}
}

func TestPeersThatSharedTheOutageDoNotEndResuming(t *testing.T) {
	for _, memberCount := range []int{25, 101, 301} {
		node := &testedNode{Group: testroster.NewGroup(memberCount), t: t}
		node.disk = newDisk(node.Roster)
		node.startEngine()
		node.elapsed += time.Second
		node.engine.Tick(broadcast.Now{Counter: node.elapsed}) // without trusted time
		node.advanceTime(time.Second)
		for _, answerCount := range []int{node.GetFaultBound(), node.GetQuorumSize() - 1} {
			for index := range answerCount {
				node.receive(relayMember+index, &wire.Progress{})
			}
			node.runTicks(10 * time.Second)
			if expected := answerCount == node.GetFaultBound(); node.engine.IsResuming() != expected {
				t.Errorf("%d members: IsResuming is %t after %d answers, expected %t",
					memberCount, !expected, answerCount, expected)
			}
		}
	}
}
