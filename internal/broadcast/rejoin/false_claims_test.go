package rejoin

import (
	"errors"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Members 1 and 2 lie, and member 3 has its own disk but has missed the lost links. The other four report a restore.
func TestFalseClaimsOfIntactStateDoNotPreventARecovery(t *testing.T) {
	const intact, restored = wire.VoterIntact, wire.VoterRestored
	r := startQueryAs(t, restored, 1)
	r.Member.SetReachable(5, true)
	r.Member.SetReachable(6, true)
	r.answerAs(intact, intact, intact, restored, restored, restored)
	r.RunTicks(4*r.Member.GetReplyTimeout(), r.Tick)
	var violation error
	if r.IsComplete() {
		violation = errors.New("the member votes in the old epoch, although more than f members report a restore")
	}
	knownbug.ExpectFailure(t, "K90", violation)
}
