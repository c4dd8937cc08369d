package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/offload"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The roles in a group of four. The test plays every member but testedMember.
const testedMember, senderMember, relayMember, otherMember = 0, 1, 2, 3

// testedNode is one Engine whose every input the test writes.
type testedNode struct {
	*testroster.Group
	t      testing.TB
	engine *broadcast.Engine
	disk   *disk
	// pool is nil unless the writes go to its store.
	pool    *offload.Pool
	elapsed time.Duration
	// sent holds the messages since the last takeMessage.
	sent       []wire.Message
	unverified []*evidence.Certificate
	entryCount byte
	termCount  uint64
}

// startNode returns a node that has waited, and the nonce of its rejoin query.
func startNode(t *testing.T) (*testedNode, evidence.Digest) {
	t.Helper()
	node := &testedNode{Group: testroster.NewGroup(4), t: t}
	node.disk = newDisk(node.Roster)
	return node, node.restart()
}

// startRejoinedNode returns a node that votes and has no state.
func startRejoinedNode(t *testing.T) *testedNode {
	t.Helper()
	node, nonce := startNode(t)
	node.finishRejoin(nonce, wire.Summary{}, wire.Summary{})
	return node
}

func (n *testedNode) readNow() broadcast.Now {
	now := epoch.Add(n.elapsed)
	return broadcast.Now{Counter: n.elapsed, Time: evidence.Interval{Earliest: now, Latest: now}, HasTime: true}
}

// restart starts a new Engine on the disk, lets it wait, and returns the nonce of its rejoin query.
func (n *testedNode) restart() (nonce evidence.Digest) {
	n.t.Helper()
	n.startEngine()
	n.advanceTime(2 * n.Limits.BlockLifetime)
	return takeMessage[*wire.Query](n).Nonce
}

func (n *testedNode) startEngine() {
	n.sent = nil
	config := broadcast.Config{
		Roster: n.Roster, Self: testedMember, Signer: placeholderSigner{},
		Seed: [32]byte{byte(n.elapsed / time.Second)}, OffloadPool: n.pool,
	}
	config.Lottery = placeholderLottery{self: testedMember, memberCount: n.GetMemberCount()}
	n.engine = broadcast.NewEngine(config, n.disk.heads, n.disk.collectLocks(), n.readNow())
	for peer := relayMember; peer < n.GetMemberCount(); peer++ {
		n.engine.SetReachable(n.readNow(), peer, true)
	}
}

// advanceTime skips no tick, since the host would seem busy, unless duration is long enough to count as a pause.
func (n *testedNode) advanceTime(duration time.Duration) {
	const tickInterval = 20 * time.Millisecond
	for ; duration > tickInterval && duration <= n.Limits.BlockLifetime/2; duration -= tickInterval {
		n.advanceTime(tickInterval)
	}
	n.elapsed += duration
	n.engine.Tick(n.readNow())
	n.flush()
}

func (n *testedNode) flush() {
	for n.engine.HasWrite() {
		write := n.engine.TakeWrite(n.readNow(), true)
		n.disk.applyWrite(&write, epoch.Add(n.elapsed))
		n.engine.ConfirmSync(n.readNow())
	}
	output := n.engine.TakeOutput()
	n.unverified = append(n.unverified, output.Unverified...)
	for _, envelope := range output.Messages {
		if request, isRequest := envelope.Message.(*wire.ProgressRequest); isRequest && request.IsSurvey {
			n.receive(envelope.To, &wire.Progress{Nonce: request.Nonce, Heights: make([]uint64, n.GetMemberCount())})
			continue
		}
		n.sent = append(n.sent, envelope.Message)
	}
}

func (n *testedNode) receive(from int, message wire.Message) {
	n.engine.Step(n.readNow(), from, message)
	n.flush()
}

// takeMessage returns the last message of type T that the node sent, and forgets all messages.
func takeMessage[T wire.Message](n *testedNode) (message T) {
	n.t.Helper()
	for _, sent := range slices.Backward(n.sent) {
		if found, isFound := sent.(T); isFound {
			n.sent = nil
			return found
		}
	}
	n.t.Fatalf("the node sent no %T", message)
	return message
}

