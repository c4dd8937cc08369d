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

func TestVoterBoundsASender(t *testing.T) {
	runClauses(t, clauses{
		"in echoed batches": func(n *testedNode, root *evidence.Link) {
			links := n.restampChain(root, n.BuildBatchLinks(root, chain.MaxLength, 1)...)
			roletest.RequireEqual(n.T, "echo count", n.countEchoes(roletest.Relay, links...), chain.MaxBatchCount)
		},
		"in echoed bytes": func(n *testedNode, root *evidence.Link) {
			links := n.restampChain(root, n.BuildBatchLinks(root, chain.MaxBatchCount, evidence.MaxBodySize)...)
			roletest.RequireEqual(n.T, "echo count",
				int64(n.countEchoes(roletest.Relay, links...)), n.Limits.WindowBytes/int64(links[0].GetBatch().Size))
		},
		"in bytes per second": func(n *testedNode, root *evidence.Link) {
			n.Limits.SenderBytesPerSecond = 1 << 10
			for n.isEchoed(n.restampChain(root, n.BuildBatchLinks(root, 1, evidence.MaxBodySize)...)[0]) {
				roletest.RequireBetween(n.T, "echoed bytes", int64(root.Ready.Height)*evidence.MaxBodySize, 0, 3*n.Limits.WindowBytes)
				root = n.deliver(n.buildLink(root))
			}
			n.AdvanceTime(time.Hour)
			n.requireEcho(n.restampChain(root, n.BuildBatchLinks(root, 1, evidence.MaxBodySize)...)[0], true)
		},
		"in opening entries per second": func(n *testedNode, root *evidence.Link) {
			links := n.restampChain(root, n.BuildOpeningLinks(roletest.Sender, root, 1)...)
			for ; n.isEchoed(links[0]); links = n.restampChain(root, n.BuildOpeningLinks(roletest.Sender, root, 1)...) {
				roletest.RequireBetween(n.T, "incarnation", links[0].Ready.Incarnation, 2, 20)
				root = n.deliver(links...)
			}
			n.AdvanceTime(chain.OpeningInterval)
			n.requireEcho(links[0], true)
		},
		"in links": func(n *testedNode, root *evidence.Link) {
			tip := n.lock(n.BuildOpeningLinks(roletest.Sender, root, chain.MaxLength-1)...)
			last := n.requireEcho(n.restampChain(tip, n.BuildOpeningLinks(roletest.Sender, tip, 1)...)[0], true)
			n.requireEcho(n.restampChain(last, n.BuildOpeningLinks(roletest.Sender, n.lock(last), 1)...)[0], false)
		},
		"in locked batches": func(n *testedNode, root *evidence.Link) {
			tip := n.lock(n.BuildBatchLinks(root, chain.MaxBatchCount, 1)...)
			n.requireEcho(n.buildLink(tip), false)
			n.requireEcho(n.restampChain(tip, n.BuildOpeningLinks(roletest.Sender, tip, 1)...)[0], true)
		},
	})
}

// Otherwise a faulty relay could use up an honest sender's rate.
func TestRestampedEntryIsChargedOnce(t *testing.T) {
	node, root := startNode(t)
	node.Limits.SenderBytesPerSecond = 1 << 10
	links := node.BuildBatchLinks(root, 1, evidence.MaxBodySize)
	for range 4 * node.Limits.WindowBytes / evidence.MaxBodySize {
		node.AdvanceTime(node.Member.RelayTimeout)
		node.requireEcho(node.restampChain(root, links...)[0], true)
	}
}

func TestSequenceIsAtMostTheTimeInMicroseconds(t *testing.T) {
	for _, test := range []struct {
		earliest, latest time.Duration
		isAdmitted       bool
	}{{2, 2, true}, {1, 2, false}, {0, 1, false}, {0, 0, true}} {
		node, root := startNode(t)
		first := node.deliver(node.buildLink(root))
		node.Member.Now.Time = evidence.Interval{
			Earliest: evidence.Time(test.earliest * time.Microsecond), Latest: evidence.Time(test.latest * time.Microsecond),
		}
		second := node.BuildBatch(first, 1)
		roletest.RequireEqual(t, fmt.Sprint("admission of sequence 2 in ", test), node.voter.AdmitsEntry(second), test.isAdmitted)
	}
}

