package voter

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// testedNode is the roles of this package at one member, with a disk. Its helpers act on the stream of roletest.Sender,
// and roletest.Relay is the group's relay.
type testedNode struct {
	*roletest.Fixture
	state  *State
	voter  *Voter
	ledger *Ledger

	isVoting bool
	// usesSnapshots makes every write a snapshot.
	usesSnapshots bool
	heads         []evidence.Head
	locks         durable.Locks
	deliveries    []evidence.Delivery

	votes                         []*wire.Vote
	lockedEvents, deliveredEvents []*evidence.Link
}

// startNode returns a node that has delivered root, the opening entry of incarnation 1.
func startNode(t *testing.T) (node *testedNode, root *evidence.Link) {
	t.Helper()
	return startNodeInGroup(t, testroster.NewGroup(4))
}

func startNodeInGroup(t *testing.T, group *testroster.Group) (node *testedNode, root *evidence.Link) {
	t.Helper()
	node = &testedNode{Fixture: roletest.NewInGroup(t, group), isVoting: true, heads: make([]evidence.Head, group.GetMemberCount())}
	node.restart()
	return node, node.deliver(node.BuildOpeningLink(roletest.Sender, 1, nil))
}

type clauses map[string]func(n *testedNode, root *evidence.Link)

// runClauses runs each clause on a disk that has only increments, and on one that has only snapshots.
func runClauses(t *testing.T, tests clauses) {
	t.Helper()
	runClausesInGroup(t, testroster.NewGroup, tests)
}

func runClausesInGroup(t *testing.T, newGroup func(memberCount int) *testroster.Group, tests clauses) {
	t.Helper()
	for name, run := range tests {
		for _, usesSnapshots := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, snapshots %t", name, usesSnapshots), func(t *testing.T) {
				node, root := startNodeInGroup(t, newGroup(4))
				node.usesSnapshots = usesSnapshots
				run(node, root)
			})
		}
	}
}

func (n *testedNode) HandleLocked(link *evidence.Link, _ *evidence.Certificate) {
	n.lockedEvents = append(n.lockedEvents, link)
}

func (*testedNode) HandleConfirmed(*evidence.Link) {}

func (n *testedNode) HandleDelivered(link *evidence.Link) {
	n.deliveredEvents = append(n.deliveredEvents, link)
}

// restart discards the memory.
func (n *testedNode) restart() {
	n.Member.VoterState = wire.VoterIntact
	n.state = NewState(n.Member, n.Writes, n.heads, n.locks.Equivocations)
	n.ledger = NewLedger(n.state, n)
	n.voter = NewVoter(n.state, Ports{
		IsVoting:     func() bool { return n.isVoting },
		IsGroupRelay: func(member int) bool { return member == roletest.Relay },
		PassVote:     func(_ int, vote *wire.Vote) { n.votes = append(n.votes, vote) },

		HasMissingDependency: n.ledger.HasMissingDependency,
	})
	chains := make([][]evidence.Delivery, len(n.heads))
	for _, lock := range n.locks.Certified {
		sender := lock.Ready.Sender
		chains[sender] = durable.MergeLock(n.heads[sender], chains[sender], lock)
	}
	n.ledger.RestoreLocks(slices.Concat(chains...))
	n.releaseLinks()
	n.Member.VoterState = wire.VoterRejoined
}

func (n *testedNode) releaseLinks() {
	n.ledger.ReleaseLinks(func(int) bool { return false }, math.MaxInt64)
	n.ledger.SetHolding(false)
	n.flush()
}

// flush syncs all writes, and casts the votes that are due.
func (n *testedNode) flush() {
	for n.Writes.HasWrite() {
		write := n.Writes.TakeWrite()
		if n.usesSnapshots {
			write.Locks, write.IsSnapshot = n.state.SnapshotLocks(), true
		}
		n.locks.ApplyWrite(&write.Write)
		n.deliveries = append(n.deliveries, write.Deliveries...)
		for _, delivery := range write.Deliveries {
			n.heads[delivery.Ready.Sender] = delivery.GetHead()
		}
		n.Writes.ConfirmSync()
	}
	n.voter.Run()
}

func (n *testedNode) summarize() wire.Summary { return Merger{n.state}.Summarize(roletest.Sender) }

// startRound advances the time beyond all stamps so far, and returns it.
func (n *testedNode) startRound() evidence.Time {
	n.AdvanceTime(2 * n.Limits.StampWindow)
	return n.GetTime()
}

// stampChain returns the chain of subjects after parent, in round.
func (n *testedNode) stampChain(round evidence.Time, parent *evidence.Link, subjects ...evidence.Entry) (links []*evidence.Link) {
	n.T.Helper()
	for _, subject := range subjects {
		link, err := n.Roster.BuildLink(roletest.GetHead(parent), subject, round)
		roletest.RequireEqual(n.T, "error of BuildLink", err, nil)
		links, parent = append(links, link), link
	}
	return links
}

// restampChain returns the subjects of links as a chain after parent, in a new round.
func (n *testedNode) restampChain(parent *evidence.Link, links ...*evidence.Link) []*evidence.Link {
	n.T.Helper()
	var subjects []evidence.Entry
	for _, link := range links {
		subjects = append(subjects, link.Subject)
	}
	return n.stampChain(n.startRound(), parent, subjects...)
}

