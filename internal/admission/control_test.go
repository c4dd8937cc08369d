package admission

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const self, current, successor, previous, other = 0, 1, 2, 3, 4

func newTestController(memberCount int) *Controller {
	controller := NewController(testroster.NewGroup(memberCount).Roster, self)
	controller.SetRelays(broadcast.Relays{Current: current, Successor: successor, Previous: previous})
	return controller
}

func buildBlock(subject evidence.Entry, linkCount int) *wire.Block {
	link := &evidence.Link{Ready: &evidence.Ready{Header: *subject.GetHeader()}, Subject: subject}
	return &wire.Block{Items: wire.Items{Proposed: slices.Repeat([]*evidence.Link{link}, linkCount)}}
}

// The node sends blocks at the highest rate, while the last f members send whenever they are not paused.
func TestControlFloodStaysWithinCommonLimitAndPausesNoHonestPeer(t *testing.T) {
	const voter, sender, duration = 5, 6, 2 * time.Minute
	floodWork := Work{SignatureCount: 64}
	for _, memberCount := range []int{61, 301, 1000} {
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			c := newTestController(memberCount)
			c.SetRelays(broadcast.Relays{Current: current, Successor: self, Previous: previous})
			faultBound, floodCost, floodTime := c.roster.GetFaultBound(), EstimateCost(0, floodWork.SignatureCount), time.Duration(0)
			batch := &evidence.Batch{Header: evidence.Header{Sender: sender}, Payload: make([]byte, 1000)}
			block := buildBlock(batch, 8)
			submitSize := len(wire.Append(nil, &wire.Submit{Entries: []evidence.Entry{batch}}))
			receipt := dissemination.EncodeReceipt(1, 0, 0)
			for now := time.Duration(0); now < duration; now += time.Duration(memberCount) * 50 * time.Microsecond {
				for peer := memberCount - faultBound; peer < memberCount; peer++ {
					for ; !c.IsPaused(now, peer); floodTime += floodCost {
						c.ChargeMessage(now, peer, wire.KindSubmit, 0, floodWork)
					}
				}
				c.ChargeMessage(now, current, wire.KindSubmit, 0, floodWork)
				c.ChargeMessage(now, voter, wire.KindVote, 300, Work{})
				for range 2 { // a block and its certificate
					c.AdmitArrival(now, voter, receipt, nil, nil)
				}
				for range block.Proposed {
					c.ChargeMessage(now, sender, wire.KindSubmit, submitSize, Work{SignatureCount: 1})
				}
				c.RecordSent(now, broadcast.AllPeers, block, 0)
				if c.IsPaused(now, current) || c.IsPaused(now, voter) || c.IsPaused(now, sender) {
					t.Fatalf("an honest member is paused after %s", now)
				}
			}
			sustainedTime := floodTime - time.Duration(faultBound)*(c.controlBurst+floodCost)
			if maxTime := duration / 2; sustainedTime > maxTime || sustainedTime < maxTime/2 {
				t.Errorf("the flood takes %s beyond its bursts, expected %s to %s", sustainedTime, maxTime/2, maxTime)
			}
		})
	}
}

func TestUnsolicitedBytesShareOneRate(t *testing.T) {
	const floodCount, duration, bytesPerSecond, size = 5, 10 * time.Second, 2_000_000, evidence.MaxBodySize
	for kind, work := range map[wire.Kind]Work{wire.KindHeads: {IsInvalid: true}, wire.KindSubmit: {}} {
		c, now, receivedBytes := newTestController(61), time.Duration(0), 0
		for now < duration {
			now += duration / 100
			for peer := other; peer < other+floodCount; peer++ {
				for ; !c.IsPaused(now, peer); receivedBytes += size {
					c.ChargeMessage(now, peer, kind, size, work)
				}
			}
		}
		burstBytes := floodCount * (2*int(c.roster.Limits.WindowBytes) + size)
		if maxBytes := burstBytes + int(duration.Seconds())*bytesPerSecond; receivedBytes > maxBytes {
			t.Errorf("the node reads %d bytes of kind %d, expected at most %d", receivedBytes, kind, maxBytes)
		}
		if c.SetRelays(broadcast.Relays{Current: self}); c.IsPaused(now, other) {
			t.Error("the peer is still paused after the node has become a relay")
		}
	}
}

func TestQueuedRepliesStopAtTheBudget(t *testing.T) {
	const queuedCount, size = 1000, 1 << 20
	c, reply, sentCount := newTestController(7), &wire.LockReply{}, 0
	for range queuedCount {
		if c.SelectPath(0, other, reply) != Dropped {
			c.RecordSent(0, other, reply, size)
			sentCount++
		}
	}
	if maxCount := queuedCount / 10; sentCount == 0 || sentCount > maxCount || !c.IsPaused(0, other) {
		t.Errorf("the node sends %d replies, expected 1 to %d and a pause", sentCount, maxCount)
	}
}

func TestInvalidMessageExcludesItsPeerFromGroupVerification(t *testing.T) {
	c := newTestController(7)
	c.ChargeMessage(0, other, wire.KindSubmit, 1, Work{IsInvalid: true})
	if c.MayVerifyInGroup(time.Minute, other) || !c.MayVerifyInGroup(time.Minute, current) || !c.MayVerifyInGroup(time.Hour, other) {
		t.Error("the exclusion is missing, affects another peer, or does not end")
	}
}
