package voter

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestVoteLeavesOnlyAfterTheSync(t *testing.T) {
	node, root := startNode(t)
	link := node.buildLink(root)
	node.ledger.AbsorbLinks(node.CertifyChain(link))
	block := wire.NewBlock(node.Roster, roletest.Relay, node.startRound(), buildConfirmationItems(link, link.Ready.Time))
	node.voter.HandleBlock(block)
	node.Writes.TakeWrite()
	node.voter.HandleBlock(block)
	node.voter.Run()
	roletest.RequireEqual(t, "vote count before the sync", len(node.votes), 0)
	node.Writes.ConfirmSync()
	node.voter.Run()
	roletest.RequireEqual(t, "vote count after the sync", len(node.votes), 2)
}

func TestEchoesAndRepeatedCertificatesAreNotWritten(t *testing.T) {
	node, root := startNode(t)
	locks := node.CertifyChain(node.buildLink(root))
	node.absorb(locks...)
	node.ledger.AbsorbLinks(locks)
	node.voter.HandleBlock(node.buildBlock(roletest.Relay, node.buildLink(locks[0].Link)))
	node.voter.Run()
	roletest.RequireEqual(t, "echo", node.votes[0].Vote.Accepts(0), true)
	roletest.RequireEqual(t, "HasWrite", node.Writes.HasWrite(), false)
}

func TestVoteIsSignedAndJudgesEachItem(t *testing.T) {
	node, root := startNode(t)
	link := node.buildLink(root)
	block := wire.NewBlock(node.Roster, roletest.Relay, link.Ready.Time, wire.Items{
		Proposed:      append(node.stampChain(link.Ready.Time, nil, root.Subject), link),
		Repetitions:   []wire.Repetition{{Sender: roletest.Other}, {Sender: roletest.Sender, Ready: root.Ready.Digest}},
		Confirmations: []wire.Confirmation{{Sender: roletest.Other}, {Sender: roletest.Sender, Ready: root.Ready.Digest}},
	})
	vote := node.takeVote(block)
	for index := range block.CountItems() {
		roletest.RequireEqual(t, fmt.Sprint("verdict at index ", index), vote.Accepts(index), index%2 == 1)
	}
	roletest.RequireEqual(t, "validity", node.VerifySignatures([]evidence.SignatureCheck{node.BuildVoteCheck(block.Digest, vote)}), true)
	roletest.RequireElements(t, "counts", []uint64{node.voter.VoteCount, node.voter.RejectionCount}, 1, 3)
}

func TestVoterAbstainsAtTheArrivalOrWhileTheVoteIsPending(t *testing.T) {
	for name, prepare := range map[string]func(*testedNode){
		"before its rejoin or after a seal": func(n *testedNode) { n.isVoting = false },
		"without trusted time":              func(n *testedNode) { n.Member.Now.HasTime = false },
		"at the expiry":                     func(n *testedNode) { n.Member.Now.Time.Latest = n.GetTime().Add(n.ComputeVotingTime()) },
		"long before the round":             func(n *testedNode) { n.AdvanceTime(-n.ComputeVotingTime() - 1) },
	} {
		for _, isPending := range []bool{false, true} {
			node, root := startNode(t)
			block := node.buildBlock(roletest.Relay, node.buildLink(root))
			now := node.Member.Now
			if isPending {
				node.voter.HandleBlock(block)
			}
			if prepare(node); !isPending {
				node.voter.HandleBlock(block)
			}
			node.flush()
			node.Member.Now, node.isVoting = now, true
			node.flush()
			roletest.RequireEqual(t, "vote count "+name, len(node.votes), 0)
		}
	}
}

func TestVoteWaitsForItsRoundAndStatesTheArrival(t *testing.T) {
	node, root := startNode(t)
	arrival, round := node.Member.Now.Time, node.GetTime().Add(node.ComputeVotingTime())
	node.voter.HandleBlock(node.buildBlock(roletest.Relay, node.stampChain(round, root, node.BuildBatch(root, 1))...))
	node.flush()
	roletest.RequireBetween(t, "time to the deadline",
		node.voter.GetDeadline()-node.Member.Now.Counter, node.ComputeVotingTime(), node.ComputeVotingTime()*101/100)
	node.AdvanceTime(node.ComputeVotingTime() - 1)
	node.Member.Now.Time.Latest += 1000
	node.flush()
	roletest.RequireEqual(t, "vote count before the round", len(node.votes), 0)
	node.AdvanceTime(1)
	node.flush()
	roletest.RequireEqual(t, "interval", node.votes[0].Vote.Interval, arrival)
	roletest.RequireEqual(t, "deadline", node.voter.GetDeadline(), local.Never)
}

