package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/fanout"
	"github.com/hillcrest-clearing/quorate/internal/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

type manualCounter struct {
	stoppedCounter
	now time.Duration
}

func (c *manualCounter) Read() time.Duration { return c.now }

// The node sends blocks at the highest rate, while the last f members send whenever they are not paused.
func TestControlFloodStaysWithinCommonLimitAndPausesNoHonestPeer(t *testing.T) {
	const (
		relay, voter, sender, forwarder = 1, 2, 3, 4
		duration, floodCost             = 2 * time.Minute, time.Millisecond
	)
	for memberCount, leafCount := range map[int]int{61: 7, 301: 30, 1000: 60} {
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			node, _ := newRecordingNode(testroster.NewGroup(memberCount))
			clock, inboxes, faultBound := &manualCounter{}, node.inboxes, node.roster.GetFaultBound()
			node.counter = clock
			node.driver.state.Store(&engineState{relay: relay})
			batch := &evidence.Batch{Header: evidence.Header{Sender: sender}, Payload: make([]byte, 1000)}
			block := &wire.Block{Entries: []evidence.Entry{batch, batch, batch, batch, batch, batch, batch, batch}}
			submit := wire.Append(nil, &wire.Submit{Entries: block.Entries[:1]})
			submitCost := computeReceiveCost(len(submit)) + signatureCost
			routes := []fanout.Route{{Member: forwarder, Leaves: make([]int, leafCount)}}
			bundle := fanout.AppendBundle(nil, fanout.Bundle{Relay: relay, Replies: make([]fanout.Reply, 1+leafCount)})
			floodTime := time.Duration(0)
			for ; clock.now < duration; clock.now += time.Duration(memberCount) * 50 * time.Microsecond {
				for peer := memberCount - faultBound; peer < memberCount; peer++ {
					for ; !inboxes.isPaused(peer); floodTime += floodCost {
						inboxes.chargeControl(peer, floodCost)
					}
				}
				inboxes.chargeControl(relay, floodCost)
				inboxes.chargeControl(voter, 2*bundledReplyCost)
				inboxes.chargeControl(sender, time.Duration(len(block.Entries))*submitCost)
				node.driver.outbox = []broadcast.Envelope{{To: voter, Message: block}}
				node.driver.sendOutbox()
				for range 2 { // a block and its certificate
					node.spreader.sendForward(routes, &fanout.Envelope{})
					requireError(t, inboxes.handleMessage(forwarder, bundle), nil)
				}
				for peer := relay; peer <= forwarder; peer++ {
					if inboxes.isPaused(peer) {
						t.Fatalf("honest member %d is paused after %s", peer, clock.now)
					}
				}
			}
			sustainedTime := floodTime - time.Duration(faultBound)*(controlBurst/controlShareDivisor+floodCost)
			if maxTime := duration / 2; sustainedTime > maxTime || sustainedTime < maxTime/2 {
				t.Errorf("the flood takes %s beyond its bursts, expected %s to %s", sustainedTime, maxTime/2, maxTime)
			}
		})
	}
}

func TestUnsolicitedBytesShareOneRate(t *testing.T) {
	const floodCount, duration, bytesPerSecond = 5, 10 * time.Second, 2_000_000
	group := testroster.NewGroup(61)
	for name, buildMessage := range map[string]func(peer int) []byte{
		"invalid": func(int) []byte { return make([]byte, evidence.MaxBodySize) },
		"submission": func(peer int) []byte {
			head := evidence.Head{Incarnation: 1}
			batch := group.SignBatch(peer, head, 0, evidence.Content{Body: make([]byte, evidence.MaxBodySize)})
			return wire.Append(nil, &wire.Submit{Entries: []evidence.Entry{batch}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			node, _ := newRecordingNode(group)
			clock, messages, receivedBytes := &manualCounter{}, map[int][]byte{}, 0
			node.counter, node.verifier = clock, wire.NewVerifier(group.Roster)
			for peer := 1; peer <= floodCount; peer++ {
				messages[peer] = buildMessage(peer)
			}
			for clock.now < duration {
				clock.now += duration / 100
				for peer, message := range messages {
					for ; !node.inboxes.isPaused(peer); receivedBytes += len(message) {
						if err := node.inboxes.handleMessage(peer, message); (err != nil) != (name == "invalid") {
							t.Fatalf("the message causes error %v", err)
						}
					}
				}
			}
			burstBytes := floodCount * (2*int(group.Limits.WindowBytes) + len(messages[1]))
			if maxBytes := burstBytes + int(duration.Seconds())*bytesPerSecond; receivedBytes > maxBytes {
				t.Errorf("the node reads %d bytes, expected at most %d", receivedBytes, maxBytes)
			}
			if node.driver.state.Store(&engineState{isServing: true}); node.inboxes.isPaused(1) {
				t.Error("the peer is still paused after the node has become a relay")
			}
		})
	}
}

func TestSinglePeerIsRepaidOnlyItsOwnShare(t *testing.T) {
	control := newControlBudget(61)
	control.addDebt(time.Hour, 1, -time.Minute)
	control.addDebt(time.Hour, 1, 3*time.Second)
	if debt := control.getDebt(time.Hour+controlShareDivisor*time.Second, 1); debt != 2*time.Second {
		t.Errorf("the debt is %s, expected 2s", debt)
	}
}

func TestCertificatesWithInvalidVotesDoNotPauseTheirRelay(t *testing.T) {
	const relay = 1
	group := testroster.NewGroup(1000)
	node, _ := newRecordingNode(group)
	node.verifier = wire.NewVerifier(group.Roster)
	node.driver.state.Store(&engineState{relay: relay})
	certificate := group.Certify(1, group.SignBatch(2, evidence.Head{Incarnation: 1}, 0, evidence.Content{}))
	certificate.Votes[0].Signature = evidence.Signature{}
	message := wire.Append(nil, &wire.Certificate{Certificate: certificate})
	for range 1 + 2*int(group.Limits.WindowBytes)/len(message) {
		requireError(t, node.inboxes.handleMessage(relay, message), evidence.ErrInvalidSignature)
	}
	if node.driver.state.Store(&engineState{relay: relay + 1}); node.inboxes.isPaused(relay) {
		t.Error("the replaced relay is paused, expected no pause")
	}
}
