package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestFirstSecondOfAFloodStaysWithinOneCore(t *testing.T) {
	const memberCount = 1000
	c, work, floodTime := newTestController(memberCount), Work{SignatureCount: 64}, time.Duration(0)
	for peer := memberCount - c.roster.GetFaultBound(); peer < memberCount; peer++ {
		for ; !c.IsPaused(0, peer); floodTime += EstimateCost(0, work.SignatureCount) {
			c.ChargeMessage(0, peer, wire.KindSubmit, 0, work)
		}
	}
	var violation error
	if floodTime > time.Second {
		violation = fmt.Errorf("the faulty members' bursts take %s together, expected at most 1s", floodTime)
	}
	knownbug.ExpectFailure(t, "K25", violation)
}
