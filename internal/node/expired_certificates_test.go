package node

import (
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Member 0 is faulty. It makes the empty member 1 lock a discarded branch, and then replays a confirmation of that branch.
func TestCatchUpTakesNoDiscardedBranchFromAReplayedCertificate(t *testing.T) {
	t.Parallel()
	for _, carrier := range []string{"Certificate", "Block.Previous", "Supply of an opening entry"} {
		t.Run(carrier, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			discarded, links, emptied := c.buildBranch("lost")[:4], c.buildBranch("kept"), c.hosts[1]
			for _, host := range c.hosts[2:] {
				host.droppedKind.Store(uint32(wire.KindSupply))
				c.storeLinks(host, links)
				c.startNode(host)
			}
			c.startNode(emptied)
			c.waitUntil("a quorum and trusted time", func() bool { return emptied.GetHealth().HasQuorum && emptied.GetHealth().HasTime })

			tip := discarded[len(discarded)-1]
			buildBlock := func(previous *evidence.Certificate, locks []evidence.Delivery) *wire.Block {
				block := wire.NewBlock(c.Roster, 0, tip.Ready.Time, wire.Items{Repetitions: []wire.Repetition{{Ready: tip.Ready.Digest}}})
				block.Previous, block.Locks = previous, locks
				return block.SignSelfProposal(c.Roster, c.NodeKeys[0])
			}
			locks := slices.Clone(discarded)
			for index, link := range locks {
				locks[index].Certificate = c.CertifyDigests(link.Ready.Time, link.Ready.Digest)
			}
			opening := c.Deliver([]evidence.Head{tip.GetHead()}, tip.Certificate.Expiry, c.SignOpening(0, 2, tip.GetHead()))
			for _, message := range []wire.Message{buildBlock(nil, locks), map[string]wire.Message{
				"Certificate":                &wire.Certificate{Certificate: tip.Certificate},
				"Block.Previous":             buildBlock(tip.Certificate, nil),
				"Supply of an opening entry": &wire.Supply{Purpose: wire.PurposePush, Deliveries: opening},
			}[carrier]} {
				c.requireNoError(emptied.inboxes.processMessage(0, wire.Append(nil, message)))
			}

			for _, host := range c.hosts[2:] {
				host.droppedKind.Store(0)
			}
			c.requireNoError(c.checkKeptRecord(emptied, 3))
		})
	}
}

// In a three-phase epoch, a lock's certificate can deliver its ancestors. In a two-phase epoch, a rejoin needs expired locks.
func TestExpiredLocksAreRemovedOnlyInAThreePhaseEpoch(t *testing.T) {
	t.Parallel()
	for group, expectedCount := range map[*testroster.Group]int{testroster.NewThreePhaseGroup(4): 0, testroster.NewGroup(4): 3} {
		locks := group.Deliver(make([]evidence.Head, 4), 1e18, group.SignOpening(0, 1, evidence.Head{}))
		locks[0].Certificate = group.CertifyDigests(locks[0].Ready.Time, locks[0].Ready.Digest)
		block, submit, reply := &wire.Block{Locks: locks}, &wire.Submit{Locks: locks}, &wire.LockReply{Chain: locks}
		for _, message := range []wire.Message{block, submit, reply} {
			removeExpiredCertificates(group.Roster, message, func(*evidence.Certificate) bool { return true })
		}
		if count := len(block.Locks) + len(submit.Locks) + len(reply.Chain); count != expectedCount {
			t.Errorf("%d locks remain if IsTwoPhase is %t, expected %d", count, group.IsTwoPhase(), expectedCount)
		}
	}
}
