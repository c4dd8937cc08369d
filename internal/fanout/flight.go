package fanout

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

const (
	// maxFlightCount bounds the recent envelopes whose replies are tracked.
	maxFlightCount = 32
	// A member is silent after silentMissCount direct repairs without a reply.
	// It then gets only every probeInterval-th message repaired.
	silentMissCount, probeInterval = 3, 64
	// forwardedRepairCount repairs use forwarders. One more is direct, and may wait for directCredit
	// until check maxCheckCount. A member that has no copy by then fetches the deliveries.
	forwardedRepairCount, maxCheckCount = 2, 8
	// A direct copy takes one credit, and one more for each creditBytes of its size.
	creditBytes = 128 << 10

	noMember, viaDistributor = -1, -2
)

// Blocks and certificates are timed apart, since a vote follows verification and a sync.
const (
	blockClass = iota
	certificateClass
	classCount
)

// Repair holds further routes of an envelope, to members that have not replied.
type Repair struct {
	Routes   []Route
	Envelope *Envelope
}

// flight tracks the replies to one envelope.
type flight struct {
	digest evidence.Digest
	class  int
	// envelope is nil, and checkAt is Never, once no repair can follow.
	envelope        *Envelope
	sentAt, checkAt time.Duration
	checkCount      int
	// routes are those of the forwarders.
	routes []Route
	// forwarders is indexed by member: the forwarder that answers for its copy, viaDistributor, or noMember.
	forwarders []int
	hasReplied []bool
	replyCount int
	// The first check lists the members to repair in missing, and the forwarders that succeeded in substitutes.
	missing, substitutes []int
}

func (t *Tree) startFlight(now time.Duration, envelope *Envelope, routes []Route) {
	const fallbackFactor = 8
	started := &flight{
		digest:     envelope.Digest,
		envelope:   envelope,
		sentAt:     now,
		forwarders: slices.Repeat([]int{noMember}, len(t.members)),
		hasReplied: make([]bool, len(t.members)),
	}
	if !envelope.IsBlock() {
		started.class = certificateClass
	}
	started.checkAt = now + fallbackFactor*max(t.replyTimes[started.class], t.slack/2)
	for _, route := range routes {
		forwarder := viaDistributor
		if !route.IsDistribution {
			forwarder, started.routes = route.Member, append(started.routes, route)
		}
		for _, leaf := range route.Leaves {
			started.forwarders[leaf] = forwarder
		}
	}
	t.flights = append(slices.Delete(t.flights, 0, max(0, len(t.flights)+1-maxFlightCount)), started)
}

// forgetRoutes keeps the envelopes in flight from counting against the pairs that a change of the tree has separated.
func (t *Tree) forgetRoutes(isSeparated func(leaf, forwarder int) bool) {
	for _, tracked := range t.flights {
		for leaf, forwarder := range tracked.forwarders {
			if isSeparated(leaf, forwarder) {
				tracked.forwarders[leaf] = noMember
			}
		}
	}
}

// RecordReply notes member's reply to the envelope with digest.
func (t *Tree) RecordReply(now time.Duration, member int, digest evidence.Digest) {
	for _, tracked := range slices.Backward(t.flights) {
		if tracked.digest == digest && !tracked.hasReplied[member] {
			t.recordReply(now, member, tracked)
			return
		}
	}
}

func (t *Tree) recordReply(now time.Duration, member int, tracked *flight) {
	tracked.hasReplied[member], t.members[member].missCounts[tracked.class] = true, 0
	tracked.replyCount++
	if tracked.checkCount <= forwardedRepairCount {
		t.members[member].directCount = 0
	}
	elapsed, replyTime := now-tracked.sentAt, &t.replyTimes[tracked.class]
	switch {
	case tracked.checkCount > 0:
	case tracked.replyCount == t.faultBound+1:
		// The (f+1)-th reply is no faster than an honest one, so it shows what this envelope costs.
		*replyTime += (elapsed - *replyTime) / 8
		tracked.checkAt = now + max(elapsed, *replyTime) + t.slack
	case tracked.replyCount == t.quorumSize-1:
		// With the relay's own vote a block has a quorum, and the remaining leaves delay nobody else.
		tracked.checkAt = max(tracked.checkAt, now+elapsed+t.slack)
	}
	if tracked.forwarders[member] >= 0 {
		t.judgeLeaf(member, tracked.checkCount > 0)
	}
}

// GetDeadline returns when TakeRepairs is next due.
func (t *Tree) GetDeadline() time.Duration {
	deadline := Never
	for _, tracked := range t.flights {
		deadline = min(deadline, tracked.checkAt)
	}
	return deadline
}

