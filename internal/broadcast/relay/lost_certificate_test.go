package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/pool"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/voter"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestConfirmationIsRepeatedAfterItsSendersBudgetHasEnded(t *testing.T) {
	r := startRelay(t, 4)
	r.ledger.AbsorbLinks(r.CertifyChain(r.BuildBatchLinks(r.roots[roletest.Sender], 1, 1)[0]))
	r.QueueConfirmation(roletest.Sender)
	countRejectedBlocks := func(duration time.Duration) (count int) {
		r.RunTicks(duration, func() {
			r.runFor(0)
			for _, sent := range roletest.TakeSent[*wire.Block](r.Fixture) {
				count++
				r.vote(sent.Message, 1, 0)
				r.vote(sent.Message, 2, 0)
				r.HandleVerdict(r.takeUnverified(1)[0], nil)
			}
		})
		return count
	}
	countRejectedBlocks(time.Second)
	roletest.RequireBetween(t, "block count", countRejectedBlocks(10*time.Second), 10, 25)
}

func TestCertificateInALostBlockIsSentAgain(t *testing.T) {
	r := startRelay(t, 4)
	batches := r.buildBatches(roletest.Sender, 2, 1)
	r.submit(batches[0])
	first := r.takeBlock()
	r.submit(batches[1])
	r.vote(first, 1)
	r.vote(first, 2)
	certificate := r.takeUnverified(1)[0]
	r.HandleVerdict(certificate, nil)
	roletest.RequireEqual(t, "certificate in the next block", r.takeBlock().Previous, certificate)
	r.runFor(r.Member.Timing.RejoinWait)
	repeated := roletest.RequireSent[*wire.Certificate](r.Fixture, 1)[0].Message
	roletest.RequireEqual(t, "repeated certificate", repeated.Certificate, certificate)
}

func TestNewRelayRepeatsTheStepsOfItsPredecessorsLastBlocks(t *testing.T) {
	for _, isRecent := range []bool{true, false} {
		r := newSuccessor(t, 4)
		link := r.BuildBatchLinks(r.roots[roletest.Sender], 1, 1)[0]
		r.ledger.AbsorbLinks([]evidence.Delivery{{Link: link}})
		confirmation := wire.Confirmation{Sender: roletest.Other, Ready: r.roots[roletest.Other].Ready.Digest}
		r.ObserveBlock(wire.NewBlock(r.Roster, roletest.Other, r.computeExpiry(), nil, confirmation), true)
		r.ObserveBlock(wire.NewBlock(r.Roster, roletest.Other, r.computeExpiry(), []evidence.Entry{link.Ready}), true)
		if !isRecent {
			r.AdvanceTime(r.Limits.BlockLifetime)
			r.StartTerm(true)
			r.requireNoBlock(time.Second)
			continue
		}
		r.StartTerm(true)
		block := r.takeBlock()
		roletest.RequireElements(t, "entries", block.Entries, evidence.Entry(link.Ready))
		roletest.RequireElements(t, "confirmations", block.Confirmations, confirmation)
	}
}

func TestSharedCertificateCountsOnceInABlock(t *testing.T) {
	const linkCount = 16
	r := newSuccessor(t, 61)
	links := chain.WrapLinks(slices.Repeat(r.BuildBatchLinks(r.roots[roletest.Sender], 1, 1), linkCount))
	block := wire.NewBlock(r.Roster, roletest.Self, r.computeExpiry(), []evidence.Entry{links[0].Ready})
	block.Links = links
	encodedSize := int64(len(wire.Append(nil, block)))
	roletest.RequireBetween(t, "estimated size", estimateBlockSize(block), encodedSize*3/4, encodedSize*3/2)
}

func TestNewRelayRepeatsNoConfirmationOfAnEmptyChain(t *testing.T) {
	r := newSuccessor(t, 7)
	r.ports.Chains = voter.NewState(r.Member, r.Writes, pool.New(r.Member), make([]evidence.Head, r.GetMemberCount()))
	for _, sender := range []int{roletest.Sender, roletest.Other} {
		r.ObserveBlock(wire.NewBlock(r.Roster, roletest.Other, r.computeExpiry(), nil, wire.Confirmation{Sender: sender}), true)
	}
	r.StartTerm(true)
	r.requireNoBlock(time.Second)
}
