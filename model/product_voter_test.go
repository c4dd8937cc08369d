//go:build !race

package model

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/commit"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	voting "github.com/hillcrest-clearing/quorate/internal/broadcast/voter"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// productLinks has the signed form of each link of a tree, at the same index.
type productLinks struct {
	*roletest.Fixture
	table *rules
	// root is the delivered head below all links. Its stamp is round 0.
	root   *evidence.Link
	links  []*evidence.Link
	signed map[[2]int]*evidence.Certificate
}

// newProductLinks makes the last link an opening entry, and the others batches.
func newProductLinks(t *testing.T, table *rules) *productLinks {
	t.Helper()
	p := &productLinks{Fixture: roletest.New(t, 4), table: table, signed: map[[2]int]*evidence.Certificate{}}
	buildLink := func(parent *evidence.Link, subject evidence.Entry, round evidence.Time) *evidence.Link {
		link, err := p.Roster.BuildLink(roletest.GetHead(parent), subject, round)
		if err != nil {
			t.Fatal(err)
		}
		return link
	}
	p.root = buildLink(nil, p.BuildOpening(roletest.Sender, 1, nil), p.GetTime())
	for index, parentIndex := range table.Parents {
		parent := p.root
		if parentIndex >= 0 {
			parent = p.links[parentIndex]
		}
		var subject evidence.Entry = p.BuildBatch(parent, 0)
		if index == len(table.Parents)-1 {
			subject = p.BuildOpening(roletest.Sender, 2, parent)
		}
		p.links = append(p.links, buildLink(parent, subject, p.convertRound(table.Stamps[index])))
	}
	return p
}

func (p *productLinks) convertRound(round uint8) evidence.Time {
	return p.root.Ready.Time.Add(time.Duration(round) * time.Millisecond)
}

// setTime also advances the counter, so that no rate limit or pause applies.
func (p *productLinks) setTime(now evidence.Time) {
	p.AdvanceTime(time.Minute)
	p.Member.Now.Time = evidence.Interval{Earliest: now, Latest: now}
}

// certifyChain returns the chain of link with its echo certificate of round, or its confirmation for infiniteRound.
func (p *productLinks) certifyChain(link int, round uint8) (links []evidence.Delivery) {
	key, ready := [2]int{link, int(round)}, p.links[link].Ready
	if p.signed[key] == nil {
		digest := ready.Digest
		if round == infiniteRound {
			digest = p.ComputeConfirmationDigest(digest)
		}
		p.signed[key] = p.CertifyDigests(p.convertRound(round), digest)
	}
	for index, ancestor := range p.links {
		if p.table.chains[link].containsIndex(index) {
			links = append(links, evidence.Delivery{Link: ancestor})
		}
	}
	links[len(links)-1].Certificate = p.signed[key]
	return links
}

func (p *productLinks) findLink(digest evidence.Digest) int {
	return slices.IndexFunc(p.links, func(link *evidence.Link) bool { return link.Ready.Digest == digest })
}

// productDisk has the delivered head, and every lock record in the order of writing.
type productDisk struct {
	head    evidence.Head
	records []evidence.Delivery
}

// productVoter is the voting state of package voter, with what it has written.
type productVoter struct {
	*productLinks
	disk, backup productDisk
	writes       *commit.Queue
	state        *voting.State
	voter        *voting.Voter
	ledger       *voting.Ledger
	vote         *wire.Vote
}

func (*productVoter) HandleLocked(*evidence.Link, *evidence.Certificate) {}
func (*productVoter) HandleConfirmed(*evidence.Link)                     {}
func (*productVoter) HandleDelivered(*evidence.Link)                     {}

func (v *productVoter) startVoter(disk productDisk) {
	heads := make([]evidence.Head, v.GetMemberCount())
	v.disk, v.writes, heads[roletest.Sender] = disk, commit.NewQueue(), disk.head
	v.state = voting.NewState(v.Member, v.writes, heads, nil)
	v.ledger = voting.NewLedger(v.state, v)
	var locks []evidence.Delivery
	for _, record := range disk.records {
		locks = durable.MergeLock(disk.head, locks, record)
	}
	v.ledger.RestoreLocks(locks)
	v.ledger.SetHolding(false)
	v.voter = voting.NewVoter(v.state, voting.Ports{
		IsVoting: func() bool { return true }, IsGroupRelay: func(int) bool { return false },
		PassVote: func(_ int, vote *wire.Vote) { v.vote = vote }, HasMissingDependency: v.ledger.HasMissingDependency,
	})
}

func (v *productVoter) syncWrite() {
	write := v.writes.TakeWrite()
	v.disk.records = slices.Concat(v.disk.records, write.Certified)
	for _, delivery := range write.Deliveries {
		v.disk.head = delivery.GetHead()
	}
	v.writes.ConfirmSync()
}

// requestVote sends a block of the sender in the current round. It syncs only if the vote waits for that.
func (v *productVoter) requestVote(items wire.Items) (vote *wire.Vote, hasSynced bool) {
	v.vote = nil
	v.voter.HandleBlock(wire.NewBlock(v.Roster, roletest.Sender, v.GetTime(), items))
	v.voter.Run()
	if hasSynced = v.vote == nil; hasSynced {
		v.syncWrite()
		v.voter.Run()
	}
	v.Member.TakeMessages()
	return v.vote, hasSynced
}

// getDeliveredHead returns the index of the last delivered link, or -1.
func (v *productVoter) getDeliveredHead() int {
	if locks := v.state.GetCertified(roletest.Sender); len(locks) > 0 {
		return v.findLink(locks[0].Ready.Predecessor)
	}
	return v.findLink(v.state.GetHead(roletest.Sender).Digest)
}

// readLocks returns the model's form of the locks that the voter reports to a rejoining peer.
func (v *productVoter) readLocks() (locks rounds) {
	if head := v.getDeliveredHead(); head >= 0 {
		v.table.adoptCertificate(&locks, head, infiniteRound)
	}
	for _, tip := range (voting.Merger{State: v.state}).Summarize(roletest.Sender).Tips {
		v.table.adoptCertificate(&locks, v.findLink(tip.Digest), uint8(time.Duration(tip.Round-v.convertRound(0))/time.Millisecond))
	}
	return locks
}

// mergeAnswer absorbs the links of peer, and reports whether its summary counted as merged before and after that.
func (v *productVoter) mergeAnswer(peer *productVoter) (wasMerged, isMerged bool) {
	merger, locks := voting.Merger{State: v.state}, peer.state.GetCertified(roletest.Sender)
	summary := &wire.SenderSummary{Sender: roletest.Sender, Summary: voting.Merger{State: peer.state}.Summarize(roletest.Sender)}
	wasMerged = merger.MergeSummary(summary)
	if head := peer.getDeliveredHead(); head >= 0 {
		v.ledger.AbsorbLinks(v.certifyChain(head, infiniteRound))
	}
	v.ledger.AbsorbLinks(locks)
	for !merger.MergeSummary(summary) {
		if len(summary.Tips) == 0 || !merger.IsContradicted(roletest.Sender, summary.Tips[0], chain.UnwrapLinks(locks)) {
			return wasMerged, false
		}
		summary.Tips = summary.Tips[1:]
	}
	return wasMerged, true
}
