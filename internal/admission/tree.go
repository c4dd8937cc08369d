package admission

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// forwardedByteTime limits what a node passes on for roots other than the current relay to 1 MB/s, and for one of
	// them to half of that. The time rounds that one opener can sustain take 200 kB/s at any member count.
	forwardedByteTime = time.Microsecond
	// The burst of one root holds the first blocks of a successor, and about four rounds of 250 bytes a member.
	forwardedBurstBytes, forwardedBurstBytesPerMember = 256 << 10, 1000
)

// AdmitArrival takes the results of package dissemination for data of peer, and reports whether the driver forwards it.
//
// The root pays for a new, authentic envelope, and peer for anything else. A forwarder cannot check the tags of others,
// so a faulty root can make it send useless envelopes. At the rate above they cost less than its control share.
func (c *Controller) AdmitArrival(now time.Duration, peer int, data []byte, arrival *dissemination.Arrival, err error) bool {
	if arrival != nil && arrival.IsNew {
		c.control.Charge(now, arrival.Root, EstimateCost(len(data)-len(arrival.Message), 0))
	} else {
		c.ChargeMessage(now, peer, wire.Kind(data[0]), len(data), Work{IsInvalid: err != nil})
	}
	switch {
	case arrival == nil || len(arrival.Children) == 0:
		return false
	case arrival.Root == c.relays.Current:
		return true
	case isRelayed(wire.Kind(arrival.Message[0])) && !c.isRelay(arrival.Root):
		return false
	}
	// The data of a reference lacks the message.
	cost := time.Duration(max(len(data), len(arrival.Message))) * forwardedByteTime
	burst := time.Duration(forwardedBurstBytes+len(c.peers)*forwardedBurstBytesPerMember) * forwardedByteTime
	if c.forwarding.GetDebt(now, arrival.Root)+cost > burst {
		return false
	}
	c.forwarding.Charge(now, arrival.Root, cost)
	return true
}