func TestSequencesAboveAPostdatedFloorAreBounded(t *testing.T) {
	for excess, expected := range []bool{true, false} {
		node, root := startNode(t)
		first := node.deliver(node.buildLink(root))
		floor := evidence.ComputeSequenceLimit(node.GetTime().Add(time.Hour))
		node.Member.SequenceFloor = floor
		stream, batch := node.voter.state.streams[roletest.Sender], node.BuildBatch(first, 1)
		batch.FirstSequence = floor + chain.PostdatedSequenceCount + uint64(excess)
		stream.delivered.LastSequence = batch.FirstSequence - 1
		isAdmitted := !node.voter.isAhead(stream, batch, node.Member.Now.Time)
		roletest.RequireEqual(t, fmt.Sprint("admission with an excess of ", excess), isAdmitted, expected)
	}
}

// A frozen voter learns that its time is stale from a sender that was not frozen.
func TestBatchIsRejectedUntilTheTimeOfItsLastBulletin(t *testing.T) {
	node, root := startNode(t)
	link := node.buildLink(root)
	last := evidence.Bulletin{Content: evidence.Content{Topic: "halt"}, Accepted: node.GetTime() + 1}
	link.GetBatch().Payload = evidence.AppendBulletin(link.GetBatch().Payload, &last)
	node.requireEcho(link, false)
	node.AdvanceTime(1)
	node.requireEcho(link, true)
	node.AdvanceTime(-1)
	node.requireEcho(link, false)
}

func TestOnlyTheSenderAndTheRelayProposeFreshLinks(t *testing.T) {
	for proposer, expected := range map[int]int{roletest.Sender: 1, roletest.Relay: 1, roletest.Other: 0} {
		node, root := startNode(t)
		roletest.RequireEqual(t, fmt.Sprint("echo count for member ", proposer), node.countEchoes(proposer, node.buildLink(root)), expected)
		roletest.RequireElements(t, "results of CanPropose",
			[]bool{node.voter.CanPropose(roletest.Self), node.voter.CanPropose(roletest.Sender)}, true, false)
	}
}

func TestSenderThatRelaysForItselfExcludesTheRelay(t *testing.T) {
	for name, endClaim := range map[string]func(n *testedNode, root *evidence.Link) (head *evidence.Link){
		"until the delivery": func(n *testedNode, root *evidence.Link) *evidence.Link { return n.deliver(n.buildLink(root)) },
		"until the expiry": func(n *testedNode, root *evidence.Link) *evidence.Link {
			n.AdvanceTime(n.ComputeVotingTime())
			return root
		},
		"until the next term": func(n *testedNode, root *evidence.Link) *evidence.Link {
			n.voter.StartTerm()
			return root
		},
	} {
		runClauses(t, clauses{name: func(n *testedNode, root *evidence.Link) {
			n.countEchoes(roletest.Sender, n.buildLink(root))
			n.requireEcho(n.buildLink(root), false)
			n.requireEcho(n.buildLink(endClaim(n, root)), true)
		}})
	}
}

func TestLateBlockOfAReplacedRelayDoesNotExcludeItsSuccessor(t *testing.T) {
	node, root := startNode(t)
	own := node.buildLink(root)
	node.countEchoes(roletest.Sender, own, node.BuildOpeningLink(roletest.Other, 1, nil))
	node.requireEcho(node.buildLink(root), true)
}

// A relay that certifies a link again and again must not keep the others from finishing it.
func TestAnyMemberRepeatsTheEchoOfALockThatIsNotYoung(t *testing.T) {
	node, root := startNode(t)
	link := node.lock(node.buildLink(root))
	node.AdvanceTime(node.Member.GetFinishingTimeout() - 1)
	node.requireRepetition(roletest.Other, node.GetTime(), link, false)
	node.requireRepetition(roletest.Relay, node.GetTime(), link, true)
	child := node.lock(node.lock(link), node.BuildBatchLinks(link, 1, 1)[0])
	node.AdvanceTime(1)
	node.requireRepetition(roletest.Other, node.GetTime(), link, true)
	node.requireRepetition(roletest.Other, node.GetTime(), child, false)
}

