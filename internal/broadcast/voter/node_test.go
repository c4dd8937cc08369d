package voter

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/pool"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// testedNode is the roles of this package at one member, with a disk. Its helpers act on the stream of roletest.Sender.
type testedNode struct {
	*roletest.Fixture
	state     *State
	voter     *Voter
	ledger    *Ledger
	merger    *Merger
	offloader *Offloader

	isRejoined   bool
	maxLockBytes int64
	// usesSnapshots makes every write a snapshot.
	usesSnapshots bool
	heads         []evidence.Head
	locks         durable.Locks
	deliveries    []evidence.Delivery
	offloaded     []*evidence.Link

	votes                            []*wire.Vote
	certifiedEvents, deliveredEvents []*evidence.Link
}

// startNode returns a node that has delivered root, the opening entry of incarnation 1.
func startNode(t *testing.T) (node *testedNode, root *evidence.Link) {
	t.Helper()
	node = &testedNode{Fixture: roletest.New(t, 4), isRejoined: true, heads: make([]evidence.Head, 4)}
	node.restart()
	return node, node.deliver(node.signOpeningLink(1, nil))
}

type clauses map[string]func(n *testedNode, root *evidence.Link)

// runClauses runs each clause on a disk that has only increments, and on one that has only snapshots.
func runClauses(t *testing.T, tests clauses) {
	t.Helper()
	for name, run := range tests {
		for _, usesSnapshots := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, snapshots %t", name, usesSnapshots), func(t *testing.T) {
				node, root := startNode(t)
				node.usesSnapshots = usesSnapshots
				run(node, root)
			})
		}
	}
}

func (n *testedNode) HandleCertified(link *evidence.Link) {
	n.certifiedEvents = append(n.certifiedEvents, link)
}
func (n *testedNode) HandleDelivered(link *evidence.Link) {
	n.deliveredEvents = append(n.deliveredEvents, link)
}

// restart discards the memory, and then merges summaries.
func (n *testedNode) restart(summaries ...wire.Summary) {
	n.T.Helper()
	n.state = NewState(n.Member, n.Writes, pool.New(n.Member), n.heads)
	n.offloader = NewOffloader(n.state, n.maxLockBytes)
	n.ledger = NewLedger(n.state, n.locks.Certified, n, n.offloader.RequestUrgentLoad)
	n.merger = NewMerger(n.state, n.locks)
	n.voter = NewVoter(n.state, func() bool { return n.isRejoined }, func(_ int, vote *wire.Vote) { n.votes = append(n.votes, vote) })
	n.merge(summaries...)
}

func (n *testedNode) merge(summaries ...wire.Summary) {
	n.T.Helper()
	for _, summary := range summaries {
		isMerged := n.merger.MergeSummary(&wire.SenderSummary{Sender: roletest.Sender, Summary: summary})
		roletest.RequireEqual(n.T, "result of MergeSummary", isMerged, true)
	}
	n.flush()
}

func (n *testedNode) flush() {
	for n.Writes.HasWrite() {
		n.offloader.OffloadLocks()
		write := n.Writes.TakeWrite()
		if n.usesSnapshots {
			write.Locks, write.IsSnapshot = n.state.SnapshotLocks(), true
		}
		n.locks.ApplyWrite(&write.Write)
		n.deliveries, n.offloaded = append(n.deliveries, write.Deliveries...), append(n.offloaded, write.Offloaded...)
		for _, delivery := range write.Deliveries {
			n.heads[delivery.Ready.Sender] = delivery.GetHead()
		}
		n.Writes.ConfirmSync()
	}
}

func (n *testedNode) query() wire.Summary { return n.merger.Summarize(roletest.Sender) }

func (n *testedNode) signOpening(incarnation uint64, parent *evidence.Link) *evidence.Opening {
	return n.BuildOpening(roletest.Sender, incarnation, parent)
}

func (n *testedNode) signBatch(parent *evidence.Link, bulletinCount int) *evidence.Batch {
	return n.BuildBatch(parent, slices.Repeat([]int{1}, bulletinCount)...)
}

