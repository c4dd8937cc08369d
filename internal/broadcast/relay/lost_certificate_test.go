package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/voter"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestConfirmationIsRepeatedAfterItsSendersBudgetHasEnded(t *testing.T) {
	r := startRelay(t, 4)
	r.lock(r.buildLinks(roletest.Sender, 1)...)
	r.rejectBlocks(time.Second)
	roletest.RequireBetween(t, "block count", len(r.rejectBlocks(10*time.Second)), 10, 25)
}

func TestCertificateInALostBlockIsSentAgain(t *testing.T) {
	r := startRelay(t, 4)
	batches := r.buildBatches(roletest.Sender, 2, 1)
	r.submit(batches[0])
	first := r.takeBlock()
	r.submit(batches[1])
	r.vote(first, 1)
	r.vote(first, 2)
	certificate := r.verifyCertificate()
	roletest.RequireEqual(t, "certificate in the next block", r.takeBlock().Previous, certificate)
	r.runFor(r.Member.Timing.RejoinWait)
	repeated := roletest.RequireSent[*wire.Certificate](r.Fixture, 1)[0].Message
	roletest.RequireEqual(t, "repeated certificate", repeated.Certificate, certificate)
}

func TestNewRelayRepeatsTheConfirmationsOfItsPredecessorsLastBlocks(t *testing.T) {
	for _, isRecent := range []bool{true, false} {
		r := newSuccessor(t, 4)
		confirmation := wire.Confirmation{Sender: roletest.Other, Ready: r.roots[roletest.Other].Ready.Digest}
		items := wire.Items{Confirmations: []wire.Confirmation{confirmation}}
		r.ObserveBlock(wire.NewBlock(r.Roster, roletest.Other, r.GetTime(), items), true)
		r.ObserveBlock(wire.NewBlock(r.Roster, roletest.Other, r.GetTime(), wire.Items{Proposed: r.buildLinks(roletest.Sender, 1)}), true)
		if !isRecent {
			r.AdvanceTime(r.Limits.BlockLifetime)
			r.StartTerm(true)
			r.requireNoBlock(time.Second)
			continue
		}
		r.StartTerm(true)
		block := r.takeBlock()
		roletest.RequireElements(t, "confirmations", block.Confirmations, confirmation)
	}
}

func TestSharedCertificateCountsOnceInABlock(t *testing.T) {
	const linkCount = 16
	r := newSuccessor(t, 61)
	block := wire.NewBlock(r.Roster, roletest.Self, r.GetTime(), wire.Items{Repetitions: make([]wire.Repetition, 1)})
	block.Locks = slices.Repeat(r.CertifyChain(r.buildLinks(roletest.Sender, 1)...), linkCount)
	encodedSize := int64(len(wire.Append(nil, block)))
	roletest.RequireBetween(t, "estimated size", estimateBlockSize(block), encodedSize*3/4, encodedSize*3/2)
}

func TestNewRelayRepeatsNoConfirmationOfAnEmptyChain(t *testing.T) {
	r := newSuccessor(t, 7)
	r.ports.Chains = voter.NewState(r.Member, r.Writes, make([]evidence.Head, r.GetMemberCount()), nil)
	for _, sender := range []int{roletest.Sender, roletest.Other} {
		items := wire.Items{Confirmations: []wire.Confirmation{{Sender: sender}}}
		r.ObserveBlock(wire.NewBlock(r.Roster, roletest.Other, r.GetTime(), items), true)
	}
	r.StartTerm(true)
	r.requireNoBlock(time.Second)
}

func TestRepeatedConfirmationDefersNoLockThatItsSenderSubmits(t *testing.T) {
	r := newSuccessor(t, 4)
	items := wire.Items{Confirmations: []wire.Confirmation{{Sender: roletest.Sender, Ready: r.roots[roletest.Sender].Ready.Digest}}}
	r.ObserveBlock(wire.NewBlock(r.Roster, roletest.Other, r.GetTime(), items), true)
	r.ledger.StartTerm(roletest.Self)
	r.StartTerm(true)
	r.ledger.ReserveStreams(r.takeBlock())
	locks := r.CertifyChain(r.buildLinks(roletest.Sender, 1)...)
	locks[0].Certificate.Relay = roletest.Other
	r.HandleSubmit(roletest.Sender, &wire.Submit{Locks: locks})
	roletest.RequireEqual(t, "count of locks", len(r.state.GetCertified(roletest.Sender)), 1)
}
