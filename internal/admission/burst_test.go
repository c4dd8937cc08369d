package admission

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestFirstSecondOfAFloodStaysWithinOneCore(t *testing.T) {
	const memberCount = 1000
	c, work, floodTime := newTestController(memberCount), Work{SignatureCount: 64}, time.Duration(0)
	for peer := memberCount - c.roster.GetFaultBound(); peer < memberCount; peer++ {
		for ; !c.IsPaused(0, peer); floodTime += EstimateCost(0, work.SignatureCount) {
			c.ChargeMessage(0, peer, wire.KindSubmit, 0, work)
		}
	}
	if floodTime > time.Second {
		t.Errorf("the faulty members' bursts take %s together, expected at most 1s", floodTime)
	}
}

// The flood lasts until the faulty members have spent their bursts. Meanwhile an honest peer votes, and gets the answer to a rejoin.
func TestPacedBurstsTakeOneCoreAndLeaveHonestPeersTheirs(t *testing.T) {
	const memberCount, voter, rejoiner, answerSize, duration = 1000, 5, 6, 2 << 20, 80 * time.Second
	c, work, floodTime, pauseTime := newTestController(memberCount), Work{SignatureCount: 64}, time.Duration(0), time.Duration(0)
	for now := time.Duration(0); now < duration; now += PollInterval {
		for peer := memberCount - c.roster.GetFaultBound(); peer < memberCount; peer++ {
			for ; !c.IsPaused(now, peer); floodTime += EstimateCost(0, work.SignatureCount) {
				c.ChargeMessage(now, peer, wire.KindSubmit, 0, work)
			}
		}
		if c.ChargeMessage(now, voter, wire.KindVote, 300, Work{}); floodTime > now+time.Second || c.IsPaused(now, voter) {
			t.Fatalf("the flood has taken %s after %s, and the voter is paused: %t", floodTime, now, c.IsPaused(now, voter))
		}
		if now == time.Second {
			c.RecordSent(now, rejoiner, &wire.Answer{}, answerSize)
		}
		if c.IsPaused(now, rejoiner) {
			pauseTime += PollInterval
		}
	}
	if t.Logf("the rejoining member is paused for %s", pauseTime); pauseTime > 2*time.Second {
		t.Errorf("the rejoining member is paused for %s, expected at most 2s", pauseTime)
	}
	if c.chargeControl(duration, other, c.controlBurst); c.IsPaused(duration, other) {
		t.Error("an honest peer lacks its burst under a sustained flood")
	}
}

func TestFirstMessagesOfAFloodStayWithinOneCore(t *testing.T) {
	const memberCount, supplier = 1000, 5
	for _, kind := range []wire.Kind{wire.KindSubmit, wire.KindBlock, wire.KindSupply, wire.KindAnswer, wire.KindLockReply} {
		c, data, floodTime := newTestController(memberCount), buildMessage(kind, 2), time.Duration(0)
		work := Work{SignatureCount: wire.MaxChainLength * c.roster.GetQuorumSize()}
		for peer := memberCount - c.roster.GetFaultBound(); peer < memberCount; peer++ {
			for ; !c.IsPaused(0, peer) && c.AdmitMessage(0, peer, data) == Process; c.ChargeMessage(0, peer, kind, 0, work) {
				if c.AdmitSignatures(0, peer, data, work.SignatureCount) {
					floodTime += EstimateCost(0, work.SignatureCount)
				}
			}
		}
		if floodTime == 0 || floodTime > time.Second {
			t.Errorf("a whole chain of kind %d from each faulty member takes %s together, expected at most 1s", kind, floodTime)
		}
		c.RecordSent(0, supplier, &wire.Fetch{}, 0)
		if !c.AdmitSignatures(0, supplier, buildMessage(wire.KindLockReply, 2), work.SignatureCount) ||
			!c.AdmitSignatures(0, current, data, work.SignatureCount) || !c.AdmitSignatures(0, other, data, memberCount) {
			t.Errorf("a flood of kind %d excludes a requested reply, the relay, or a single certificate", kind)
		}
	}
}