func TestRestampsOfTheRelayAreLimited(t *testing.T) {
	node, root := startNode(t)
	link := node.requireEcho(node.buildLink(root), true)
	countRestamps := func(proposer int) (count int) {
		for range 100 {
			node.AdvanceTime(1)
			count += node.countEchoes(proposer, node.stampChain(node.GetTime(), root, link.Subject)...)
		}
		return count
	}
	roletest.RequireBetween(t, "restamp count", countRestamps(roletest.Relay), restampBurst, restampBurst+1)
	node.AdvanceTime(node.Member.RelayTimeout)
	roletest.RequireEqual(t, "restamp count after a timeout", countRestamps(roletest.Relay), 1)
	node.voter.StartTerm()
	roletest.RequireBetween(t, "restamp count of the next relay", countRestamps(roletest.Relay), restampBurst, restampBurst+1)
	roletest.RequireEqual(t, "restamp count of the sender", countRestamps(roletest.Sender), 100)
	root = node.deliver(link)
	link = node.buildLink(root)
	roletest.RequireBetween(t, "restamp count after a delivery", countRestamps(roletest.Relay), restampBurst, restampBurst+2)
}

func TestRestampBurstOutlastsAFallOfTheRelayTimeout(t *testing.T) {
	node, root := startNode(t)
	link := node.requireEcho(node.buildLink(root), true)
	node.Member.RelayTimeout = 2 * time.Second
	for range restampBurst {
		node.AdvanceTime(1)
		echoCount := node.countEchoes(roletest.Relay, node.stampChain(node.GetTime(), root, link.Subject)...)
		roletest.RequireEqual(t, fmt.Sprint("echo count at a timeout of ", node.Member.RelayTimeout), echoCount, 1)
		node.Member.RelayTimeout /= 4
	}
}

func TestEchoesPauseAfterTheSecondReplacementOfALock(t *testing.T) {
	node, root := startNode(t)
	node.lock(node.buildLink(root))
	node.requireEcho(node.buildLink(node.lock(node.buildLink(root))), true)
	rival := node.lock(node.buildLink(root))
	node.requireEcho(node.buildLink(rival), false)
	node.requireRepetition(roletest.Relay, node.startRound(), rival, false)
	node.requireConfirmation(rival, rival.Ready.Time, true)
	node.AdvanceTime(node.Member.RelayTimeout)
	node.requireEcho(node.buildLink(rival), true)
}

func TestReplacementsOfItsChildrenDoNotPauseTheEchoOfALock(t *testing.T) {
	node, root := startNode(t)
	parent := node.lock(node.buildLink(root))
	node.RunTicks(2*node.Member.GetFinishingTimeout(), func() { node.lock(node.buildLink(parent)) })
	node.requireRepetition(roletest.Other, node.startRound(), parent, true)
}