func TestFutureRoundDoesNotBlockAnEarlierOne(t *testing.T) {
	node, root := startNode(t)
	future := node.stampChain(node.GetTime().Add(time.Second), root, node.BuildBatch(root, 1))
	node.voter.HandleBlock(node.buildBlock(roletest.Relay, future...))
	link := node.lock(node.requireEcho(node.buildLink(root), true))
	node.requireConfirmation(link, link.Ready.Time, true)
	node.AdvanceTime(time.Second)
	node.flush()
	roletest.RequireEqual(t, "echo of the rival in its round", node.votes[1].Vote.Accepts(0), false)
}

func TestConfirmationWaitsForTheEndOfEachStampOfItsChain(t *testing.T) {
	node, root := startNode(t)
	parent := node.buildLink(root)
	child := node.lock(parent, node.stampChain(parent.Ready.Time-1, parent, node.BuildBatch(parent, 1))[0])
	node.voter.HandleBlock(wire.NewBlock(node.Roster, roletest.Relay, node.GetTime(), buildConfirmationItems(child, node.GetTime())))
	node.AdvanceTime(node.Limits.StampWindow - 1)
	node.flush()
	roletest.RequireEqual(t, "vote count within the stamp", len(node.votes), 0)
	node.AdvanceTime(1)
	node.flush()
	roletest.RequireEqual(t, "confirmation", node.votes[0].Vote.Accepts(0), true)
}

func TestOnlyTheNewestVotesOfEachRelayStayPending(t *testing.T) {
	node, root := startNode(t)
	var expected []evidence.Digest
	for relay, keptCount := range []int{roletest.Sender: 1, roletest.Relay: maxInFlightCount, roletest.Other: 1} {
		for index := 0; index < 100 && keptCount > 0; index++ {
			block := wire.NewBlock(node.Roster, relay, node.GetTime().Add(time.Second), buildConfirmationItems(root, evidence.Time(index)))
			if node.voter.HandleBlock(block); index >= 100-keptCount {
				expected = append(expected, block.Digest)
			}
		}
	}
	node.AdvanceTime(time.Second)
	node.flush()
	var voted []evidence.Digest
	for _, vote := range node.votes {
		voted = append(voted, vote.BlockDigest)
	}
	roletest.RequireElements(t, "blocks with a vote", voted, expected...)
}

