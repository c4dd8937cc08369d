package fanout

import (
	"math"
	"slices"
)

// distributors are the top level of a large group's tree. Each passes the relay's request on to some
// forwarders, so that no member sends more than about cbrt(n) copies. A distributor is also in a group.
type distributors struct {
	// members is indexed by slot. An element is noMember until the slot is next used.
	members []int
	// slots is indexed by group.
	slots []int
}

func computeDistributorCount(memberCount int) int {
	return int(math.Ceil(math.Cbrt(float64(memberCount))))
}

func newDistributors(slotCount, groupCount int) *distributors {
	created := &distributors{members: slices.Repeat([]int{noMember}, slotCount)}
	for groupIndex := range groupCount {
		created.slots = append(created.slots, groupIndex%slotCount)
	}
	return created
}

func (d *distributors) countGroups(slot int) (count int) {
	for _, other := range d.slots {
		if other == slot {
			count++
		}
	}
	return count
}

// planDistribution returns the routes from the distributors to the forwarders of routes, who outnumber the slots.
func (t *Tree) planDistribution(routes []Route) []Route {
	upper := make([]Route, len(t.distributors.members))
	for _, route := range routes {
		slot := t.distributors.slots[t.members[route.Member].groupIndex]
		distributor := &t.distributors.members[slot]
		if *distributor == noMember || !t.members[*distributor].isReachable {
			*distributor = t.pickDistributor()
		}
		upper[slot].Member, upper[slot].IsDistribution = *distributor, true
		upper[slot].Leaves = append(upper[slot].Leaves, route.Member)
	}
	return slices.DeleteFunc(upper, func(route Route) bool { return !route.IsDistribution })
}

// pickDistributor returns a random reachable member that is no distributor yet.
func (t *Tree) pickDistributor() int {
	order := t.random.Perm(len(t.members))
	return order[slices.IndexFunc(order, func(member int) bool {
		return t.members[member].isReachable && !slices.Contains(t.distributors.members, member)
	})]
}

// moveGroup gives a random other distributor to a group of which no member has replied. Its forwarder
// may be the cause, so a distributor is replaced only when it has lost all its groups.
func (t *Tree) moveGroup(groupIndex int) {
	upper := t.distributors
	slot := &upper.slots[groupIndex]
	previous := *slot
	for _, next := range t.random.Perm(len(upper.members)) {
		if next != previous && upper.countGroups(next) < ComputeMaxGroupSize(len(t.members)) {
			*slot = next
			break
		}
	}
	if upper.countGroups(previous) == 0 {
		upper.members[previous] = noMember
	}
	t.forgetRoutes(func(member, _ int) bool { return t.members[member].groupIndex == groupIndex })
}
