package dissemination

import (
	"math"
	"math/rand/v2"
	"slices"
)

const (
	noParent = -1
	// maxDelay bounds the effect of one message that the parent delivers.
	maxDelay = 16.0
	// lossDelay stands for a message that the parent does not deliver first. It adds maxDelay to the mean
	// at once, so that no jitter makes a parent that delivers look worse than one that does not.
	lossDelay = 2 * maxDelay
	// A parent fails a member from a mean of failureDelay on. The order of the copies on slow uplinks explains less.
	failureDelay = maxDelay / 2
	// A mean delay covers about the last maxSampleCount messages. It starts with initialSampleCount timely ones.
	initialSampleCount, maxSampleCount = 4, 64
	// switchMargin is how much less, both relative and absolute, a parent's mean delay must be for a member to move there.
	switchMargin = 0.2
)

// meanDelay is how late a member gets messages through one parent, in units of the tolerance of recordDelays.
type meanDelay struct {
	value       float64
	sampleCount int
}

// vertex is a member in the root's tree.
type vertex struct {
	isAvailable bool
	// parent is noParent for the root, and for a member that is unavailable or waits to be attached.
	parent, depth int
	// 0 <= timelyChildCount <= servedChildCount <= childCount <= Shape.getMaxChildCount.
	// They count the children whose lastDelay is 0, and below lossDelay.
	childCount, servedChildCount, timelyChildCount int
	// lastDelay is that of the last message through parent, and lossDelay before the first.
	lastDelay float64
	// hasLostMessage is true once a child has not got a message through this member.
	hasLostMessage bool
	// isPromoted is true once this member has become a child of the root because all forwarders seemed to fail it.
	isPromoted bool
	forwarderRecord
	// delays is indexed by parent.
	delays map[int]meanDelay
}

// topology chooses each member's parent. A late message is the fault of the member or of one above it, and the
// root cannot tell which. So it counts only against that pair: a faulty member can move no member but itself and
// those below it, and an honest one stays once all above it are honest.
type topology struct {
	root     int
	shape    Shape
	random   *rand.Rand
	vertices []vertex
	// hasChanged is true if a member has got a new parent, unless that was for lack of its receipt.
	hasChanged bool
	// replacesForwarders is true in a large group, where each block that needs a repair takes several times as long.
	replacesForwarders bool
}

// branch is a child of the root, and the routes to the members below it.
type branch struct {
	member int
	routes []Route
	// isReference is true if member is to use its own copy of the message.
	isReference bool
}

func newTopology(memberCount, root int, shape Shape, random *rand.Rand) *topology {
	vertices := slices.Repeat([]vertex{{parent: noParent, lastDelay: lossDelay}}, memberCount)
	return &topology{root: root, shape: shape, random: random, vertices: vertices}
}

func (t *topology) setAvailable(member int, isAvailable bool) {
	if t.vertices[member].isAvailable = isAvailable; !isAvailable {
		t.detachMember(member)
	}
}

// listBranches attaches the members that wait for a parent, and returns the branches.
func (t *topology) listBranches() (branches []branch) {
	if t.replacesForwarders {
		t.replaceForwarders()
	}
	for _, member := range t.random.Perm(len(t.vertices)) {
		if vertex := &t.vertices[member]; vertex.isAvailable && vertex.parent == noParent {
			parent, _ := t.findParent(member)
			t.attachMember(member, parent)
			t.hasChanged = true
		}
	}
	routes := make([][]Route, len(t.vertices))
	for member, vertex := range t.vertices {
		if vertex.parent != noParent && vertex.parent != t.root {
			top := vertex.parent
			for t.vertices[top].parent != t.root {
				top = t.vertices[top].parent
			}
			routes[top] = append(routes[top], Route{Member: member, Parent: vertex.parent})
		}
	}
	for member, vertex := range t.vertices {
		if vertex.parent == t.root {
			branches = append(branches, branch{member: member, routes: routes[member]})
		}
	}
	if t.replacesForwarders {
		t.sortBranches(branches)
	}
	return branches
}

// findParent returns the parent with room through which member has the least estimateDelay.
// It draws among equal ones, and favors those that have timely children and are far from full.
func (t *topology) findParent(member int) (parent int, delay float64) {
	const untriedWeight = 0.25
	vertex, maxChildCount := &t.vertices[member], t.shape.getMaxChildCount()
	if t.vertices[t.root].childCount < t.shape.Fanout && (!t.replacesForwarders || vertex.delays == nil) {
		return t.root, 0
	}
	parent, delay, leastDraw := t.root, math.Inf(1), 0.0
	for index := range t.vertices {
		candidate := &t.vertices[index]
		if candidate.parent == noParent || candidate.depth == t.shape.Depth || candidate.childCount == maxChildCount ||
			!candidate.canForward() || index == member || index == vertex.parent || candidate.parent == member {
			continue
		}
		room := 1 - float64(candidate.childCount)/float64(maxChildCount)
		draw := t.random.ExpFloat64() / ((untriedWeight + float64(candidate.timelyChildCount)) * room * room)
		candidateDelay := t.estimateDelay(member, index)
		if candidateDelay < delay || candidateDelay == delay && draw < leastDraw {
			parent, delay, leastDraw = index, candidateDelay, draw
		}
	}
	return parent, delay
}