// TakeRepairs returns further routes to the leaves whose replies are overdue.
func (t *Tree) TakeRepairs(now time.Duration) (repairs []Repair) {
	for _, tracked := range t.flights {
		if now < tracked.checkAt {
			continue
		}
		if t.mayBeInTransit(now, tracked) {
			tracked.checkAt = now + t.slack
			continue
		}
		if tracked.checkCount == 0 {
			t.judgeRoutes(now, tracked)
		}
		if !t.uplink.IsFast() && now-tracked.sentAt > t.votingTime {
			tracked.missing = nil
		}
		tracked.checkCount++
		tracked.missing = slices.DeleteFunc(tracked.missing, func(leaf int) bool { return tracked.hasReplied[leaf] })
		if routes := t.planRepair(tracked); len(routes) > 0 {
			repairs = append(repairs, Repair{Routes: routes, Envelope: tracked.envelope})
		}
		tracked.checkAt = now + (now-tracked.sentAt)/time.Duration(tracked.checkCount)
		if len(tracked.missing) == 0 || tracked.checkCount == maxCheckCount {
			tracked.envelope, tracked.checkAt = nil, Never
		}
	}
	return repairs
}

// judgeRoutes fills missing and substitutes. A substitute has the replies of most of its leaves that are not silent.
func (t *Tree) judgeRoutes(now time.Duration, tracked *flight) {
	if replyTime := &t.replyTimes[tracked.class]; tracked.replyCount <= t.faultBound {
		*replyTime += (now - tracked.sentAt - *replyTime) / 16
	}
	for _, route := range tracked.routes {
		repliedCount, lateCount, isCurrent := 0, 0, false
		for _, leaf := range route.Leaves {
			isCurrent = isCurrent || tracked.forwarders[leaf] == route.Member
			if tracked.hasReplied[leaf] {
				repliedCount++
			} else if t.recordMiss(tracked, leaf) {
				lateCount++
			}
		}
		if repliedCount > lateCount {
			tracked.substitutes = append(tracked.substitutes, route.Member)
		}
		if t.distributors != nil && repliedCount == 0 && !tracked.hasReplied[route.Member] {
			t.recordMiss(tracked, route.Member)
			if tracked.forwarders[route.Member] == viaDistributor {
				t.moveGroup(t.members[route.Member].groupIndex)
			}
		}
		if isCurrent {
			t.judgeForwarder(route, repliedCount == 0)
		}
	}
}

// recordMiss adds member to missing, unless it is silent and no probe is due. It reports whether member is not silent.
func (t *Tree) recordMiss(tracked *flight, member int) (isLate bool) {
	missCount := &t.members[member].missCounts[tracked.class]
	if isLate = *missCount < silentMissCount; !isLate {
		*missCount++
	}
	if isLate || (*missCount+member)%probeInterval == 0 {
		tracked.missing = append(tracked.missing, member)
	}
	return isLate
}

// planRepair gives each group's worth of missing leaves to a random substitute, or else to one of them.
func (t *Tree) planRepair(tracked *flight) (routes []Route) {
	if tracked.checkCount > forwardedRepairCount {
		return t.planDirectRepair(tracked)
	}
	for chunk := range slices.Chunk(slices.Clone(tracked.missing), ComputeGroupSize(len(t.members))) {
		if len(chunk) == 1 || len(tracked.substitutes) == 0 {
			index := t.random.IntN(len(chunk))
			chunk[0], chunk[index] = chunk[index], chunk[0]
			routes = append(routes, Route{Member: chunk[0], Leaves: chunk[1:]})
			continue
		}
		index := t.random.IntN(len(tracked.substitutes))
		routes = append(routes, Route{Member: tracked.substitutes[index], Leaves: chunk})
		tracked.substitutes = slices.Delete(tracked.substitutes, index, index+1)
	}
	return routes
}

// planDirectRepair serves first the leaves that have needed it least, so that faulty ones cannot use up directCredit.
func (t *Tree) planDirectRepair(tracked *flight) (routes []Route) {
	if tracked.replyCount <= t.faultBound {
		// Three sets of forwarders have failed, so the cause is this node's own link, which more copies would congest.
		return nil
	}
	leaves := tracked.missing
	if tracked.replyCount >= t.quorumSize-1 {
		slices.SortStableFunc(leaves, func(a, b int) int { return t.members[a].directCount - t.members[b].directCount })
		copyCost := 1 + len(tracked.envelope.Message)/creditBytes
		count := min(len(leaves), t.directCredit/copyCost)
		isLagging := func(leaf int) bool { return t.members[leaf].directCount >= 2*silentMissCount }
		if index := slices.IndexFunc(leaves, isLagging); index >= 0 {
			// A member that needs one copy after another is probably overloaded, and more copies would add to that.
			tracked.missing = leaves[:index+1]
			count = min(count, index+1)
		}
		leaves = leaves[:count]
		t.directCredit -= count * copyCost
	}
	tracked.missing = tracked.missing[len(leaves):]
	for _, leaf := range leaves {
		t.members[leaf].directCount++
		t.members[leaf].missCounts[tracked.class]++
		routes = append(routes, Route{Member: leaf})
	}
	return routes
}
