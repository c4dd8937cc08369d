package voter

import (
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestVoteLeavesOnlyAfterTheSync(t *testing.T) {
	node, root := startNode(t)
	link := node.signBatchLink(root)
	for _, buildBlock := range []func() *wire.Block{
		func() *wire.Block { return node.buildBlock([]evidence.Entry{link.Subject}) },
		func() *wire.Block {
			node.ledger.AbsorbLinks(node.CertifyChain(link))
			return node.buildBlock(nil, wire.Confirmation{Sender: roletest.Sender, Ready: link.Ready.Digest})
		},
	} {
		node.votes = nil
		block := buildBlock()
		node.voter.HandleBlock(block)
		node.Writes.TakeWrite()
		node.voter.HandleBlock(block)
		roletest.RequireEqual(t, "vote count before the sync", len(node.votes), 0)
		node.Writes.ConfirmSync()
		roletest.RequireEqual(t, "vote count after the sync", len(node.votes), 2)
	}
}

func TestVoteIsSignedAndJudgesEachItem(t *testing.T) {
	node, root := startNode(t)
	block := node.buildBlock([]evidence.Entry{node.signOpening(1, nil), node.signBatch(root, 1)},
		wire.Confirmation{Sender: roletest.Other}, wire.Confirmation{Sender: roletest.Sender, Ready: root.Ready.Digest})
	vote := node.takeVote(block)
	roletest.RequireElements(t, "verdicts",
		[]bool{vote.Accepts(0), vote.Accepts(1), vote.Accepts(2), vote.Accepts(3)}, false, true, false, true)
	roletest.RequireEqual(t, "interval", vote.Interval, node.Member.Now.Time)
	roletest.RequireEqual(t, "validity", node.VerifySignatures([]evidence.SignatureCheck{node.BuildVoteCheck(block.Digest, vote)}), true)
	roletest.RequireElements(t, "counts", []uint64{node.voter.VoteCount, node.voter.RejectionCount}, 1, 2)
}

func TestVoterAbstains(t *testing.T) {
	for name, prepare := range map[string]func(*testedNode){
		"before its rejoin":    func(n *testedNode) { n.isRejoined = false },
		"without trusted time": func(n *testedNode) { n.Member.Now.HasTime = false },
		"at the expiry":        func(n *testedNode) { n.Member.Now.Time.Latest = n.GetTime().Add(n.Limits.BlockLifetime / 2) },
		"before the lifetime":  func(n *testedNode) { n.Member.Now.Time.Earliest = n.GetTime().Add(-n.Limits.BlockLifetime/2 - 1) },
	} {
		t.Run(name, func(t *testing.T) {
			node, root := startNode(t)
			block := node.buildBlock([]evidence.Entry{node.signBatch(root, 1)})
			prepare(node)
			node.voter.HandleBlock(block)
			node.flush()
			roletest.RequireEqual(t, "count of votes and locks", len(node.votes)+node.state.CountLocks(roletest.Sender), 0)
		})
	}
}

func TestVoterConfirms(t *testing.T) {
	runClauses(t, clauses{
		"no mere lock":     func(n *testedNode, root *evidence.Link) { n.requireConfirmation(n.lock(n.signBatchLink(root)), false) },
		"a delivered head": func(n *testedNode, root *evidence.Link) { n.requireConfirmation(root, true) },
		"every certified link, whatever the promise and after a restart": func(n *testedNode, root *evidence.Link) {
			links := n.BuildBatchLinks(root, 2, 1)
			n.requireAccepted(n.signOpening(2, root))
			n.certify(links...)
			n.restart()
			n.requireConfirmation(links[0], true)
			n.requireConfirmation(links[1], true)
			n.requireConfirmation(n.BuildLink(root, links[0].Subject), false)
		},
		"despite a fork": func(n *testedNode, root *evidence.Link) {
			first, second := n.signBatchLink(root), n.signBatchLink(root)
			n.merge(wire.Summary{Fork: []*evidence.Ready{first.Ready, second.Ready}})
			n.requireConfirmation(n.certify(first), true)
		},
	})
}

// countAccepted returns how many subjects of links the node accepts.
func (n *testedNode) countAccepted(links []*evidence.Link) (count int) {
	for _, link := range links {
		if n.isAccepted(link.Subject) {
			count++
		}
	}
	return count
}

func TestVoterBoundsASender(t *testing.T) {
	runClauses(t, clauses{
		"in echo locks": func(n *testedNode, root *evidence.Link) {
			roletest.RequireEqual(n.T, "accepted count", n.countAccepted(n.BuildBatchLinks(root, chain.MaxLength, 1)), chain.MaxBatchCount)
		},
		"in echoed bytes": func(n *testedNode, root *evidence.Link) {
			links := n.BuildBatchLinks(root, chain.MaxBatchCount, evidence.MaxBodySize)
			roletest.RequireEqual(n.T, "accepted count",
				int64(n.countAccepted(links)), n.Limits.WindowBytes/int64(links[0].GetBatch().Size))
		},
		"in sequences": func(n *testedNode, root *evidence.Link) {
			head := root.GetHead()
			head.LastSequence += uint64(n.Limits.WindowBytes)
			n.requireRejected(n.SignBatch(roletest.Sender, head, n.GetTime(), evidence.Content{Body: []byte{1}}))
		},
		"in bytes per second": func(n *testedNode, root *evidence.Link) {
			n.Limits.SenderBytesPerSecond = 1 << 10
			link := n.BuildBatchLinks(root, 1, evidence.MaxBodySize)[0]
			for n.isAccepted(link.Subject) {
				roletest.RequireBetween(n.T, "echoed bytes", int64(link.Ready.Height)*evidence.MaxBodySize, 0, 3*n.Limits.WindowBytes)
				link = n.BuildBatchLinks(n.deliver(link), 1, evidence.MaxBodySize)[0]
			}
			n.AdvanceTime(time.Hour)
			n.requireAccepted(link.Subject)
		},
		"in opening entries per second": func(n *testedNode, root *evidence.Link) {
			incarnation := uint64(2)
			for ; n.isAccepted(n.signOpening(incarnation, root)); incarnation++ {
				roletest.RequireBetween(n.T, "incarnation", incarnation, 2, 20)
			}
			n.AdvanceTime(chain.OpeningInterval)
			n.requireAccepted(n.signOpening(incarnation, root))
		},
		"in links, and keeps the last height certifiable": func(n *testedNode, root *evidence.Link) {
			links := n.BuildOpeningLinks(roletest.Sender, root, chain.MaxLength+1)
			n.supply(links...)
			n.requireRejected(links[chain.MaxLength].Ready)
			n.requireRejected(links[chain.MaxLength].Subject)
			n.requireAccepted(links[chain.MaxLength-1].Ready)
		},
		"in locked batches": func(n *testedNode, root *evidence.Link) {
			links := n.BuildBatchLinks(root, chain.MaxBatchCount+1, 1)
			n.supply(links...)
			n.requireRejected(links[chain.MaxBatchCount].Ready)
			n.requireAccepted(links[chain.MaxBatchCount-1].Ready)
		},
	})
}

func TestVoterRejectsAFalseAncestry(t *testing.T) {
	runClauses(t, clauses{
		"of an opening entry's position": func(n *testedNode, root *evidence.Link) {
			head := root.GetHead()
			head.LastSequence++
			n.requireRejected(n.SignOpening(roletest.Sender, 2, head))
		},
		"of an opening entry's incarnation": func(n *testedNode, root *evidence.Link) {
			link := n.signOpeningLink(2, root)
			n.supply(link)
			n.requireRejected(n.signOpening(2, link))
			n.requireAccepted(n.signBatch(root, 1))
		},
		"of a batch's opening entry or incarnation": func(n *testedNode, root *evidence.Link) {
			n.requireRejected(n.signBatch(n.signOpeningLink(1, nil), 1))
			head := root.GetHead()
			head.Incarnation++
			n.requireRejected(n.SignBatch(roletest.Sender, head, n.GetTime(), evidence.Content{Body: []byte{1}}))
		},
	})
}

func TestRepeatedEntryIsNotWrittenAgain(t *testing.T) {
	node, root := startNode(t)
	link := node.signBatchLink(root)
	node.supply(link)
	for _, entry := range []evidence.Entry{link.Subject, link.Ready, node.signOpening(2, link)} {
		node.requireAccepted(entry)
		roletest.RequireEqual(t, "acceptance", node.voter.AcceptEntry(entry), true)
		roletest.RequireEqual(t, "HasWrite", node.Writes.HasWrite(), false)
	}
}

func TestSequenceIsAtMostTheTimeInMicroseconds(t *testing.T) {
	for _, test := range []struct {
		earliest, latest time.Duration
		isAccepted       bool
	}{{2, 2, true}, {1, 2, false}, {0, 1, false}, {0, 0, true}} {
		node, root := startNode(t)
		first := node.signBatchLink(root)
		node.ledger.AbsorbLinks(node.CertifyChain(first))
		node.Member.Now.Time = evidence.Interval{
			Earliest: evidence.Time(test.earliest * time.Microsecond), Latest: evidence.Time(test.latest * time.Microsecond),
		}
		second := node.signBatch(first, 1)
		roletest.RequireEqual(t, fmt.Sprint("acceptance of sequence 2 in ", test), node.voter.AcceptEntry(second), test.isAccepted)
	}
}