func (n *testedNode) answer(from int, nonce evidence.Digest, summary wire.Summary) {
	summaries := make([]wire.Summary, n.GetMemberCount())
	summaries[senderMember] = summary
	report := wire.BuildReport(len(summaries), func(sender int) wire.Summary { return summaries[sender] })
	n.receive(from, &wire.Answer{Nonce: nonce, Report: report})
}

// finishRejoin answers the query for two peers, with their summaries of senderMember.
func (n *testedNode) finishRejoin(nonce evidence.Digest, first, second wire.Summary) {
	n.t.Helper()
	n.answer(relayMember, nonce, first)
	n.answer(otherMember, nonce, second)
	n.requireRejoined(true)
}

// rejoinEmptyGroup starts a new Engine, and has every peer answer its query with no state.
func (n *testedNode) rejoinEmptyGroup() {
	n.t.Helper()
	nonce := n.restart()
	for peer := senderMember; peer < n.GetMemberCount(); peer++ {
		n.answer(peer, nonce, wire.Summary{})
	}
	n.requireRejoined(true)
}

// handoverTime covers the wait of a testedNode from a TermCertificate to its term.
const handoverTime = 10 * time.Millisecond

var electionKinds = []wire.Kind{wire.KindTerm, wire.KindComplaint, wire.KindTermCertificate}

// buildTermCertificate returns a certificate whose slot precedes no member's start.
func buildTermCertificate(roster *evidence.Roster, term uint64) *wire.TermCertificate {
	certificate := &wire.TermCertificate{Term: term, Slot: math.MaxInt64}
	for member := range wire.ComputeComplaintThreshold(roster, term) {
		certificate.Signatures = append(certificate.Signatures, evidence.MemberSignature{Member: member, Signature: validSignature})
	}
	return certificate
}

// electRelay starts a term that relay wins.
func (n *testedNode) electRelay(relay int) {
	n.t.Helper()
	n.termCount++
	term := n.termCount<<48 + uint64(relay)
	n.receive(otherMember, buildTermCertificate(n.Roster, term))
	ticket := placeholderLottery{self: relay, memberCount: n.GetMemberCount()}.DrawTicket(term)
	n.receive(otherMember, &wire.Term{Number: term, Ticket: ticket})
	n.advanceTime(handoverTime)
	if current := n.engine.GetRelays().Current; current != relay {
		n.t.Fatalf("relay is member %d, expected %d", current, relay)
	}
}

func (n *testedNode) requireRejoined(expected bool) {
	n.t.Helper()
	if n.engine.IsRejoined() != expected {
		n.t.Fatalf("IsRejoined is %t, expected %t", !expected, expected)
	}
}

func (n *testedNode) buildQuery() *wire.Query {
	return &wire.Query{Nonce: wire.BuildQueryNonce(evidence.Digest{1}, n.readNow().Time.Earliest)}
}

// query returns the node's summary of senderMember.
func (n *testedNode) query() wire.Summary {
	n.t.Helper()
	n.receive(otherMember, n.buildQuery())
	report := takeMessage[*wire.Answer](n).Report
	for _, locked := range report.Locked {
		if locked.Sender == senderMember {
			return locked.Summary
		}
	}
	return wire.Summary{Height: report.Heights[senderMember]}
}

// signOpening returns a new opening entry of senderMember. parent is nil for the empty chain.
func (n *testedNode) signOpening(incarnation uint64, parent *evidence.Link) *evidence.Opening {
	n.entryCount++
	opening := &evidence.Opening{
		Header: evidence.Header{Sender: senderMember, Incarnation: incarnation}, Nonce: evidence.Digest{n.entryCount},
		Predecessor: getHead(parent).Position,
	}
	n.SignEntry(opening, placeholderSigner{})
	return opening
}

// signBatch returns a new batch of senderMember with one bulletin after parent.
func (n *testedNode) signBatch(parent *evidence.Link) *evidence.Batch {
	n.entryCount++
	return n.SignBatch(senderMember, parent.GetHead(), n.readNow().Time.Earliest, evidence.Content{Body: []byte{n.entryCount}})
}

// startRound lets the least time pass, and returns a round above all earlier ones.
func (n *testedNode) startRound() evidence.Time {
	n.elapsed++
	return n.readNow().Time.Earliest
}

