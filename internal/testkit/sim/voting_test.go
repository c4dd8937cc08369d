package sim

import (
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
	node.sendBlock(node.Limits.BlockLifetime/2, node.signOpening(1, nil))
	for _, message := range node.sent {
		if kind := message.GetKind(); kind == wire.KindQuery || kind == wire.KindAnswer || kind == wire.KindVote {
			t.Errorf("the node sends %s during its wait", describeMessage(message))
		}
	}
}

// A member that is neither the sender nor the group's relay cannot displace the echo certificate that a ready entry names.
func TestOtherCertificatesDoNotDisplaceTheNamedOne(t *testing.T) {
	node := startRejoinedNode(t)
	root := node.deliver(node.signOpeningLink(1, nil))
	batch := node.signBatch(root)
	node.requireAccepted(batch)
	certify := func(relay, from int) *evidence.Certificate {
		certificate := node.signLink(root, batch).Echo
		certificate.Relay = relay
		certificate = node.NewCertificate(certificate.BlockHeader, certificate.Votes)
		node.receive(from, &wire.Certificate{Certificate: certificate})
		return certificate
	}
	named := certify(senderMember, senderMember)
	for range 4 {
		for _, liar := range []int{relayMember, otherMember} {
			certify(senderMember, liar)
			certify(liar, liar)
		}
	}
	node.requireAccepted(node.SignLink(root.GetHead(), batch, named).Ready)
}

// With f members silent the sender needs its own vote, and no peer knows why that one refuses.
func TestSenderReopensAboveItsOwnPromise(t *testing.T) {
	node := startRejoinedNode(t)
	node.advanceTime(time.Second)
	node.requireAccepted(node.SignOpening(testedMember, 5, evidence.Head{}))
	for range 100 {
		node.advanceTime(100 * time.Millisecond)
	}
	if count := node.engine.GetCounters().Openings; count != 2 {
		t.Fatalf("opening count is %d, expected 2", count)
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
			opening := node.signOpening(1, nil)
			node.requireAccepted(opening)
			node.elapsed += pause
			certificate := node.Certify(epoch, opening)
			certificate.Relay = relayMember
			node.receive(relayMember, &wire.Certificate{Certificate: certificate})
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
