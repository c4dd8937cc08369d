package dissemination

import (
	"slices"
	"time"
)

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
		if isActive && r.addRoute(references, member, recipient.parent) || isObsolete {
			continue
		}
		if (r.budgets[member].TryCharge(r.budgetTime, cost, maxRepairCount*cost) || isStalled && isActive) &&
			!r.addRoute(references, member, recipient.parent) {
			remaining = append(remaining, member)
		}
	}
	references = slices.DeleteFunc(references, func(reference branch) bool { return len(reference.routes) == 0 })
	return append(references, r.planCopies(tracked, remaining)...)
}

// planSpareRoutes returns references by which each member of a tree that has served nobody yet also gets the message
// from the next forwarders of branches. A new relay's first block then needs no repair unless three in a row are faulty.
func (t *topology) planSpareRoutes(branches []branch) (references []branch) {
	const spareCount = 2
	if slices.ContainsFunc(branches, func(top branch) bool { return t.vertices[top.member].servedChildCount > 0 }) {
		return nil
	}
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

// addRoute adds member to the least loaded of references whose forwarder has not failed it, and reports whether there is one.
func (r *repairer) addRoute(references []branch, member, parent int) bool {
	var selected *branch
	routeCount := r.topology.shape.getMaxChildCount()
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

// planCopies sends to the first of members directly, and to the others through members that have the message.
func (r *repairer) planCopies(tracked *flight, members []int) (branches []branch) {
	maxCount := r.topology.shape.getMaxChildCount()
	// Without its children's receipts the cause may be the root's own uplink, which more copies would congest.
	for _, member := range members[:min(len(members), maxCount, 1+2*tracked.childReceiptCount)] {
		branches = append(branches, branch{member: member})
		tracked.recipients[member].isDirect = true
	}
	isMissing := func(member int) bool { return !tracked.recipients[member].isConfirmed }
	forwarders := slices.DeleteFunc(r.topology.random.Perm(len(r.budgets)), isMissing)
	for group := range slices.Chunk(members[len(branches):], maxCount) {
		if len(forwarders) == 0 {
			break
		}
		forwarded := branch{member: forwarders[0]}
		for _, member := range group {
			forwarded.routes = append(forwarded.routes, Route{Member: member, Parent: forwarded.member})
		}
		branches, forwarders = append(branches, forwarded), forwarders[1:]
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