func TestRejectionPushesTheBlockingLocksToAPrivilegedProposer(t *testing.T) {
	requirePush := func(n *testedNode, expected ...*evidence.Link) {
		n.T.Helper()
		push := roletest.RequireSent[*wire.Supply](n.Fixture, 1)[0]
		roletest.RequireEqual(n.T, "receiver", push.To, roletest.Relay)
		roletest.RequireLinks(n.T, "pushed locks", push.Message.Locks, expected...)
		_, err := wire.Decode(n.Roster, roletest.Self, wire.Append(nil, push.Message))
		roletest.RequireEqual(n.T, "error of Decode", err, nil)
	}
	runClauses(t, clauses{
		"up to the certificate of their round": func(n *testedNode, root *evidence.Link) {
			links := n.BuildBatchLinks(root, 3, 1)
			n.lockAt(n.GetTime(), links...)
			n.lockAt(n.startRound(), links[:2]...)
			n.requireEcho(n.buildLink(root), false)
			requirePush(n, links[:2]...)
		},
		"for the child or the repetition of a rival": func(n *testedNode, root *evidence.Link) {
			locked, rival := n.lock(n.buildLink(root)), n.buildLink(root)
			n.requireEcho(n.buildLink(rival), false)
			requirePush(n, locked)
			n.AdvanceTime(n.Member.GetHandoverTime())
			n.requireRepetition(roletest.Relay, n.startRound(), rival, false)
			requirePush(n, locked)
		},
		"once in a handover, unless they change": func(n *testedNode, root *evidence.Link) {
			for range 2 {
				locked := n.lock(n.buildLink(root))
				n.requireEcho(n.buildLink(root), false)
				n.requireEcho(n.buildLink(root), false)
				requirePush(n, locked)
			}
		},
		"and after a replacement to a finisher": func(n *testedNode, root *evidence.Link) {
			outranked := n.lock(n.buildLink(root))
			locked := n.lock(n.buildLink(root))
			n.requireRepetition(roletest.Other, n.startRound(), outranked, false)
			push := roletest.RequireSent[*wire.Supply](n.Fixture, 1)[0]
			roletest.RequireEqual(n.T, "receiver", push.To, roletest.Other)
			roletest.RequireLinks(n.T, "pushed locks", push.Message.Locks, locked)
		},
		"and after an outranked certificate to a finisher": func(n *testedNode, root *evidence.Link) {
			outranked := n.buildLink(root)
			stale := n.CertifyChain(outranked)
			n.lockAt(n.startRound(), n.buildLink(root))
			n.absorb(stale...)
			n.requireRepetition(roletest.Other, n.startRound(), outranked, false)
			roletest.RequireSent[*wire.Supply](n.Fixture, 1)
		},
		"and to no other": func(n *testedNode, root *evidence.Link) {
			n.lock(n.buildLink(root))
			n.countEchoes(roletest.Other, n.buildLink(root))
			roletest.RequireSent[*wire.Supply](n.Fixture, 0)
		},
		"at a bounded rate": func(n *testedNode, root *evidence.Link) {
			n.lock(n.BuildBatchLinks(root, 1, evidence.MaxBodySize)...)
			rival := n.BuildBatch(root, 1)
			n.RunTicks(10*time.Second, func() { n.requireEcho(n.stampChain(n.GetTime(), root, rival)[0], false) })
			roletest.RequireBetween(n.T, "push count", len(roletest.TakeSent[*wire.Supply](n.Fixture)), 2, 6)
		},
	})
}

// The windows of the faulty senders together exceed the transport's largest message.
func TestPushOfRivalsIsBoundedAndTheOthersFollow(t *testing.T) {
	node, _ := startNode(t)
	var rivals []*evidence.Link
	for _, sender := range []int{roletest.Self, roletest.Other} {
		root := node.deliver(node.BuildOpeningLink(sender, 1, nil))
		node.lock(node.BuildBatchLinks(root, int(node.Limits.WindowBytes/evidence.MaxBodySize)-1, evidence.MaxBodySize)...)
		rivals = append(rivals, node.stampChain(node.GetTime(), root, node.BuildBatch(root, 1))...)
	}
	for _, rival := range rivals {
		node.countEchoes(roletest.Relay, rivals...)
		push := roletest.RequireSent[*wire.Supply](node.Fixture, 1)[0].Message
		roletest.RequireBetween(t, "size", len(wire.Append(nil, push)), 1, wire.ComputeMaxChainSize(node.Roster))
		roletest.RequireEqual(t, "sender", push.Locks[0].Ready.Sender, rival.Ready.Sender)
	}
}

// Each pass over a chain allocates, so an allocation count bounds the passes independently of the host's speed.
func TestItemsAboveALongChainCauseNoPassForEachLink(t *testing.T) {
	node, root := startNode(t)
	tip := node.lock(node.BuildOpeningLinks(roletest.Sender, root, chain.MaxLength-1)...)
	items := buildConfirmationItems(tip, node.GetTime())
	items.Proposed = node.restampChain(tip, node.BuildOpeningLinks(roletest.Sender, tip, 1)...)
	items.Repetitions = []wire.Repetition{{Sender: roletest.Sender, Ready: tip.Ready.Digest}}
	block := wire.NewBlock(node.Roster, roletest.Relay, node.GetTime(), items)
	roletest.RequireBetween(t, "allocation count", int(testing.AllocsPerRun(10, func() { node.takeVote(block) })), 0, chain.MaxLength/2)
	roletest.RequireEqual(t, "rejection count", node.voter.RejectionCount, 0)
}
