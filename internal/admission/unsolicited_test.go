package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func buildPush(size int) []byte {
	data := buildMessage(wire.KindSupply, size)
	data[1] = byte(wire.PurposePush)
	return data
}

func buildLargeBlock(size int) *wire.Block {
	return buildBlock(&evidence.Batch{PayloadSummary: evidence.PayloadSummary{Size: uint32(size)}}, 1)
}

// receiveBulk handles data of peer and its backlog as a node does, and returns the number of bytes that it has processed.
func receiveBulk(c *Controller, now time.Duration, peer int, data []byte) (processedBytes int) {
	if data == nil || c.AdmitMessage(now, peer, data) != Process {
		data, _ = c.TakeDeferred(now, peer)
	}
	if data != nil {
		c.ChargeMessage(now, peer, wire.Kind(data[0]), len(data), Work{})
	}
	return len(data)
}

// floodBytes has the last f members send data whenever they are not paused, and returns the bytes that c reads and processes.
func floodBytes(c *Controller, now time.Duration, data []byte) (readBytes, processedBytes int) {
	const maxCount = 100
	for peer := len(c.peers) - c.roster.GetFaultBound(); peer < len(c.peers); peer++ {
		processedBytes += receiveBulk(c, now, peer, nil)
		for count := 0; count < maxCount && !c.IsPaused(now, peer); count++ {
			readBytes, processedBytes = readBytes+len(data), processedBytes+receiveBulk(c, now, peer, data)
		}
	}
	return readBytes, processedBytes
}

func TestFloodOfSideBlocksIsReadAndLockedWithinCommonRates(t *testing.T) {
	const size, duration, readRate, lockRate, pacedLockRate = 96 << 10, 20 * time.Second, 3_000_000, 1_000_000, 2_000_000
	for _, relay := range []int{current, self} {
		for _, memberCount := range []int{61, 301, 1000} {
			c, readBytes, lockedBytes := newTestController(memberCount), 0, 0
			c.SetRelays(broadcast.Relays{Current: relay, Successor: successor, Previous: previous})
			faultBound := c.roster.GetFaultBound()
			for now := time.Duration(0); now < duration; now += PollInterval {
				read, locked := floodBytes(c, now, buildMessage(wire.KindBlock, size))
				readBytes, lockedBytes = readBytes+read, lockedBytes+locked
				maxLockedBytes := min(3*size+int(now.Seconds()*pacedLockRate), 3*size*faultBound+int(now.Seconds()*lockRate))
				maxReadBytes := 2*int(c.roster.Limits.WindowBytes) + 7*size*faultBound + int(now.Seconds()*readRate)
				if lockedBytes == 0 || lockedBytes > maxLockedBytes || readBytes > maxReadBytes {
					t.Fatalf("member %d of %d has read %d bytes and processed %d after %s, expected at most %d and %d",
						self, memberCount, readBytes, lockedBytes, now, maxReadBytes, maxLockedBytes)
				}
			}
		}
	}
}

func TestDroppedSuppliesPauseTheirPeerUnlessTheyAreRequested(t *testing.T) {
	const size = 1 << 20
	for _, test := range []struct {
		data    []byte
		request wire.Message
	}{{buildPush(size), &wire.Block{}}, {buildMessage(wire.KindLockReply, 8*size), &wire.LockRequest{}}} {
		for _, isRequested := range []bool{false, true} {
			c := newTestController(61)
			if c.ChargeMessage(0, other, wire.KindBlock, 1, Work{EngineTime: time.Minute}); isRequested {
				c.RecordSent(0, other, test.request, 0)
			}
			for range 5 {
				c.AdmitMessage(0, other, test.data)
			}
			if c.exceedsUnsolicitedBudget(0, other) == isRequested {
				t.Errorf("messages of kind %d with isRequested %t: expected a pause exactly without a request", test.data[0], isRequested)
			}
		}
	}
}

// The recipient is flooded, and drops every block and push of the honest member, which tries both in each step.
func TestOwnBlocksAndPushesStayWithinTheShareAtAFloodedPeer(t *testing.T) {
	const duration = time.Minute
	for _, size := range []int{40 << 10, 160 << 10, evidence.MaxPayloadSize} {
		recipient, sender, sentCount := newTestController(61), newTestController(61), 0
		block := buildLargeBlock(size)
		push := &wire.Supply{Purpose: wire.PurposePush, Locks: []evidence.Delivery{{Link: block.Proposed[0]}}}
		recipient.ChargeMessage(0, other, wire.KindBlock, 1, Work{EngineTime: time.Hour})
		recipient.AdmitMessage(0, other, buildPush(maxBacklogBytes-backlogOverhead))
		for now := time.Duration(0); now < duration; now += PollInterval {
			floodBytes(recipient, now, buildMessage(wire.KindBlock, 96<<10))
			for message, data := range map[wire.Message][]byte{block: buildMessage(wire.KindBlock, size), push: buildPush(size)} {
				if sender.SelectPath(now, broadcast.AllPeers, message) != Dropped {
					recipient.AdmitMessage(now, other, data)
					sentCount++
				}
			}
			if recipient.IsPaused(now, other) {
				t.Fatalf("messages of %d bytes pause the honest member after %s", size, now)
			}
		}
		if sentCount < 10 {
			t.Errorf("the honest member sends %d messages of %d bytes, expected at least 10", sentCount, size)
		}
	}
}

