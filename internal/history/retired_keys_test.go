package history

import (
	"fmt"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// A faulty supplier has a quorum of the closed epoch's keys, and confirms a link that does not lead to the closing's head.
func TestClosedEpochServesNoLinkThatLeakedKeysConfirm(t *testing.T) {
	t.Parallel()
	f := newForkFixture(t)
	part, forged := f.closeEpoch(t, store.Write{Deliveries: f.opening}, f.resumed[2]), f.halt[0]
	forged.Certificate = f.epoch.Confirm(now, forged.Ready)
	requireValue(part.DeliverLinks([]evidence.Delivery{forged}))
	var violation error
	if record, err := f.GetRecord(0, 1); err == nil {
		violation = fmt.Errorf("the history serves id %q, and the closing's chain has resume-1", record.ID)
	}
	knownbug.ExpectFailure(t, "K32", violation)
}
