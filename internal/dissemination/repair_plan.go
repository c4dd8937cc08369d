package dissemination

import (
	"slices"
	"time"
)

// maxRepairBytes bounds what one repair adds to one uplink, unless a single copy is larger or the member is a proven
// forwarder. Receipts are also late after a drop in bandwidth, and no time message can pass the copies written by then.
const maxRepairBytes = 256 << 10

// planRepair returns the branches of the next repair of tracked.
//
// The first repair uses references, which add no load to the root's uplink. Faulty members can always seem
// to need a repair, so all others take the member's budget. Beyond that a member is repaired only if it has confirmed
// a recent message, and once the root seems to wait, since no later one has followed.
func (r *repairer) planRepair(tracked *flight) []branch {
	var (
		references []branch
		remaining  []int
	)
	if tracked.repairCount == 1 {
		references = r.listProvenForwarders(tracked)
	}
	copyLimit, directCount := r.computeCopyLimit(tracked), r.countDirectCopies(tracked)
	// The proven forwarders together take about as many members as the failed ones have, so that none needs a copy from the root.
	routeLimit := max(copyLimit, r.topology.shape.Fanout/2)
	capacity := directCount + tracked.receiptCount*copyLimit
	cost := time.Duration(len(r.budgets))
	isStalled := tracked.repairCount > maxRepairCount/2 && tracked == r.flights[len(r.flights)-1]
	// A block that no quorum has confirmed has no certificate, so after a change of relay no member needs it.
	isObsolete := tracked.isRetired && tracked.receiptCount < r.roster.GetQuorumSize()-1
	for _, member := range r.topology.random.Perm(len(r.budgets)) {
		recipient := &tracked.recipients[member]
		if recipient.parent == noParent || recipient.isDirect || recipient.isConfirmed {
			continue
		}
		isActive := r.confirmedSequences[member]+maxFlightCount > tracked.sequence
		isFree := isActive && !r.topology.vertices[member].isSilent
		if isFree && r.addRoute(references, member, recipient.parent, routeLimit) || isObsolete || len(remaining) == capacity {
			continue
		}
		if (r.budgets[member].TryCharge(r.budgetTime, cost, maxRepairCount*cost) || isStalled && isActive) &&
			!r.addRoute(references, member, recipient.parent, routeLimit) {
			remaining = append(remaining, member)
		}
	}
	references = slices.DeleteFunc(references, func(reference branch) bool { return len(reference.routes) == 0 })
	return append(references, r.planCopies(tracked, remaining, directCount)...)
}

// planSpareRoutes returns references by which each member of a tree that has carried no block yet also gets the message
// from the next forwarders of branches. A new relay's first block then needs no repair unless three in a row are faulty.
func (t *topology) planSpareRoutes(branches []branch) (references []branch) {
	const spareCount = 2
	branches = slices.DeleteFunc(slices.Clone(branches), func(top branch) bool { return len(top.routes) == 0 })
	for index, top := range branches {
		reference := branch{member: top.member, isReference: true}
		for offset := 1; offset <= spareCount && offset < len(branches); offset++ {
			for _, route := range branches[(index+offset)%len(branches)].routes {
				if len(reference.routes) < t.shape.getMaxChildCount() {
					reference.routes = append(reference.routes, Route{Member: route.Member, Parent: top.member})
				}
			}
		}
		if len(reference.routes) > 0 {
			references = append(references, reference)
		}
	}
	return references
}

// listProvenForwarders returns an empty reference for each member that has served
// tracked to over half as many members as the best. Their uplinks have sent it.
func (r *repairer) listProvenForwarders(tracked *flight) (references []branch) {
	maxServedCount := 0
	for _, recipient := range tracked.recipients {
		if recipient.isConfirmed {
			maxServedCount = max(maxServedCount, recipient.servedCount)
		}
	}
	for _, member := range r.topology.random.Perm(len(r.budgets)) {
		if recipient := &tracked.recipients[member]; recipient.isConfirmed && 2*recipient.servedCount > maxServedCount {
			references = append(references, branch{member: member, isReference: true})
		}
	}
	return references
}

// addRoute adds member to the least loaded of references whose forwarder has not failed it,
// and that has fewer than routeCount routes. It reports whether there is one.
func (r *repairer) addRoute(references []branch, member, parent, routeCount int) bool {
	var selected *branch
	for index := range references {
		reference := &references[index]
		hasFailed := reference.member == parent || r.topology.estimateDelay(member, reference.member) >= failureDelay
		if !hasFailed && len(reference.routes) < routeCount {
			selected, routeCount = reference, len(reference.routes)
		}
	}
	if selected != nil {
		selected.routes = append(selected.routes, Route{Member: member, Parent: selected.member})
	}
	return selected != nil
}

// countDirectCopies returns how many members the root may repair itself. Its unconfirmed copies may still be on its uplink.
func (r *repairer) countDirectCopies(tracked *flight) int {
	count := r.computeCopyLimit(tracked)
	isLarge := count < r.topology.shape.getMaxChildCount()
	for _, recipient := range tracked.recipients {
		if recipient.isDirect && !recipient.isConfirmed && recipient.parent != r.topology.root && isLarge {
			count--
		}
	}
	// Without its children's receipts the cause may be the root's own uplink, which more copies would congest.
	return max(0, min(count, 1+2*tracked.childReceiptCount))
}

// computeCopyLimit returns the number of copies of tracked that one repair may add to one uplink.
func (r *repairer) computeCopyLimit(tracked *flight) int {
	return min(max(1, maxRepairBytes/len(tracked.message)), r.topology.shape.getMaxChildCount())
}

// planCopies sends to the first directCount of members directly, and spreads the others over the members that have the message.
func (r *repairer) planCopies(tracked *flight, members []int, directCount int) (branches []branch) {
	for _, member := range members[:min(len(members), directCount)] {
		branches = append(branches, branch{member: member})
		tracked.recipients[member].isDirect = true
	}
	members = members[len(branches):]
	isMissing := func(member int) bool { return !tracked.recipients[member].isConfirmed }
	holders := slices.DeleteFunc(r.topology.random.Perm(len(r.budgets)), isMissing)
	for index, holder := range holders[:min(len(holders), len(members))] {
		reference := branch{member: holder, isReference: true}
		for ; index < len(members); index += len(holders) {
			reference.routes = append(reference.routes, Route{Member: members[index], Parent: holder})
		}
		branches = append(branches, reference)
	}
	return branches
}

// repairLaterFlights has the source of a receipt that shows a loss also send member the messages that took the same
// route since. Their own timeouts would bring them after the first message through the new parent, and so out of order.
func (r *repairer) repairLaterFlights(member int, received receipt, send func(*flight, []branch)) {
	source, parent := received.source, r.topology.vertices[member].parent
	if source == r.topology.root || source == member || source == parent || parent == noParent {
		return
	}
	for _, later := range r.flights {
		recipient := &later.recipients[member]
		if later.sequence > received.sequence && later.repairCount == 0 && recipient.parent == parent &&
			!recipient.isConfirmed && !recipient.isDirect && !recipient.isRepairedEarly {
			recipient.isRepairedEarly = true
			send(later, []branch{{member: source, routes: []Route{{Member: member, Parent: source}}, isReference: true}})
		}
	}
}
