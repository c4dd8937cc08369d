package dissemination

import (
	"cmp"
	"slices"
)

// Each copy moves forwarderRecord.lossRate by 1/lossSampleCount.
const lossSampleCount = 4

// forwarderRecord is what the root of a large group knows of a member as a forwarder, from all of its children together.
// With pairs alone, each of hundreds of members would try each faulty forwarder, and every block would need a repair.
type forwarderRecord struct {
	// lossRate is the recent share of the copies that have not reached the member's children first.
	lossRate float64
	// isSilent is true from a message that the member has not confirmed, even after a repair, until its next receipt.
	isSilent bool
}

func (r *forwarderRecord) recordCopy(isLost bool) {
	if r.lossRate -= r.lossRate / lossSampleCount; isLost {
		r.lossRate += 1.0 / lossSampleCount
	}
}

// estimateLossDelay returns the delay that lossRate implies, or 0 if a single loss explains that.
func (r *forwarderRecord) estimateLossDelay() float64 {
	if r.lossRate <= 1.0/lossSampleCount {
		return 0
	}
	return r.lossRate * lossDelay
}

func (v *vertex) canForward() bool {
	return !v.isSilent && (v.estimateLossDelay() == 0 || v.servedChildCount > 0)
}

// replaceForwarders moves the members that cannot forward to the last level. Timely members take their positions below the root.
// A late one must not, since faulty members that withhold their receipts would take them all. Those can also claim
// losses below any forwarder, so a former one gets another turn after all others.
func (t *topology) replaceForwarders() {
	for member := range t.vertices {
		if vertex := &t.vertices[member]; vertex.depth < t.shape.Depth && !vertex.canForward() {
			t.detachMember(member)
		}
	}
	if t.vertices[t.root].childCount >= t.shape.Fanout {
		return
	}
	timely := slices.DeleteFunc(t.random.Perm(len(t.vertices)), func(member int) bool {
		vertex := &t.vertices[member]
		return vertex.depth < t.shape.Depth || vertex.lastDelay > 0 || vertex.isSilent
	})
	slices.SortStableFunc(timely, func(left, right int) int { return cmp.Compare(t.vertices[left].lossRate, t.vertices[right].lossRate) })
	for _, member := range timely[:min(len(timely), t.shape.Fanout-t.vertices[t.root].childCount)] {
		t.moveMember(member, t.root)
		t.vertices[member].lossRate = 0
	}
}

// sortBranches gives the order of the copies: the largest branch first, and the silent members last in each.
func (t *topology) sortBranches(branches []branch) {
	slices.SortStableFunc(branches, func(left, right branch) int { return len(right.routes) - len(left.routes) })
	for _, sorted := range branches {
		isSilent := func(route Route) bool { return t.vertices[route.Member].isSilent }
		silent := slices.DeleteFunc(slices.Clone(sorted.routes), func(route Route) bool { return !isSilent(route) })
		copy(sorted.routes[len(slices.DeleteFunc(sorted.routes, isSilent)):], silent)
	}
}
