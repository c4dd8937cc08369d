package rejoin

import (
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestRejoinOnASlowLinkRequestsEachChainOnce(t *testing.T) {
	// At 400 kB/s, a chain of 4 links of 250 kB takes transferTime.
	const transferTime = 2500 * time.Millisecond
	r := startQuery(t, 13)
	r.Member.SpreadTime = r.Limits.BlockLifetime
	r.answer(wire.Summary{Tips: []wire.Tip{{Height: 4, Digest: evidence.Digest{1}}}}, listPeers(12)...)
	r.RunTicks(transferTime, r.Tick)
	var violation error
	if count := len(roletest.TakeSent[*wire.LockRequest](r.Fixture)); count != 1 {
		violation = fmt.Errorf("request count is %d after %s, expected 1", count, transferTime)
	}
	knownbug.ExpectFailure(t, "F253", violation)
}