// buildLink returns the link of a new batch, in a new round.
func (n *testedNode) buildLink(parent *evidence.Link) *evidence.Link {
	n.T.Helper()
	return n.stampChain(n.startRound(), parent, n.BuildBatch(parent, 1))[0]
}

func (n *testedNode) absorb(links ...evidence.Delivery) (hasAdvanced bool) {
	defer n.flush()
	return n.ledger.AbsorbLinks(links)
}

// lockAt gives the node links, with an echo certificate of round for the last one, which it returns.
func (n *testedNode) lockAt(round evidence.Time, links ...*evidence.Link) *evidence.Link {
	locks := chain.WrapLinks(links)
	locks[len(links)-1].Certificate = n.CertifyAs(roletest.Relay, round, chain.GetTip(links).Digest)
	n.absorb(locks...)
	return links[len(links)-1]
}

func (n *testedNode) lock(links ...*evidence.Link) *evidence.Link {
	return n.lockAt(n.GetTime(), links...)
}

// deliver gives the node links, with a confirmation certificate of the last one, which it returns.
func (n *testedNode) deliver(links ...*evidence.Link) *evidence.Link {
	n.absorb(n.ConfirmChain(links...)...)
	return links[len(links)-1]
}

func (n *testedNode) handleCertificate(certificate *evidence.Certificate) (isConfirmationDue bool) {
	defer n.flush()
	return n.ledger.HandleCertificate(certificate, certificate.Relay == roletest.Relay)
}

// buildBlock returns proposer's block of links, in their round.
func (n *testedNode) buildBlock(proposer int, links ...*evidence.Link) *wire.Block {
	return wire.NewBlock(n.Roster, proposer, links[0].Ready.Time, wire.Items{Proposed: links})
}

func (n *testedNode) certifyBlock(block *wire.Block) *evidence.Certificate {
	return n.CertifyAs(block.Header.Relay, block.Round, block.Header.Entries...)
}

func (n *testedNode) takeVote(block *wire.Block) *evidence.Vote {
	n.T.Helper()
	n.votes = nil
	n.voter.HandleBlock(block)
	n.flush()
	roletest.RequireEqual(n.T, "vote count", len(n.votes), 1)
	return &n.votes[0].Vote
}

// countEchoes returns how many of links the node echoes in one block of proposer.
func (n *testedNode) countEchoes(proposer int, links ...*evidence.Link) (count int) {
	n.T.Helper()
	vote := n.takeVote(n.buildBlock(proposer, links...))
	for index := range links {
		if vote.Accepts(index) {
			count++
		}
	}
	return count
}

func (n *testedNode) isEchoed(link *evidence.Link) bool {
	return n.countEchoes(roletest.Relay, link) == 1
}

func (n *testedNode) requireEcho(link *evidence.Link, expected bool) *evidence.Link {
	n.T.Helper()
	roletest.RequireEqual(n.T, "echo", n.isEchoed(link), expected)
	return link
}

func (n *testedNode) requireRepetition(proposer int, round evidence.Time, link *evidence.Link, expected bool) {
	n.T.Helper()
	items := wire.Items{Repetitions: []wire.Repetition{{Sender: roletest.Sender, Ready: link.Ready.Digest}}}
	roletest.RequireEqual(n.T, "repeated echo", n.takeVote(wire.NewBlock(n.Roster, proposer, round, items)).Accepts(0), expected)
}

func buildConfirmationItems(link *evidence.Link, round evidence.Time) wire.Items {
	return wire.Items{Confirmations: []wire.Confirmation{{Sender: roletest.Sender, Ready: link.Ready.Digest, Round: round}}}
}

// requireConfirmation asks as a member without a privilege.
func (n *testedNode) requireConfirmation(link *evidence.Link, round evidence.Time, expected bool) {
	n.T.Helper()
	block := wire.NewBlock(n.Roster, roletest.Other, n.startRound(), buildConfirmationItems(link, round))
	roletest.RequireEqual(n.T, "confirmation", n.takeVote(block).Accepts(0), expected)
}

// requireLocks compares the locks before and after a restart.
func (n *testedNode) requireLocks(expected ...*evidence.Link) {
	n.T.Helper()
	roletest.RequireLinks(n.T, "locks", n.state.GetCertified(roletest.Sender), expected...)
	tips := n.summarize().Tips
	n.restart()
	roletest.RequireLinks(n.T, "locks after a restart", n.state.GetCertified(roletest.Sender), expected...)
	roletest.RequireElements(n.T, "tips after a restart", n.summarize().Tips, tips...)
}

// requireHeights compares the locked height in memory, and the delivered height both in memory and on disk.
func (n *testedNode) requireHeights(locked, delivered uint64) {
	n.T.Helper()
	roletest.RequireElements(n.T, "heights",
		[]uint64{n.state.GetHead(roletest.Sender).Height, n.state.GetDeliveredHeight(roletest.Sender), n.heads[roletest.Sender].Height},
		locked, delivered, delivered)
}

func buildTip(link *evidence.Link, round evidence.Time) wire.Tip {
	return wire.Tip{Height: link.Ready.Height, Digest: link.Ready.Digest, Round: round}
}
