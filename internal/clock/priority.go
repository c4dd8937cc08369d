package clock

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// A round needs the votes of every honest member, so hosts that cannot verify all rounds must refuse the same ones.
// Two openers have priority: the leader, and while its round is overdue, the one that a hash of the time designates.

const (
	// roundVerifyFactor is a node's work for one round, in verifications of n signatures: 7/3, rounded up.
	roundVerifyFactor = 3
	// maxLeaderBundles lets the leader repeat a round that has yielded no time.
	maxLeaderBundles = 2
	// maxSlotStride is the number of slots in a roundInterval. A slot lasts one tick.
	maxSlotStride = 4
)

// getRoundCost returns the time in which this host verifies a round, or 0 if it is not measured.
func (n *Node) getRoundCost() time.Duration { return roundVerifyFactor * n.load.verifyTime }

// addRoundCost returns the end of a queue of rounds that ends at endsAt, after one more.
func (n *Node) addRoundCost(endsAt time.Duration) time.Duration {
	now := n.load.lastInputAt
	return min(max(endsAt, now)+n.getRoundCost(), now+n.config.MaxRoundAge)
}

// canAffordRound reports whether all rounds without priority, and one more that takes cost, delay the others by at most a tick.
func (n *Node) canAffordRound(cost time.Duration) bool {
	return max(0, n.load.demandEndsAt-n.load.lastInputAt)+cost <= n.timing.tickInterval
}

func (n *Node) hasLeaderPriority(opener int) bool {
	return opener == n.schedule.leader && n.schedule.leaderBundleCount < maxLeaderBundles
}

// admitRoundWork precedes the verification of the bundle of opener's session, and reports whether this node takes part.
func (n *Node) admitRoundWork(opener int, session *session) bool {
	load, now := &n.load, n.load.lastInputAt
	switch {
	case n.hasLeaderPriority(opener):
		n.schedule.leaderBundleCount++
		load.leaderRoundEndsAt = n.addRoundCost(now)
	case session.isDesignated && now >= load.leaderRoundEndsAt && n.isRoundOlder(n.timing.takeoverAge, now):
	case n.isRoundOlder(n.config.MaxRoundAge, now) && load.backlogEndsAt <= now:
		// This node may have missed a change of leader.
	case opener != n.config.Self && !n.recordDemand():
		return false
	}
	if opener != n.config.Self {
		load.backlogEndsAt = n.addRoundCost(load.backlogEndsAt)
	}
	return true
}

// admitFinishedRound precedes the verification of a round that this node has not voted for.
func (n *Node) admitFinishedRound() bool {
	load, now := &n.load, n.load.lastInputAt
	isNeeded := n.isRoundOlder(n.timing.takeoverAge, now) && load.backlogEndsAt <= now+n.timing.tickInterval
	if !isNeeded && !n.recordDemand() {
		return false
	}
	load.backlogEndsAt = n.addRoundCost(load.backlogEndsAt)
	return true
}

// recordDemand counts a round without priority, and reports whether this host can afford it.
func (n *Node) recordDemand() bool {
	canAfford := n.canAffordRound(n.getRoundCost())
	n.load.demandEndsAt = n.addRoundCost(n.load.demandEndsAt)
	return canAfford
}

// expectsAdmission reports whether hosts like this one would take part in its round.
func (n *Node) expectsAdmission(now time.Duration) bool {
	// Before its first round a node does not know their cost. Without a source it has no slot.
	canAfford := n.canAffordRound(n.getRoundWorkTime()/2) && (n.trusted.round != nil || n.source.failureCount >= minUnavailableFailures)
	return n.isSmallGroup() || canAfford || n.hasLeaderPriority(n.config.Self) || n.isDesignatedOpener(now)
}

// isDesignatedOpener reports whether this node's round would have priority in place of the leader's.
func (n *Node) isDesignatedOpener(now time.Duration) bool {
	_, isFound := n.findDesignatedSlot(n.config.Self, n.getRoundWorkTime()/2, 1, now)
	// A slow round is overdue at its delivery, before the leader's next request can have arrived.
	return isFound && n.isRoundOlder(n.timing.takeoverAge, now) && now >= n.schedule.leaderAdoptedAt+n.getRoundWorkTime()/2
}

// scheduleDesignatedRound runs once a tick. A host that can afford all rounds does not know whether the others can.
func (n *Node) scheduleDesignatedRound(now time.Duration) {
	// If a round is slow because of its opener, a second one beside it keeps the period. If verification is slow, it would only queue.
	mayOverlap := n.canAffordRound(n.getRoundCost()) && now > n.schedule.foreignOpenAt+n.timing.roundInterval
	if (mayOverlap || now >= n.schedule.yieldedUntil) && n.isDesignatedOpener(now) {
		n.schedule.openAt = min(n.schedule.openAt, now)
	}
}

// takeDesignatedSlot reports whether opener has an unused slot. The previous one counts too, since its request may be late.
func (n *Node) takeDesignatedSlot(opener int, now time.Duration) bool {
	slot, isFound := n.findDesignatedSlot(opener, n.getRoundCost(), 2, now)
	if isFound {
		n.members[opener].usedSlot = slot
	}
	return isFound
}

// findDesignatedSlot returns an unused slot of member, among the last strideCount strides of the source's time. Only the first slot
// of a stride counts, and a stride lasts twice cost. Strides are powers of two, so a faster host accepts the slots of a slower one.
func (n *Node) findDesignatedSlot(member int, cost time.Duration, strideCount uint64, now time.Duration) (uint64, bool) {
	if n.isSmallGroup() || !n.source.hasEstimate {
		return 0, false
	}
	stride := uint64(1)
	for stride < maxSlotStride && time.Duration(stride)*n.timing.tickInterval < 2*cost {
		stride *= 2
	}
	source, rosterDigest := n.getSourceInterval(now), n.config.Roster.GetDigest()
	slotTime, slotCount := source.Latest, strideCount*maxSlotStride
	if member == n.config.Self {
		// The slot has then begun for every peer with a correct source.
		slotTime, slotCount = source.Earliest, strideCount*stride
	}
	newest := uint64(slotTime) / uint64(n.timing.tickInterval)
	for slot := newest - newest%stride; newest-slot < slotCount; slot -= stride {
		hash := sha256.Sum256(codec.AppendUint64(rosterDigest[:], slot))
		if binary.BigEndian.Uint64(hash[:])%uint64(len(n.members)) == uint64(member) {
			return slot, slot != n.members[member].usedSlot
		}
	}
	return 0, false
}
