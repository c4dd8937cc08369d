package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestRejoinWaitsOneBlockLifetime(t *testing.T) {
	node := startRejoinedNode(t)
	node.startEngine()
	node.advanceTime(node.Limits.BlockLifetime)
	node.receive(otherMember, node.buildQuery())
	node.sendBlock(senderMember, buildProposal(node.signOpeningLink(1, nil)))
	for _, message := range node.sent {
		if kind := message.GetKind(); kind == wire.KindQuery || kind == wire.KindAnswer || kind == wire.KindVote {
			t.Errorf("the node sends %s during its wait", describeMessage(message))
		}
	}
}

// A member that is neither the sender nor the group's relay cannot displace a block, or the round that a confirmation names.
func TestOtherCertificatesDoNotDisplaceTheNamedOne(t *testing.T) {
	node := startRejoinedNode(t)
	link := node.signBatchLink(node.deliver(node.signOpeningLink(1, nil)))
	named := node.certifyBlock(node.requireAccepted(buildProposal(link)))
	sendOthers := func() {
		for range 4 {
			for _, liar := range []int{relayMember, otherMember} {
				for _, relay := range []int{senderMember, liar} {
					node.receive(liar, node.certifyBlock(wire.NewBlock(node.Roster, relay, node.startRound(), buildRepetition(link))))
				}
			}
		}
	}
	sendOthers()
	node.receive(senderMember, named)
	sendOthers()
	node.requireAccepted(buildConfirmation(link, link.Ready.Time))
}

// With f members silent the sender needs its own vote, and no peer knows why that one refuses.
func TestSenderReopensAboveItsOwnLock(t *testing.T) {
	node := startRejoinedNode(t)
	node.advanceTime(time.Second)
	locked := node.lock(node.signLink(nil, node.SignOpening(testedMember, 5, evidence.Head{})))
	node.sent = nil
	for range 100 {
		node.advanceTime(100 * time.Millisecond)
	}
	if !slices.ContainsFunc(node.sent, func(message wire.Message) bool {
		block, isBlock := message.(*wire.Block)
		return isBlock && slices.Contains(block.Header.Entries, node.ComputeConfirmationDigest(locked.Ready.Digest))
	}) {
		t.Fatal("no block of the sender confirms its lock")
	}
	node.deliver(locked)
	if node.runTicks(time.Second); node.engine.GetCounters().Openings != 2 {
		t.Fatalf("opening count is %d, expected 2", node.engine.GetCounters().Openings)
	}
}

func TestSuspendDuringTheWaitPostponesQueriesAndAnswers(t *testing.T) {
	s := startHealthySimulation(4)
	suspended := s.hosts[3]
	suspended.crash()
	suspended.start()
	s.hosts[2].crash()
	s.hosts[2].start()
	suspended.clock.counterOffset += 5 * time.Second
	suspended.clock.suspendCount++
	s.observeTraffic = func(from *host, message wire.Message) {
		if kind := message.GetKind(); kind == wire.KindQuery || kind == wire.KindAnswer {
			t.Fatalf("%s sends %s during its wait", from, describeMessage(message))
		}
	}
	s.runFor(s.roster.Limits.BlockLifetime)
	s.observeTraffic = nil
	if !s.runUntil(convergenceTimeout, suspended.process.engine.IsRejoined) {
		t.Error("the node does not rejoin after the suspend")
	}
}

func TestPauseDuringAMeasurementDoesNotPostponeCatchUp(t *testing.T) {
	const pause = time.Minute
	for name, pauseNode := range map[string]func(*testedNode){
		"sync": func(node *testedNode) {
			node.engine.TakeWrite(node.readNow(), false)
			node.elapsed += pause
			node.engine.ConfirmSync(node.readNow())
		},
		"verification": func(node *testedNode) { node.engine.RecordVerifyTime(pause, time.Millisecond) },
		"cycle": func(node *testedNode) {
			block := node.sendBlock(relayMember, buildProposal(node.signOpeningLink(1, nil)))
			node.elapsed += pause
			node.receive(relayMember, node.certifyBlock(block))
		},
	} {
		t.Run(name, func(t *testing.T) {
			node := startRejoinedNode(t)
			node.electRelay(relayMember)
			node.advanceTime(time.Second)
			pauseNode(node)
			node.receive(otherMember, &wire.Heads{Heights: []uint64{0, 1, 0, 0}})
			node.runTicks(node.Limits.BlockLifetime)
			takeMessage[*wire.Fetch](node)
		})
	}
}
