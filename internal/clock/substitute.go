package clock

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// A large group cannot guarantee each member a rate of rounds, so faulty openers can exclude a member and also use up
// the budget for its own rounds. Any honest member's round includes it, so the others open substitute rounds.

// substitutesPerTick is the mean number of random substitute rounds that a group of idle hosts opens in a tick.
const substitutesPerTick = 2

// openRequest covers a member's OpenMessages, admitted or not, since this node last delivered a round of that member.
// From overdueAt until expiresAt, the member may lack time.
type openRequest struct{ overdueAt, expiresAt time.Duration }

func (n *Node) recordOpenRequest(opener int, isAdmitted bool, now time.Duration) {
	// A round takes four round trips, and two more through forwarders.
	const roundTripCount = 6
	request := &n.members[opener].openRequest
	if !isAdmitted {
		request.overdueAt, n.load.refusedUntil = now, now+n.config.MaxRoundAge
	} else if now >= request.expiresAt {
		request.overdueAt = now + n.getStaggerSlot() + 2*n.getStragglerTimeout() + roundTripCount*n.quorumRoundTrip
	}
	request.expiresAt = now + n.config.MaxRoundAge
}

func (n *Node) hasOverdueRequest(now time.Duration) bool {
	for index := range n.members {
		if member := &n.members[index]; member.isReachable && member.openRequest.overdueAt <= now && now < member.openRequest.expiresAt {
			return true
		}
	}
	return false
}

// needsSubstitute reports whether this node opens a round beyond its budget, because its peers see no request of it.
func (n *Node) needsSubstitute(now time.Duration) bool {
	return !n.isSmallGroup() && n.schedule.isExcluded && now >= n.members[n.config.Self].openRequest.expiresAt
}

// findDesignatedSlot returns the current slot, which is one roundInterval of the source's time, and whether member is its
// designated opener and has not used it. Nodes with a full backlog admit only that round, so they all admit the same one.
func (n *Node) findDesignatedSlot(member int, now time.Duration) (uint64, bool) {
	if n.isSmallGroup() || !n.source.hasEstimate {
		return 0, false
	}
	source := n.getSourceInterval(now)
	slotTime := source.Latest
	if member == n.config.Self {
		// The slot has then begun for every peer with a correct source.
		slotTime = source.Earliest
	}
	slot, rosterDigest := uint64(slotTime)/uint64(n.timing.roundInterval), n.config.Roster.GetDigest()
	hash := sha256.Sum256(codec.AppendUint64(rosterDigest[:], slot))
	return slot, slot != n.schedule.usedSlot && binary.BigEndian.Uint64(hash[:])%uint64(len(n.members)) == uint64(member)
}

// openSubstituteRound runs once a tick. Other members' rounds do not postpone a substitute, because a faulty
// opener can include a member's reading and still withhold the round from it.
func (n *Node) openSubstituteRound(now time.Duration) {
	if n.isSmallGroup() || !n.hasQuorum() || n.isInLeap(now) || !n.hasOverdueRequest(now) {
		return
	}
	// An overdue request alone does not suffice, because on very busy hosts more rounds would cause more of those.
	if _, isDesignated := n.findDesignatedSlot(n.config.Self, now); isDesignated && now < n.load.refusedUntil {
		n.openRound(now)
		return
	}
	period := max(n.timing.tickInterval/substitutesPerTick, (extraRoundSpacing+1)*n.getRoundWorkTime())
	if view := n.GetView(); period <= n.timing.roundInterval && view.hasRound(now) && n.drawStagger(period) < n.timing.tickInterval {
		n.schedule.openAt = min(n.schedule.openAt, now)
	}
}
