package dissemination

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func buildTopology(memberCount int, seed uint64) *topology {
	built := newTopology(memberCount, root, ComputeShape(memberCount), rand.New(rand.NewPCG(seed, 0)))
	for member := root + 1; member < memberCount; member++ {
		built.setAvailable(member, true)
	}
	built.listBranches()
	return built
}

func TestNoForwarderStartsFull(t *testing.T) {
	for seed := range uint64(100) {
		for _, vertex := range buildTopology(61, seed).vertices {
			if vertex.childCount > 12 {
				t.Fatalf("seed %d: a forwarder has %d children, expected at most 12", seed, vertex.childCount)
			}
		}
	}
}

// Faulty members can claim that every forwarder fails them, and so take all the room at the root.
func TestMemberThatAllForwardersFailBecomesAChildOfTheRoot(t *testing.T) {
	tree := buildTopology(61, 1)
	findLeaf := func() int {
		return slices.IndexFunc(tree.vertices, func(leaf vertex) bool { return leaf.parent > root })
	}
	member := findLeaf()
	for ; tree.vertices[root].childCount < 16; member = findLeaf() {
		tree.moveMember(member, root)
	}
	for count := 0; tree.vertices[member].parent != root; count++ {
		if count == 100 {
			t.Fatalf("member %d is no child of the root after %d losses", member, count)
		}
		tree.recordDelay(member, tree.vertices[member].parent, maxDelay, true)
	}
	if count := tree.vertices[root].childCount; count != 16 {
		t.Errorf("the root has %d children, expected 16", count)
	}
}