func (n *testedNode) signOpeningLink(incarnation uint64, parent *evidence.Link) *evidence.Link {
	return n.BuildOpeningLink(roletest.Sender, incarnation, parent)
}

func (n *testedNode) signBatchLink(parent *evidence.Link) *evidence.Link {
	return n.BuildBatchLinks(parent, 1, 1)[0]
}

func (n *testedNode) absorb(links ...evidence.Delivery) (hasAdvanced bool) {
	defer n.flush()
	return n.ledger.AbsorbLinks(links)
}

// supply gives the node links, without asking for a vote.
func (n *testedNode) supply(links ...*evidence.Link) { n.absorb(chain.WrapLinks(links)...) }

// certify gives the node links, with a ready certificate of the last one, which it returns.
func (n *testedNode) certify(links ...*evidence.Link) *evidence.Link {
	n.absorb(n.CertifyChain(links...)...)
	return links[len(links)-1]
}

// deliver gives the node link with a confirmation certificate, and returns link.
func (n *testedNode) deliver(link *evidence.Link) *evidence.Link {
	n.absorb(evidence.Delivery{Link: link, Certificate: n.Confirm(n.GetTime(), link.Ready)})
	return link
}

func (n *testedNode) handleCertificate(certificate *evidence.Certificate) (isConfirmationDue bool) {
	defer n.flush()
	return n.ledger.HandleCertificate(certificate, pool.RelayClass)
}

func (n *testedNode) buildBlock(entries []evidence.Entry, confirmations ...wire.Confirmation) *wire.Block {
	return wire.NewBlock(n.Roster, roletest.Relay, n.GetTime().Add(n.Limits.BlockLifetime/2), entries, confirmations...)
}

func (n *testedNode) takeVote(block *wire.Block) *evidence.Vote {
	n.T.Helper()
	n.votes = nil
	n.voter.HandleBlock(block)
	n.flush()
	roletest.RequireEqual(n.T, "vote count", len(n.votes), 1)
	return &n.votes[0].Vote
}

func (n *testedNode) isAccepted(entry evidence.Entry) bool {
	n.T.Helper()
	return n.takeVote(n.buildBlock([]evidence.Entry{entry})).Accepts(0)
}

func (n *testedNode) requireAccepted(entry evidence.Entry) {
	n.T.Helper()
	roletest.RequireEqual(n.T, "acceptance", n.isAccepted(entry), true)
}

func (n *testedNode) requireRejected(entry evidence.Entry) {
	n.T.Helper()
	roletest.RequireEqual(n.T, "acceptance", n.isAccepted(entry), false)
}

func (n *testedNode) requireConfirmation(link *evidence.Link, expected bool) {
	n.T.Helper()
	block := n.buildBlock(nil, wire.Confirmation{Sender: roletest.Sender, Ready: link.Ready.Digest})
	roletest.RequireEqual(n.T, "confirmation", n.takeVote(block).Accepts(0), expected)
}

// lock has the node accept the ready entry of link, and returns link.
func (n *testedNode) lock(link *evidence.Link) *evidence.Link {
	n.T.Helper()
	n.supply(link)
	n.requireAccepted(link.Ready)
	return link
}

func (n *testedNode) requireTips(expected ...*evidence.Link) {
	n.T.Helper()
	roletest.RequireElements(n.T, "tips", n.query().Tips, summarizeTips(expected...).Tips...)
}

// requireHeights compares the certified height in memory, and the delivered height both in memory and on disk.
func (n *testedNode) requireHeights(certified, delivered uint64) {
	n.T.Helper()
	roletest.RequireElements(n.T, "heights",
		[]uint64{n.query().Height, n.state.GetDeliveredHeight(roletest.Sender), n.heads[roletest.Sender].Height},
		certified, delivered, delivered)
}

func summarizeTips(links ...*evidence.Link) (summary wire.Summary) {
	for _, link := range links {
		summary.Tips = append(summary.Tips, wire.Tip{Height: link.Ready.Height, Digest: link.Ready.Digest})
	}
	return summary
}
