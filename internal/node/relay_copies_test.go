package node

import (
	"bytes"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/admission"
	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestNodeWithoutTimeForwardsNoFloodOfItsRelay(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	forwarder := c.hosts[0]
	isFloodAdmitted := func() bool {
		envelope := &dissemination.Envelope{Root: forwarder.GetStatus().Relay, Message: bytes.Repeat([]byte{byte(wire.KindBlock)}, 1<<20)}
		arrival := &dissemination.Arrival{Envelope: envelope, IsNew: true, Children: []int{1, 2, 3}}
		return queryBudgets(forwarder.inboxes, func(budgets *admission.Controller, now time.Duration) bool {
			return budgets.AdmitArrival(now, envelope.Root, dissemination.EncodeEnvelope(envelope), arrival, nil)
		})
	}
	c.waitUntil("the node forwards large blocks of its relay", isFloodAdmitted)
	c.hosts[2].stop()
	c.hosts[3].stop()
	c.requireNoError(forwarder.timekeeper.ResetTime())
	c.waitUntil("the node refuses large blocks of its relay", func() bool { return !isFloodAdmitted() })
}
