package admission

import (
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The signatures are cached, so the submissions have no SignatureCount.
func TestRelayChargesChainChecksUnlessEntriesEnterBlock(t *testing.T) {
	entry := evidence.Entry(&evidence.Opening{Header: evidence.Header{Sender: other}})
	for _, isRejected := range []bool{false, true} {
		c, submit := newTestController(61), &wire.Submit{Entries: slices.Repeat([]evidence.Entry{entry}, wire.MaxSubmitEntryCount)}
		c.SetRelays(broadcast.Relays{Current: self, Successor: successor, Previous: previous})
		for range 1 + c.controlBurst/(wire.MaxSubmitEntryCount*chainCost) {
			c.ChargeMessage(0, other, wire.KindSubmit, 0, Work{Message: submit})
			if !isRejected {
				c.RecordSent(0, broadcast.AllPeers, buildBlock(entry, len(submit.Entries)), 0)
			}
		}
		if isPaused := c.IsPaused(0, other); isPaused != isRejected {
			t.Errorf("IsPaused is %t, expected %t", isPaused, isRejected)
		}
	}
}