func TestQuorumOfVotesAdmitsTheNextLargeSideBlock(t *testing.T) {
	c, block := newTestController(7), buildLargeBlock(evidence.MaxPayloadSize)
	c.SelectPath(0, broadcast.AllPeers, block)
	c.RecordSent(0, broadcast.AllPeers, block, 0)
	for _, voter := range []int{1, 2, 2, 3, 4} {
		if c.SelectPath(0, broadcast.AllPeers, block) != Dropped {
			t.Fatalf("the next block leaves before the vote of member %d", voter)
		}
		c.ChargeMessage(0, voter, wire.KindVote, 1, Work{})
	}
	if c.SelectPath(0, broadcast.AllPeers, block) != Direct {
		t.Error("the next block does not leave after a quorum of votes")
	}
}

func TestBlocksOfAnEarlierTermPauseTheirRelayOnlyAfterALifetime(t *testing.T) {
	c, block := newTestController(61), buildMessage(wire.KindBlock, 512<<10)
	c.SetRelays(broadcast.Relays{Current: successor, Successor: previous, Previous: other})
	for _, now := range []time.Duration{time.Minute, time.Minute + c.roster.Limits.BlockLifetime} {
		for range 4 {
			floodBytes(c, now, block)
			receiveBulk(c, now, current, block)
		}
		if isPaused := c.IsPaused(now, current); isPaused != (now > time.Minute) {
			t.Errorf("IsPaused is %t at %s, expected a pause only a block lifetime after the first block", isPaused, now)
		}
	}
}

// The relay cannot tell these from the windows that honest senders repeat under overload.
func TestSubmissionsThatEnterNoBlockTakeASmallShareOfTheRelay(t *testing.T) {
	const duration, size, maxBytesPerSecond = 10 * time.Second, evidence.MaxBodySize, 25_000_000
	c, readBytes := newTestController(301), 0
	c.SetRelays(broadcast.Relays{Current: self, Successor: successor, Previous: previous})
	for now := time.Duration(0); now < duration; now += PollInterval {
		read, _ := floodBytes(c, now, buildMessage(wire.KindSubmit, size))
		readBytes += read
	}
	var violation error
	if rate := readBytes / int(duration.Seconds()); rate > maxBytesPerSecond {
		violation = fmt.Errorf("the relay reads %d bytes a second, expected at most %d", rate, maxBytesPerSecond)
	}
	knownbug.ExpectFailure(t, "K321", violation)
}

func TestShortUselessMessagesShareOneRate(t *testing.T) {
	const duration, maxCount = 10 * time.Second, 8000
	c, count := newTestController(61), 0
	for now := time.Duration(0); now < duration; now += PollInterval {
		for peer := 41; peer < 61; peer++ {
			for ; !c.IsPaused(now, peer); count++ {
				c.ChargeMessage(now, peer, wire.KindHeads, 2, Work{IsInvalid: true})
			}
		}
	}
	if count > maxCount {
		t.Errorf("the node reads %d invalid messages in %s, expected at most %d", count, duration, maxCount)
	}
}

// The node follows another relay than most members, and gets the blocks of theirs at the full rate.
func TestBlocksOfACandidatePauseItOnlyAfterItsTerm(t *testing.T) {
	const termEnd = 10 * time.Second
	c, block := newTestController(61), buildMessage(wire.KindBlock, 32<<10)
	for now := time.Duration(0); now < 2*termEnd; now += 10 * time.Millisecond {
		if floodBytes(c, now, block); now%time.Second == 0 {
			c.ChargeMessage(now, other, wire.KindBlock, len(block), Work{IsCandidate: now < termEnd})
		}
		if c.AdmitMessage(now, other, block); c.IsPaused(now, other) {
			if now < termEnd+c.roster.Limits.BlockLifetime {
				t.Errorf("the candidate is paused after %s, expected no pause before its last blocks have expired", now)
			}
			return
		}
	}
	t.Error("the peer is not paused after its term")
}

func TestTicketOfAMissedTermExcusesTheBlocksOfOneLifetime(t *testing.T) {
	c, block := newTestController(61), buildMessage(wire.KindBlock, 512<<10)
	c.ChargeMessage(0, other, wire.KindBlock, len(block), Work{EngineTime: time.Minute})
	sendBlocks := func(now time.Duration) (isPaused bool) {
		for range 32 {
			c.AdmitMessage(now, other, block)
		}
		return c.IsPaused(now, other)
	}
	if !sendBlocks(0) {
		t.Error("the peer is not paused without a ticket")
	}
	if c.ChargeMessage(0, other, wire.KindTerm, 1, Work{IsCandidate: true}); sendBlocks(0) {
		t.Error("the peer is paused just after its ticket")
	}
	if !sendBlocks(c.roster.Limits.BlockLifetime) {
		t.Error("the peer is not paused one block lifetime after its ticket")
	}
}
