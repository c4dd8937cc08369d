// Package fanout carries a relay's blocks and certificates down a tree, and the members' replies
// up, so that no member sends more than about sqrt(n) copies of each. Forwarders are untrusted:
// the relay sees who replies, sends what went missing through other forwarders, and changes the tree.
//
// Tree is the relay's side and Branch that of the other members. Both are deterministic state
// machines with no I/O, clock reads or goroutines.
package fanout

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// MinTreeMemberCount is the member count from which the extra hop costs less than the copies.
	MinTreeMemberCount = 24
	// A late reply adds lateWeight to a member's penalty and a timely one removes 1. A forwarder is
	// replaced after two failures in a row, before its leaves move to other groups after three.
	lateWeight, forwarderPenaltyLimit, leafPenaltyLimit = 4, 7, 12
)

// Never is the deadline of a state machine that has nothing to do.
const Never = time.Duration(math.MaxInt64)

// ComputeGroupSize returns the size of a forwarder's group: sqrt(memberCount), rounded up.
func ComputeGroupSize(memberCount int) int { return int(math.Ceil(math.Sqrt(float64(memberCount)))) }

// ComputeMaxGroupSize leaves room for all members in the groups of the honest forwarders.
func ComputeMaxGroupSize(memberCount int) int { return 2 * ComputeGroupSize(memberCount) }

// Route sends a message to Member, who passes it on to Leaves.
type Route struct {
	Member int
	Leaves []int
	// IsDistribution is true if Leaves are the members of other routes, who get all routes with the message.
	IsDistribution bool
}

// ListRecipients returns the members of routes to which the relay itself sends.
func ListRecipients(routes []Route) (recipients []int) {
	isDistributed := hasDistribution(routes)
	for _, route := range routes {
		if route.IsDistribution == isDistributed {
			recipients = append(recipients, route.Member)
		}
	}
	return recipients
}

func hasDistribution(routes []Route) bool {
	return slices.ContainsFunc(routes, func(route Route) bool { return route.IsDistribution })
}

type member struct {
	isReachable bool
	groupIndex  int
	// leafPenalty counts the member's late replies, and forwarderPenalty the messages that all its leaves missed.
	leafPenalty, forwarderPenalty int
	// missCounts is indexed by flight.class, and counts the direct repairs since the last
	// reply. From silentMissCount on it counts every message.
	missCounts [classCount]int
	// directCount counts the direct repairs since the member last replied before one was due.
	directCount int
}

// Tree is one relay's plan.
type Tree struct {
	faultBound, quorumSize int
	random                 *rand.Rand
	// groups partitions the other members. The first reachable member of a group is its forwarder.
	groups  [][]int
	members []member
	flights []*flight
	// distributors is nil in a small group.
	distributors *distributors
	// groupSize bounds the initial size of a group, which may double.
	groupSize int
	// slack is added to every timeout.
	slack  time.Duration
	uplink Uplink
	// votingTime is the age up to which an envelope is repaired over a slow link.
	votingTime time.Duration
	// replyTimes is indexed by flight.class: the usual time until f+1 replies.
	replyTimes [classCount]time.Duration
	// directCredit is the number of direct repairs that the relay affords for messages that have a quorum.
	// Each envelope adds groupSize.
	directCredit int
}

// NewTree returns the plan of member self, with no reachable member.
func NewTree(roster *evidence.Roster, self int, source rand.Source) *Tree {
	memberCount := roster.GetMemberCount()
	tree := &Tree{
		faultBound:   roster.GetFaultBound(),
		quorumSize:   roster.GetQuorumSize(),
		directCredit: roster.GetFaultBound(),
		votingTime:   wire.ComputeVotingTime(roster),
		random:       rand.New(source),
		members:      make([]member, memberCount),
		slack:        time.Duration(memberCount) * 64 * time.Microsecond,
	}
	tree.groupSize = ComputeGroupSize(memberCount)
	groupCount := tree.groupSize
	if roster.IsLargeGroup() {
		tree.groupSize = computeDistributorCount(memberCount)
		groupCount = (memberCount + tree.groupSize - 2) / tree.groupSize
		tree.distributors = newDistributors(tree.groupSize, groupCount)
	}
	tree.groups = make([][]int, groupCount)
	others := slices.DeleteFunc(tree.random.Perm(memberCount), func(member int) bool { return member == self })
	for index, other := range others {
		tree.appendMember(index%len(tree.groups), other)
	}
	return tree
}

