package voter

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/commit"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/durable"
)

// Each pass over a chain allocates, so an allocation count bounds the passes independently of the host's speed.
func requireMaxAllocations(t *testing.T, maxCount int, action func()) {
	t.Helper()
	roletest.RequireBetween(t, "allocation count", int(testing.AllocsPerRun(10, action)), 0, maxCount)
}

func startNodeWithLongChain(t *testing.T) (node *testedNode, tip *evidence.Link) {
	t.Helper()
	node, root := startNode(t)
	links := node.BuildOpeningLinks(roletest.Sender, root, chain.MaxLength-1)
	node.supply(links...)
	return node, node.lock(links[len(links)-1])
}

func TestEntryAboveLongChainCausesNoPassForEachLink(t *testing.T) {
	node, tip := startNodeWithLongChain(t)
	node.requireAccepted(node.signOpening(tip.Ready.Incarnation+1, tip))
	for _, entry := range []evidence.Entry{node.signOpening(tip.Ready.Incarnation+1, tip), tip.Ready} {
		node.requireRejected(entry)
		requireMaxAllocations(t, chain.MaxLength/2, func() { node.voter.AcceptEntry(entry) })
	}
}

func TestWriteWithinLockLimitMeasuresNoLocks(t *testing.T) {
	node, _ := startNodeWithLongChain(t)
	requireMaxAllocations(t, 0, node.offloader.OffloadLocks)
}

func TestCertifiedEntriesAboveGapAreVisitedOnce(t *testing.T) {
	node, root := startNode(t)
	links := node.BuildOpeningLinks(roletest.Sender, root, chain.MaxLength)
	node.lock(links[0])
	for _, link := range slices.Backward(links[2:]) {
		node.certify(link)
	}
	requireMaxAllocations(t, 3*chain.MaxLength, func() { node.ledger.CertifyHeldChains(roletest.Sender) })
	node.supply(links[1])
	node.ledger.CertifyHeldChains(roletest.Sender)
	roletest.RequireEqual(t, "certified height", node.query().Height, chain.GetTip(links).Height)
}

// listKeptLocks applies the release rule to locks by brute force, for each opening entry of links in turn.
func listKeptLocks(locks, links []*evidence.Link) []*evidence.Link {
	for index, link := range links {
		if link.GetOpening() == nil {
			continue
		}
		var kept []*evidence.Link
		for _, lock := range slices.Backward(locks) {
			isAncestor := slices.ContainsFunc(kept, func(other *evidence.Link) bool { return other.Ready.Predecessor == lock.Ready.Digest })
			if isAncestor || lock.Ready.Incarnation >= link.Ready.Incarnation || chain.FindLink(links[:index], lock.Ready.Digest) != nil {
				kept = slices.Insert(kept, 0, lock)
			}
		}
		locks = kept
	}
	return slices.Clone(locks)
}

func TestLocksOfRandomTreesMatchBruteForce(t *testing.T) {
	for seed := range uint64(20) {
		node, root := startNode(t)
		random, stream := rand.New(rand.NewPCG(seed, 0)), node.state.streams[roletest.Sender]
		paths := [][]*evidence.Link{{root}}
		for range 24 {
			path := paths[random.IntN(len(paths))]
			parent := path[len(path)-1]
			link := node.signBatchLink(parent)
			if random.IntN(3) > 0 {
				link = node.signOpeningLink(parent.Ready.Incarnation+1+random.Uint64N(3), parent)
			}
			paths = append(paths, append(slices.Clone(path), link))
		}
		pickChain := func() []*evidence.Link { return paths[1+random.IntN(len(paths)-1)][1:] }
		for range 100 {
			node.state.lockChain(stream, pickChain())
			node.offloader.stripLocks(pickChain())
			links := pickChain()
			expectedLocks, expectedPromise := listKeptLocks(stream.links, links), max(stream.promise, chain.GetTip(links).Incarnation)
			node.state.applyOpenings(stream, links)
			roletest.RequireElements(t, "locks", stream.links, expectedLocks...)
			roletest.RequireEqual(t, "promise", stream.promise, expectedPromise)
			counted, expectedBytes := commit.CertificateSet{}, int64(0)
			for _, lock := range slices.DeleteFunc(expectedLocks, durable.IsStripped) {
				expectedBytes += chain.GetPayloadSize(lock.Subject) + counted.AddCertificate(lock.Echo)
			}
			roletest.RequireEqual(t, "lock bytes", node.offloader.GetLockBytes(), expectedBytes)
		}
	}
}
