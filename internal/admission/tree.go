package admission

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// timeByteTime limits the time messages that a node passes on to 1 MB/s, and those of one opener to half of that.
	// A round has about 250 bytes for each member, so the rounds that one opener can sustain take 200 kB/s at any n.
	timeByteTime = time.Microsecond
	// timeBurstPerMember, times the member count, is the debt of about four rounds.
	timeBurstPerMember = 1000 * timeByteTime
)

// AdmitArrival takes the results of dissemination.Tree.HandleMessage for data of peer,
// and reports whether the driver forwards the envelope.
//
// The root pays for an authentic envelope. A forwarder does not pay for one with an invalid tag, since it
// cannot check the tags of others, and a faulty root could then have it paused.
func (c *Controller) AdmitArrival(
	now time.Duration, peer int, data []byte, arrival *dissemination.Arrival, err error,
) (shouldForward bool) {
	kind := wire.Kind(data[0])
	switch {
	case kind != dissemination.KindEnvelope || err != nil || arrival != nil && !arrival.IsNew:
		c.ChargeMessage(now, peer, kind, len(data), Work{IsInvalid: err != nil})
	case arrival != nil:
		c.control.Charge(now, arrival.Root, EstimateCost(len(data)-len(arrival.Message), 0))
	}
	if arrival == nil || len(arrival.Children) == 0 {
		return false
	}
	root, kind := arrival.Root, wire.Kind(arrival.Message[0])
	if kind > wire.MaxKind {
		burst := time.Duration(len(c.peers)) * timeBurstPerMember
		cost := time.Duration(len(data)) * timeByteTime
		if c.timeForwarding.GetDebt(now, root)+cost > burst {
			return false
		}
		c.timeForwarding.Charge(now, root, cost)
		return true
	}
	if !c.isRelay(root) || c.exceedsBulkBudget(now, root, kind) {
		return false
	}
	copyCost := messageCost + time.Duration(len(data))*copiedByteCost
	c.chargeBulk(now, root, kind, time.Duration(len(arrival.Children))*copyCost)
	return true
}