func TestVoterEchoesAFreshLink(t *testing.T) {
	runClauses(t, clauses{
		"only after a parent that is delivered, locked, or echoed in the block": func(n *testedNode, root *evidence.Link) {
			links := n.restampChain(root, n.BuildBatchLinks(root, 3, 1)...)
			roletest.RequireEqual(n.T, "echo count", n.countEchoes(roletest.Relay, links...), 3)
			n.requireEcho(links[1], false)
			n.lock(links[0])
			roletest.RequireEqual(n.T, "echo count above a lock", n.countEchoes(roletest.Relay, links[1:]...), 2)
			n.deliver(links[:2]...)
			roletest.RequireEqual(n.T, "echo count with delivered links", n.countEchoes(roletest.Relay, links...), 1)
		},
		"not after a parent that it has rejected": func(n *testedNode, root *evidence.Link) {
			n.lock(n.buildLink(root))
			links := n.restampChain(root, n.BuildBatchLinks(root, 2, 1)...)
			roletest.RequireEqual(n.T, "echo count", n.countEchoes(roletest.Relay, links...), 0)
		},
		"not against a lock, also after a restart": func(n *testedNode, root *evidence.Link) {
			locked := n.lock(n.buildLink(root))
			n.requireLocks(locked)
			n.requireEcho(locked, true)
			n.requireEcho(n.restampChain(root, locked)[0], false)
			n.requireEcho(n.buildLink(n.buildLink(root)), false)
			n.requireEcho(n.restampChain(root, n.BuildOpeningLink(roletest.Sender, 2, root))[0], false)
		},
		"not against a delivered link": func(n *testedNode, root *evidence.Link) {
			n.deliver(n.buildLink(root))
			n.requireEcho(n.buildLink(n.requireEcho(n.buildLink(root), false)), false)
		},
		"only above the round of each rival's echo": func(n *testedNode, root *evidence.Link) {
			first := n.requireEcho(n.buildLink(root), true)
			for _, offset := range []evidence.Time{-1, 0, 1} {
				n.startRound()
				n.requireEcho(n.stampChain(first.Ready.Time+offset, root, n.BuildBatch(root, 1))[0], offset > 0)
			}
			n.requireEcho(first, false)
		},
		"only above the round of an echo that conflicts with its ancestor": func(n *testedNode, root *evidence.Link) {
			for _, settle := range []func(...*evidence.Link) *evidence.Link{n.lock, n.deliver} {
				parent := n.buildLink(root)
				round := n.requireEcho(n.buildLink(root), true).Ready.Time
				settle(parent)
				n.requireEcho(n.stampChain(round, parent, n.BuildBatch(parent, 1))[0], false)
				root = n.deliver(parent, n.requireEcho(n.buildLink(parent), true))
			}
		},
		"not with a false ancestry": func(n *testedNode, root *evidence.Link) {
			afterGap, ofHigherIncarnation := root.GetHead(), root.GetHead()
			afterGap.LastSequence++
			ofHigherIncarnation.Incarnation++
			for _, subject := range []evidence.Entry{
				n.SignOpening(roletest.Sender, 2, afterGap), n.BuildOpening(roletest.Sender, 1, root),
				n.SignBatch(roletest.Sender, afterGap, n.GetTime(), evidence.Content{}),
				n.SignBatch(roletest.Sender, ofHigherIncarnation, n.GetTime(), evidence.Content{}),
				n.BuildBatch(n.BuildOpeningLink(roletest.Sender, 1, nil), 1),
			} {
				n.requireEcho(n.stampChain(n.startRound(), root, subject)[0], false)
			}
		},
		"not of a replayed batch, or of one that a later opening entry has dropped": func(n *testedNode, root *evidence.Link) {
			delivered := n.deliver(n.buildLink(root))
			n.requireEcho(n.restampChain(delivered, delivered)[0], false)
			dropped, reopened := n.buildLink(delivered), n.deliver(n.BuildOpeningLink(roletest.Sender, 2, delivered))
			n.requireEcho(n.restampChain(reopened, dropped)[0], false)
			n.requireEcho(n.buildLink(reopened), true)
		},
	})
}

func TestVoterRepeatsAnEcho(t *testing.T) {
	runClauses(t, clauses{
		"only of a lock or the delivered head": func(n *testedNode, root *evidence.Link) {
			link := n.requireEcho(n.buildLink(root), true)
			n.requireRepetition(roletest.Relay, n.startRound(), link, false)
			n.requireRepetition(roletest.Relay, n.startRound(), n.lock(link), true)
			n.requireRepetition(roletest.Relay, n.startRound(), n.deliver(link), true)
			n.requireRepetition(roletest.Relay, n.startRound(), root, false)
		},
		"only after the link's own round, in which a vote also vouches for the stamp": func(n *testedNode, root *evidence.Link) {
			link := n.lock(n.buildLink(root))
			n.requireRepetition(roletest.Relay, link.Ready.Time, link, false)
		},
		"only above the round of a rival's echo": func(n *testedNode, root *evidence.Link) {
			link := n.buildLink(root)
			round := n.requireEcho(n.buildLink(root), true).Ready.Time
			n.requireRepetition(roletest.Relay, round, n.lockAt(link.Ready.Time, link), false)
			n.requireRepetition(roletest.Relay, n.startRound(), link, true)
		},
		"and counts it against a rival's confirmation": func(n *testedNode, root *evidence.Link) {
			link := n.lock(n.buildLink(root))
			rival := n.buildLink(root)
			n.requireRepetition(roletest.Relay, n.startRound(), link, true)
			n.requireConfirmation(n.lockAt(rival.Ready.Time, rival), rival.Ready.Time, false)
		},
	})
}

