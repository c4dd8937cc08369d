package relay

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestLockThatItsSenderHasCertifiedWaitsAndDelaysNobody(t *testing.T) {
	r := startRelay(t, 4)
	links := r.buildLinks(roletest.Sender, 2)
	lockAsSender := func(link *evidence.Link) {
		certificate := r.CertifyAs(roletest.Sender, link.Ready.Time, link.Ready.Digest)
		r.ledger.AbsorbLinks([]evidence.Delivery{{Link: link, Certificate: certificate}})
	}
	lockAsSender(links[0])
	r.requireNoBlock(r.Member.GetFinishingTimeout() - 1)
	lockAsSender(links[1])
	r.AdvanceTime(1)
	r.submit(r.buildBatches(roletest.Other, 1, 1)...)
	block := r.takeBlock()
	roletest.RequireElements(t, "repetitions", block.Repetitions, wire.Repetition{Sender: roletest.Sender, Ready: links[0].Ready.Digest})
	roletest.RequireEqual(t, "count of attached locks", len(block.Locks), 0)
	r.vote(block, 1)
	r.vote(block, 2, 1, 2)
	r.takeUnverified(1)
}
