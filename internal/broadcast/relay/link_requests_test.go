package relay

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestSubmissionWithoutHeldChainCausesOneLinkRequest(t *testing.T) {
	r, submit := startRelay(t, 4), &wire.Submit{}
	for _, link := range r.BuildOpeningLinks(roletest.Sender, r.roots[roletest.Sender], 8) {
		submit.Entries = append(submit.Entries, link.Ready)
	}
	for range 2 {
		r.HandleSubmit(roletest.Sender, submit)
		r.runFor(time.Second)
		roletest.RequireSent[*wire.LinkRequest](r.Fixture, 1)
	}
}