// IsUsed reports whether the relays and the openers of roster use forwarders.
func IsUsed(roster *evidence.Roster) bool { return roster.GetMemberCount() >= MinTreeMemberCount }

func (t *Tree) appendMember(groupIndex, member int) {
	t.groups[groupIndex] = append(t.groups[groupIndex], member)
	t.members[member].groupIndex = groupIndex
}

// moveMember makes member the last of the group at groupIndex, and so its last choice as the forwarder.
func (t *Tree) moveMember(member, groupIndex int) {
	group := &t.groups[t.members[member].groupIndex]
	*group = slices.DeleteFunc(*group, func(other int) bool { return other == member })
	t.appendMember(groupIndex, member)
}

// SetReachable records whether the relay reaches peer.
func (t *Tree) SetReachable(peer int, isReachable bool) {
	if t.members[peer].isReachable && !isReachable {
		t.moveMember(peer, t.members[peer].groupIndex)
	}
	t.members[peer].isReachable = isReachable
}

// PlanRoutes returns the routes of a new envelope, and starts to track its replies.
func (t *Tree) PlanRoutes(now time.Duration, envelope *Envelope) []Route {
	var routes []Route
	for _, group := range t.groups {
		isUnreachable := func(member int) bool { return !t.members[member].isReachable }
		if reachable := slices.DeleteFunc(slices.Clone(group), isUnreachable); len(reachable) > 0 {
			routes = append(routes, Route{Member: reachable[0], Leaves: reachable[1:]})
		}
	}
	if t.distributors != nil && len(routes) > t.groupSize {
		routes = append(routes, t.planDistribution(routes)...)
	}
	t.directCredit = min(t.directCredit+ComputeGroupSize(len(t.members)), t.faultBound)
	t.startFlight(now, envelope, routes)
	return routes
}

// judgeLeaf moves a leaf that keeps replying late to a random group. The leaf may be the cause, so
// it affects no other member: an honest leaf stays once it has an honest forwarder.
func (t *Tree) judgeLeaf(leaf int, isLate bool) {
	if addPenalty(&t.members[leaf].leafPenalty, isLate, leafPenaltyLimit) {
		t.moveToOtherGroup(leaf)
		t.forgetRoutes(func(member, _ int) bool { return member == leaf })
	}
}

// moveToOtherGroup picks a random group with room. An empty one is the last choice,
// because no honest leaf would protect member as its forwarder.
func (t *Tree) moveToOtherGroup(member int) {
	current := t.members[member].groupIndex
	target := current
	for _, groupIndex := range t.random.Perm(len(t.groups)) {
		if size := len(t.groups[groupIndex]); groupIndex != current && size < 2*t.groupSize {
			if target = groupIndex; size > 0 {
				break
			}
		}
	}
	t.moveMember(member, target)
}

// judgeForwarder replaces a forwarder none of whose leaves reply in time. One honest leaf
// therefore protects an honest forwarder from any number of faulty ones. One without such a leaf must leave the group.
func (t *Tree) judgeForwarder(route Route, hasFailed bool) {
	if !addPenalty(&t.members[route.Member].forwarderPenalty, hasFailed, forwarderPenaltyLimit) {
		return
	}
	t.moveToOtherGroup(route.Member)
	t.forgetRoutes(func(member, forwarder int) bool { return forwarder == route.Member || member == route.Member })
	for _, leaf := range route.Leaves {
		t.members[leaf].leafPenalty = 0
	}
}

// addPenalty updates penalty, and reports whether it reached limit, which resets it.
func addPenalty(penalty *int, isFailure bool, limit int) bool {
	if !isFailure {
		*penalty = max(0, *penalty-1)
		return false
	}
	if *penalty += lateWeight; *penalty < limit {
		return false
	}
	*penalty = 0
	return true
}
