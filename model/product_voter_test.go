//go:build !race

package model

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/commit"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/pool"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	voting "github.com/hillcrest-clearing/quorate/internal/broadcast/voter"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// productSender is the member that signs the links. It is not roletest.Self.
const productSender = roletest.Self + 1

// productLinks has the signed form of each link of a history, at the same index.
type productLinks struct {
	*roletest.Fixture
	links []*evidence.Link
}

// addLinks signs the links that h has added since the last call.
func (p *productLinks) addLinks(h *history) {
	if len(p.links) == 0 {
		p.links = append(p.links, p.BuildOpeningLink(productSender, 1, nil))
	}
	for index := uint8(len(p.links)); index < uint8(h.linkCount); index++ {
		added, parent := h.links[index], p.links[h.links[index].parent]
		var subject evidence.Entry
		switch {
		case added.subject != index:
			subject = p.links[added.subject].Subject
		case h.isOpening(index):
			subject = p.BuildOpening(productSender, uint64(added.incarnation), parent)
		default:
			subject = p.BuildBatch(parent, make([]int, added.lastSequence-added.firstSequence+1)...)
		}
		p.links = append(p.links, p.BuildLink(parent, subject))
	}
}

func (p *productLinks) listLinks(indexes set) (links []*evidence.Link) {
	for index := range indexes.iterateIndexes() {
		links = append(links, p.links[index])
	}
	return links
}

// findLink returns the first link whose ready entry or subject has digest.
func (p *productLinks) findLink(digest evidence.Digest) uint8 {
	hasDigest := func(link *evidence.Link) bool { return link.Ready.Digest == digest || link.Ready.Subject == digest }
	return uint8(slices.IndexFunc(p.links, hasDigest))
}

// productVoter is the voting state of package voter, with the locks that it has written.
type productVoter struct {
	*productLinks
	stored, backup durable.Locks
	writes         *commit.Queue
	state          *voting.State
	voter          *voting.Voter
	ledger         *voting.Ledger
	merger         *voting.Merger
}

func (*productVoter) HandleCertified(*evidence.Link) {}
func (*productVoter) HandleDelivered(*evidence.Link) {}

// startVoter starts from stored, above the delivered root.
func (v *productVoter) startVoter(stored durable.Locks) {
	v.stored, v.writes = copyLocks(stored), commit.NewQueue()
	v.state = voting.NewState(v.Member, v.writes, pool.New(v.Member), make([]evidence.Head, v.GetMemberCount()))
	v.ledger = voting.NewLedger(v.state, slices.Concat(v.CertifyChain(v.links[root]), stored.Certified), v, nil)
	v.merger, v.voter = voting.NewMerger(v.state, stored), voting.NewVoter(v.state, nil, nil)
}

func copyLocks(locks durable.Locks) (copied durable.Locks) {
	copied.ApplyWrite(&durable.Write{Locks: locks})
	return copied
}

func (v *productVoter) syncWrite() {
	write := v.writes.TakeWrite()
	v.stored.ApplyWrite(&write.Write)
	v.writes.ConfirmSync()
	v.AdvanceTime(time.Second) // No rate limit applies.
}

func (v *productVoter) receiveLinks(indexes set) {
	for _, link := range v.listLinks(indexes) {
		v.state.AddLink(link)
	}
}

func (v *productVoter) certifyChain(chain set) {
	v.ledger.AbsorbLinks(v.CertifyChain(v.listLinks(chain)...))
}

// mergeSummary supplies the links of answer, the model's form of summary, and merges all of it.
func (v *productVoter) mergeSummary(summary wire.Summary, answer *disk) {
	v.certifyChain(answer.certified)
	v.receiveLinks(answer.readyLocks)
	v.merger.MergeSummary(&wire.SenderSummary{Sender: productSender, Summary: summary})
}

// buildSummary returns the signed form of a result of buildByzantineAnswer.
func (p *productLinks) buildSummary(answer *disk) (summary wire.Summary) {
	if answer.readyLocks != 0 {
		tip := p.links[answer.readyLocks.getLast()].Ready
		summary.Tips = []wire.Tip{{Height: tip.Height, Digest: tip.Digest}}
	}
	summary.Promises = []*evidence.Opening{p.links[answer.promises.getLast()].GetOpening()}
	for _, link := range p.listLinks(answer.echoLocks) {
		summary.EchoLocks = append(summary.EchoLocks, link.GetBatch())
	}
	return summary
}

// readDisk returns the model's form of the voter's state.
func (v *productVoter) readDisk(h *history) disk {
	locks := v.state.SnapshotLocks()
	d := disk{certified: h.links[v.findLink(v.state.GetHead(productSender).Digest)].chain}
	for _, opening := range locks.Openings {
		d.promises |= newSet(v.findLink(opening.Digest))
	}
	for _, batch := range locks.Batches {
		d.echoLocks |= newSet(v.findLink(batch.Digest))
	}
	for _, link := range locks.Links {
		d.readyLocks |= newSet(v.findLink(link.Ready.Digest))
	}
	if fork := v.merger.Summarize(productSender).Fork; fork != nil {
		d.forkIncarnation = uint16(fork[0].Incarnation)
	}
	return d
}
