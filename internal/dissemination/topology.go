package dissemination

import (
	"math"
	"math/rand/v2"
	"slices"
)

const (
	noParent = -1
	// maxDelay bounds the effect of one message, and is the delay of one that is never confirmed.
	maxDelay = 16.0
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
	// 0 <= timelyChildCount <= childCount <= Shape.getMaxChildCount. It counts the children with isTimely.
	childCount, timelyChildCount int
	// isTimely is true if the last message came in time through parent.
	isTimely bool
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
}

// branch is a child of the root, and the routes to the members below it.
type branch struct {
	member int
	routes []Route
}

func newTopology(memberCount, root int, shape Shape, random *rand.Rand) *topology {
	vertices := slices.Repeat([]vertex{{parent: noParent}}, memberCount)
	return &topology{root: root, shape: shape, random: random, vertices: vertices}
}

func (t *topology) setAvailable(member int, isAvailable bool) {
	if t.vertices[member].isAvailable = isAvailable; !isAvailable {
		t.detachMember(member)
	}
}

// listBranches attaches the members that wait for a parent, and returns the branches.
func (t *topology) listBranches() (branches []branch) {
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
	return branches
}

// findParent returns the parent with room through which member has the least mean delay, which is 0 for an untried one.
// It draws among equal ones, and favors those that have timely children and are far from full.
func (t *topology) findParent(member int) (parent int, delay float64) {
	const untriedWeight = 0.25
	vertex, maxChildCount := &t.vertices[member], t.shape.getMaxChildCount()
	if t.vertices[t.root].childCount < t.shape.Fanout {
		return t.root, 0
	}
	parent, delay, leastDraw := t.root, math.Inf(1), 0.0
	for index := range t.vertices {
		candidate := &t.vertices[index]
		if candidate.parent == noParent || candidate.depth == t.shape.Depth || candidate.childCount == maxChildCount ||
			index == member || index == vertex.parent || candidate.parent == member {
			continue
		}
		room := 1 - float64(candidate.childCount)/float64(maxChildCount)
		draw := t.random.ExpFloat64() / ((untriedWeight + float64(candidate.timelyChildCount)) * room * room)
		candidateDelay := vertex.delays[index].value
		if candidateDelay < switchMargin {
			candidateDelay = 0
		}
		if candidateDelay < delay || candidateDelay == delay && draw < leastDraw {
			parent, delay, leastDraw = index, candidateDelay, draw
		}
	}
	return parent, delay
}

// recordDelay notes a message that was routed to member through parent, and moves member if another parent is better.
func (t *topology) recordDelay(member, parent int, delay float64, isConfirmed bool) {
	vertex := &t.vertices[member]
	if vertex.delays == nil {
		vertex.delays = map[int]meanDelay{}
	}
	mean := vertex.delays[parent]
	mean.sampleCount = min(max(mean.sampleCount, initialSampleCount)+1, maxSampleCount)
	mean.value += (delay - mean.value) / float64(mean.sampleCount)
	if vertex.delays[parent] = mean; vertex.parent != parent || parent == t.root {
		return
	}
	if t.setTimely(member, delay == 0); delay == 0 || mean.value < switchMargin {
		return
	}
	next, nextDelay := t.findParent(member)
	switch {
	case nextDelay > 0 && isConfirmed && isBetter(vertex.delays[t.root].value, min(mean.value, nextDelay)) && mean.value > 1 &&
		t.makeRoomAtRoot():
		// Every forwarder has failed member. As a child of the root it can serve the others that they fail.
		t.moveMember(member, t.root)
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
	t.setTimely(member, false)
	t.vertices[vertex.parent].childCount--
	vertex.parent = noParent
}

func (t *topology) setTimely(member int, isTimely bool) {
	vertex := &t.vertices[member]
	if count := &t.vertices[vertex.parent].timelyChildCount; isTimely && !vertex.isTimely {
		*count++
	} else if !isTimely && vertex.isTimely {
		*count--
	}
	vertex.isTimely = isTimely
}
