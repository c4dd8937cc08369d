package fanout

import (
	"math/big"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// maxReturnRouteCount bounds the members through which one reply travels. Any member can replay an
// envelope to attract the reply, so the last route is the relay itself.
const maxReturnRouteCount = 2 + forwardedRepairCount

// Transfer is a bundle to send to a member.
type Transfer struct {
	To int
	Bundle
}

// arrival is what a member remembers of one envelope.
type arrival struct {
	sentAt evidence.Time
	digest evidence.Digest
	// returnRoutes are the members that brought the envelope, with this member in place of the relay.
	returnRoutes []int
	// reply is nil until this member has replied.
	reply *Reply
	// awaited has a bit for each leaf whose reply this member is to pass on.
	awaited big.Int
	// isDistributed is true once this member has followed the routes that came through the distributors.
	isDistributed bool
}

// relayHistory holds the last maxFlightCount arrivals from one relay.
type relayHistory struct {
	arrivals []*arrival
	// forgottenAt is the latest SentAt of an arrival that is no longer held.
	forgottenAt evidence.Time
}

// Branch is a member's state as a leaf and as a forwarder.
type Branch struct {
	self      int
	maxLength int
	// linger is how long a collected reply waits for others.
	linger time.Duration
	// histories is indexed by relay.
	histories []relayHistory
	// collected leaves at deadline, or earlier if it is complete.
	collected Bundle
	deadline  time.Duration
	transfers []Transfer
}

// NewBranch returns the state of member self.
func NewBranch(roster *evidence.Roster, self int) *Branch {
	memberCount := roster.GetMemberCount()
	return &Branch{
		self:      self,
		maxLength: ComputeMaxGroupSize(memberCount),
		linger:    time.Duration(memberCount) * 8 * time.Microsecond,
		histories: make([]relayHistory, memberCount),
		deadline:  Never,
	}
}

func (b *Branch) findArrival(relay int, digest evidence.Digest) *arrival {
	for _, arrived := range slices.Backward(b.histories[relay].arrivals) {
		if arrived.digest == digest {
			return arrived
		}
	}
	return nil
}

// RecordEnvelope notes that member from brought an authentic envelope, which this member passes on to leaves.
// It reports whether the envelope is new. A known one causes the reply to be repeated through from.
func (b *Branch) RecordEnvelope(now time.Duration, from int, envelope *Envelope, leaves []int) (isNew bool) {
	history, arrived := &b.histories[envelope.Relay], b.findArrival(envelope.Relay, envelope.Digest)
	if isNew = arrived == nil; isNew {
		if envelope.SentAt <= history.forgottenAt {
			return false
		}
		if len(history.arrivals) == maxFlightCount {
			history.forgottenAt = max(history.forgottenAt, history.arrivals[0].sentAt)
			history.arrivals = slices.Delete(history.arrivals, 0, 1)
		}
		arrived = &arrival{sentAt: envelope.SentAt, digest: envelope.Digest}
		history.arrivals = append(history.arrivals, arrived)
	}
	for _, leaf := range leaves {
		arrived.awaited.SetBit(&arrived.awaited, leaf, 1)
	}
	if from == envelope.Relay || len(arrived.returnRoutes) >= maxReturnRouteCount-1 {
		from = b.self
	}
	if !slices.Contains(arrived.returnRoutes, from) {
		arrived.returnRoutes = append(arrived.returnRoutes, from)
		b.returnReply(now, envelope.Relay, arrived, from)
	}
	return isNew
}

// RecordForward is RecordEnvelope for an authentic request. It returns the leaves to which this member
// passes the envelope: none if the routes have distributors, who can replay them, and are old or known.
func (b *Branch) RecordForward(now time.Duration, forward *Forward) (leaves []int, isNew bool) {
	isDistributed := hasDistribution(forward.Routes)
	if known := b.findArrival(forward.Relay, forward.Digest); isDistributed && known != nil && known.isDistributed {
		return nil, false
	}
	leaves, _ = forward.GetLeaves(b.self)
	isNew = b.RecordEnvelope(now, forward.Relay, forward.Envelope, leaves)
	arrived := b.findArrival(forward.Relay, forward.Digest)
	if arrived == nil {
		return nil, false
	}
	arrived.isDistributed = arrived.isDistributed || isDistributed
	return leaves, isNew
}

// SendReply returns this member's reply the way its envelope came. It reports whether there was such an envelope.
func (b *Branch) SendReply(now time.Duration, relay int, reply Reply) bool {
	arrived := b.findArrival(relay, reply.Digest)
	if arrived == nil {
		return false
	}
	arrived.reply = &reply
	for _, route := range arrived.returnRoutes {
		b.returnReply(now, relay, arrived, route)
	}
	return true
}

func (b *Branch) returnReply(now time.Duration, relay int, arrived *arrival, route int) {
	switch {
	case arrived.reply == nil:
	case route == b.self:
		b.collectReply(now, relay, arrived, *arrived.reply)
	default:
		b.transfers = append(b.transfers, Transfer{To: route, Bundle: Bundle{relay, []Reply{*arrived.reply}}})
	}
}

// PassReply collects leaf's own reply, once for each time that the relay named that leaf. No leaf can
// therefore spend this member's budget at the relay.
func (b *Branch) PassReply(now time.Duration, leaf, relay int, reply Reply) {
	if arrived := b.findArrival(relay, reply.Digest); arrived != nil && reply.Member == leaf &&
		arrived.awaited.Bit(leaf) == 1 {
		arrived.awaited.SetBit(&arrived.awaited, leaf, 0)
		b.collectReply(now, relay, arrived, reply)
	}
}

func (b *Branch) collectReply(now time.Duration, relay int, arrived *arrival, reply Reply) {
	if b.collected.Relay != relay {
		b.flushReplies()
	}
	b.collected = Bundle{Relay: relay, Replies: append(b.collected.Replies, reply)}
	b.deadline = min(b.deadline, now+b.linger)
	if arrived.awaited.Sign() == 0 || len(b.collected.Replies) == b.maxLength {
		b.flushReplies()
	}
}

func (b *Branch) flushReplies() {
	if len(b.collected.Replies) > 0 {
		b.transfers = append(b.transfers, Transfer{To: b.collected.Relay, Bundle: b.collected})
	}
	b.collected, b.deadline = Bundle{}, Never
}

// GetDeadline returns when TakeTransfers is next due.
func (b *Branch) GetDeadline() time.Duration { return b.deadline }

// TakeTransfers returns and clears the bundles to send.
func (b *Branch) TakeTransfers(now time.Duration) []Transfer {
	if now >= b.deadline {
		b.flushReplies()
	}
	transfers := b.transfers
	b.transfers = nil
	return transfers
}