// estimateDelay returns the mean delay of member through parent, which is 0 for an untried one. But no member
// tries a parent that has lost a message and serves few, unless its own fails. Faulty children can cause only the loss.
// Any faulty member can have itself promoted, so one that serves nobody is tried only after the other forwarders.
func (t *topology) estimateDelay(member, parent int) float64 {
	mean, isTried := t.vertices[member].delays[parent]
	switch candidate := &t.vertices[parent]; {
	case candidate.estimateLossDelay() > mean.value && candidate.servedChildCount < t.shape.Fanout/2:
		return candidate.estimateLossDelay()
	case !isTried && candidate.hasLostMessage && !t.replacesForwarders && candidate.servedChildCount < t.shape.Fanout/2:
		return failureDelay
	case !isTried && candidate.isPromoted && candidate.servedChildCount == 0:
		return failureDelay * 3 / 4
	case mean.value < switchMargin:
		return 0
	}
	return mean.value
}

// recordDelay notes a message that was routed to member through parent, and moves member if another parent is better.
func (t *topology) recordDelay(member, parent int, delay float64, isConfirmed bool) {
	vertex := &t.vertices[member]
	if vertex.delays == nil {
		vertex.delays = map[int]meanDelay{}
	}
	if t.replacesForwarders && !vertex.isSilent {
		t.vertices[parent].recordCopy(delay == lossDelay)
	}
	mean := vertex.delays[parent]
	if delay == lossDelay {
		mean.value += maxDelay
		t.vertices[parent].hasLostMessage = true
	} else {
		mean.sampleCount = min(max(mean.sampleCount, initialSampleCount)+1, maxSampleCount)
		mean.value += (delay - mean.value) / float64(mean.sampleCount)
	}
	if vertex.delays[parent] = mean; vertex.parent != parent || parent == t.root {
		return
	}
	if t.setLastDelay(member, delay); delay == 0 || mean.value < switchMargin {
		return
	}
	next, nextDelay := t.findParent(member)
	switch leastDelay := min(mean.value, nextDelay); {
	case isConfirmed && leastDelay >= failureDelay && isBetter(vertex.delays[t.root].value, leastDelay) && t.makeRoomAtRoot():
		// Every forwarder has failed member. As a child of the root it can serve the others that they fail.
		t.moveMember(member, t.root)
		vertex.isPromoted = true
	case isBetter(nextDelay, mean.value):
		t.moveMember(member, next)
		t.hasChanged = t.hasChanged || isConfirmed
	}
}

// takeChange returns and clears hasChanged.
func (t *topology) takeChange() (hasChanged bool) {
	hasChanged, t.hasChanged = t.hasChanged, false
	return hasChanged
}

func isBetter(delay, other float64) bool { return delay*(1+switchMargin)+switchMargin <= other }

// makeRoomAtRoot reports whether the root can take another child, if need be in exchange for a childless one.
func (t *topology) makeRoomAtRoot() bool {
	hasRoom := func() bool { return t.vertices[t.root].childCount < t.shape.getMaxChildCount() }
	for _, member := range t.random.Perm(len(t.vertices)) {
		if vertex := &t.vertices[member]; !hasRoom() && vertex.parent == t.root && vertex.childCount == 0 {
			t.detachMember(member)
		}
	}
	return hasRoom()
}

func (t *topology) moveMember(member, parent int) {
	t.detachMember(member)
	t.attachMember(member, parent)
}

func (t *topology) attachMember(member, parent int) {
	t.vertices[member].parent, t.vertices[member].depth = parent, t.vertices[parent].depth+1
	t.vertices[parent].childCount++
}

// detachMember leaves member and all below it without a parent.
func (t *topology) detachMember(member int) {
	vertex := &t.vertices[member]
	if vertex.parent == noParent {
		return
	}
	for child := 0; vertex.childCount > 0; child++ {
		if t.vertices[child].parent == member {
			t.detachMember(child)
		}
	}
	t.setLastDelay(member, lossDelay)
	t.vertices[vertex.parent].childCount--
	vertex.parent = noParent
}

func (t *topology) setLastDelay(member int, delay float64) {
	vertex := &t.vertices[member]
	parent := &t.vertices[vertex.parent]
	parent.countChild(vertex.lastDelay, -1)
	parent.countChild(delay, 1)
	vertex.lastDelay = delay
}

func (v *vertex) countChild(lastDelay float64, increment int) {
	if lastDelay == 0 {
		v.timelyChildCount += increment
	}
	if lastDelay < lossDelay {
		v.servedChildCount += increment
	}
}