func TestVoterConfirms(t *testing.T) {
	runClauses(t, clauses{
		"no mere echo": func(n *testedNode, root *evidence.Link) {
			link := n.requireEcho(n.buildLink(root), true)
			n.requireConfirmation(link, link.Ready.Time, false)
		},
		"a delivered head": func(n *testedNode, root *evidence.Link) { n.requireConfirmation(root, root.Ready.Time, true) },
		"a lock and its ancestors up to their round, also after a restart": func(n *testedNode, root *evidence.Link) {
			links, round := n.BuildBatchLinks(root, 2, 1), n.GetTime()
			n.lock(links...)
			n.requireLocks(links...)
			for _, link := range links {
				n.requireConfirmation(link, round-1, true)
				n.requireConfirmation(link, round, true)
				n.requireConfirmation(link, round+1, false)
			}
			n.requireConfirmation(n.restampChain(root, links[0])[0], round, false)
		},
		"no round that a forgotten echo can follow": func(n *testedNode, root *evidence.Link) {
			link := n.lock(n.buildLink(root))
			n.AdvanceTime(n.Limits.BlockLifetime - 2*n.Limits.StampWindow - 1)
			n.requireConfirmation(link, link.Ready.Time, true)
			n.Member.Now.Time.Latest++
			block := wire.NewBlock(n.Roster, roletest.Other, n.GetTime(), buildConfirmationItems(link, link.Ready.Time))
			roletest.RequireEqual(n.T, "confirmation once the round may have expired", n.takeVote(block).Accepts(0), false)
		},
		"only above the round of a rival's echo": func(n *testedNode, root *evidence.Link) {
			links := n.BuildBatchLinks(root, 2, 1)
			round := n.requireEcho(n.buildLink(root), true).Ready.Time
			n.requireConfirmation(n.lockAt(round, links...), round, false)
			n.requireConfirmation(n.lockAt(round+1, links...), round, false)
			n.requireConfirmation(links[1], round+1, true)
		},
		"despite a later echo of a descendant": func(n *testedNode, root *evidence.Link) {
			link := n.lock(n.buildLink(root))
			n.requireEcho(n.buildLink(link), true)
			n.requireEcho(n.buildLink(link), true)
			n.requireConfirmation(link, link.Ready.Time, true)
		},
		"no outranked lock": func(n *testedNode, root *evidence.Link) {
			link := n.lock(n.buildLink(root))
			n.lock(n.buildLink(root))
			n.requireConfirmation(link, link.Ready.Time, false)
		},
	})
}

func TestRivalRoundsOfRandomTreesMatchBruteForce(t *testing.T) {
	for seed := range uint64(20) {
		node, root := startNode(t)
		random, paths := rand.New(rand.NewPCG(seed, 0)), [][]*evidence.Link{{root}}
		for range 16 {
			path := paths[random.IntN(len(paths))]
			paths = append(paths, append(slices.Clone(path), node.buildLink(path[len(path)-1])))
		}
		tested, delivered, roundByPath := echoes{}, paths[0], make([]evidence.Time, len(paths))
		isConflict := func(left, right []*evidence.Link) bool {
			index := min(len(left), len(right)) - 1
			return left[index] != right[index]
		}
		for step := range 200 {
			pathIndex, expected := random.IntN(len(paths)), evidence.Time(0)
			path := paths[pathIndex]
			if len(path) <= len(delivered) || isConflict(path, delivered) {
				continue
			}
			for otherIndex, other := range paths {
				if isConflict(path, other) {
					expected = max(expected, roundByPath[otherIndex])
				}
			}
			roletest.RequireEqual(t, "rival round", tested.getRivalRound(path[len(delivered):]), expected)
			if round := evidence.Time(step + random.IntN(30)); round > expected {
				tested.recordEcho(path[len(delivered):], round)
				roundByPath[pathIndex] = max(roundByPath[pathIndex], round)
			}
			if random.IntN(30) == 0 {
				delivered = path[:len(delivered)+1]
				tested.advanceHead(chain.GetTip(delivered).Digest)
			}
		}
	}
}