// signLink appends subject to parent in a new round.
func (n *testedNode) signLink(parent *evidence.Link, subject evidence.Entry) *evidence.Link {
	n.t.Helper()
	link, err := n.BuildLink(getHead(parent), subject, n.startRound())
	if err != nil {
		n.t.Fatal(err)
	}
	return link
}

func (n *testedNode) signOpeningLink(incarnation uint64, parent *evidence.Link) *evidence.Link {
	return n.signLink(parent, n.signOpening(incarnation, parent))
}

func (n *testedNode) signBatchLink(parent *evidence.Link) *evidence.Link {
	return n.signLink(parent, n.signBatch(parent))
}

func getHead(link *evidence.Link) evidence.Head {
	if link == nil {
		return evidence.Head{}
	}
	return link.GetHead()
}

// buildLocks returns each of links with an echo certificate of its own round.
func (n *testedNode) buildLocks(links ...*evidence.Link) (locks []evidence.Delivery) {
	for _, link := range links {
		block := wire.NewBlock(n.Roster, otherMember, link.Ready.Time, buildProposal(link))
		locks = append(locks, evidence.Delivery{Link: link, Certificate: n.certifyBlock(block).Certificate})
	}
	return locks
}

// lock gives the node link with an echo certificate, and returns link.
func (n *testedNode) lock(link *evidence.Link) *evidence.Link {
	n.receive(otherMember, &wire.Supply{Locks: n.buildLocks(link)})
	return link
}

// deliver gives the node link with a confirmation certificate, and returns link.
func (n *testedNode) deliver(link *evidence.Link) *evidence.Link {
	certificate := n.Confirm(n.readNow().Time.Earliest, link.Ready)
	n.receive(otherMember, &wire.Supply{Deliveries: []evidence.Delivery{{Link: link, Certificate: certificate}}})
	return link
}

// sendBlock sends a block of proposer in the round of its fresh links, or else in a new one, and returns it.
func (n *testedNode) sendBlock(proposer int, items wire.Items) *wire.Block {
	round := n.startRound()
	if len(items.Proposed) > 0 {
		round = items.Proposed[0].Ready.Time
	}
	block := wire.NewBlock(n.Roster, proposer, round, items)
	n.receive(proposer, block)
	return block
}

// certifyBlock returns the certificate of block by the first quorum.
func (n *testedNode) certifyBlock(block *wire.Block) *wire.Certificate {
	return &wire.Certificate{Certificate: n.NewCertificate(block.Header, n.CertifyDigests(block.Round, block.Header.Entries...).Votes)}
}

// requireVerdict has senderMember propose one item.
func (n *testedNode) requireVerdict(item wire.Items, expected bool) *wire.Block {
	n.t.Helper()
	block := n.sendBlock(senderMember, item)
	n.advanceTime(n.Limits.StampWindow)
	if isAccepted := takeMessage[*wire.Vote](n).Vote.Accepts(0); isAccepted != expected {
		n.t.Fatalf("acceptance of %s is %t, expected %t", describeBlock(block), isAccepted, expected)
	}
	return block
}

func (n *testedNode) requireAccepted(item wire.Items) *wire.Block {
	n.t.Helper()
	return n.requireVerdict(item, true)
}

func (n *testedNode) requireRejected(item wire.Items) {
	n.t.Helper()
	n.requireVerdict(item, false)
}

// requireHead checks the end of the chain of senderMember on the disk.
func (n *testedNode) requireHead(expected *evidence.Link) {
	n.t.Helper()
	if head := n.disk.getLockedHead(senderMember); head != getHead(expected) {
		n.t.Fatalf("head is %+v, expected %+v", head, getHead(expected))
	}
}

func (n *testedNode) requireTips(expected ...*evidence.Link) {
	n.t.Helper()
	if tips := n.query().Tips; !slices.Equal(tips, summarizeTips(expected...).Tips) {
		n.t.Fatalf("tips are %v, expected %v", tips, summarizeTips(expected...).Tips)
	}
}

func summarizeTips(links ...*evidence.Link) (summary wire.Summary) {
	for _, link := range links {
		summary.Tips = append(summary.Tips, wire.Tip{Height: link.Ready.Height, Digest: link.Ready.Digest, Round: link.Ready.Time})
	}
	return summary
}

func (n *testedNode) runTicks(duration time.Duration) {
	for end := n.elapsed + duration; n.elapsed < end; {
		n.advanceTime(20 * time.Millisecond)
	}
}
