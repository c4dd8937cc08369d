package byzantine

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/fanout"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// sendBundle takes the node's own votes out of its bundle and sends them directly, through the voters' tactics.
func (m *member) sendBundle(peer int, data []byte) {
	bundle := m.decodeOwnBundle(data)
	bundle.Replies = slices.DeleteFunc(bundle.Replies, func(reply fanout.Reply) bool {
		isOwnVote := reply.Member == m.self && reply.Vote != nil
		if isOwnVote {
			m.sendFiltered(bundle.Relay, wire.Append(nil, &wire.Vote{BlockDigest: reply.Digest, Vote: *reply.Vote}))
		}
		return isOwnVote
	})
	if len(bundle.Replies) > 0 {
		m.sendFiltered(peer, fanout.AppendBundle(nil, bundle))
	}
}

func (m *member) decodeOwnBundle(data []byte) fanout.Bundle {
	bundle, err := fanout.DecodeBundle(m.roster, data)
	if err != nil {
		panic("byzantine: the node's own bundle is invalid: " + err.Error())
	}
	return bundle
}

// keepTree lets the member relay through forwarders. It is the relay at first, so otherwise no tree would be used.
//
// One random tree in 27 has only honest forwarders at 61 members. The member therefore drops its requests until
// one names a faulty forwarder: the repairs of the first block draw new ones.
func keepTree(m *member) {
	m.usesForwarders = true
	isStarved := func(leaf int) bool { return !m.servesLeaf(leaf, true) }
	isFaulty := func(route fanout.Route) bool {
		return !route.IsDistribution && !slices.Contains(m.honest, route.Member) &&
			slices.ContainsFunc(route.Leaves, isStarved)
	}
	var hasFaultyForwarder atomic.Bool
	m.outgoing = append(m.outgoing, func(peer int, data []byte) bool {
		if m.getKind(data) != wire.KindForward || hasFaultyForwarder.Load() {
			return true
		}
		forward := m.decodeOwnForward(data)
		if slices.ContainsFunc(forward.Routes, isFaulty) {
			hasFaultyForwarder.Store(true)
		}
		return hasFaultyForwarder.Load() || len(listSubtree(forward, peer)) == 1
	})
}

func (m *member) decodeOwnForward(data []byte) *fanout.Forward {
	forward, err := fanout.DecodeForward(m.roster, m.self, data)
	if err != nil {
		panic("byzantine: the node's own forward request is invalid: " + err.Error())
	}
	return forward
}

// getKind returns the kind of an outgoing message. A request that the member passes on as a
// distributor counts as an envelope, so that the faults of a forwarder apply to it.
func (m *member) getKind(data []byte) wire.Kind {
	if wire.Kind(data[0]) == wire.KindForward && m.decodeOwnForward(data).Relay != m.self {
		return wire.KindEnvelope
	}
	return wire.Kind(data[0])
}

// listSubtree returns the members that get the message of forward through recipient.
func listSubtree(forward *fanout.Forward, recipient int) (members []int) {
	forwarders := forward.GetForwarders(recipient)
	if len(forwarders) == 0 {
		forwarders = []int{recipient}
	}
	for _, forwarder := range forwarders {
		leaves, _ := forward.GetLeaves(forwarder)
		members = append(append(members, forwarder), leaves...)
	}
	return members
}

// servesLeaf reports whether starveLeaves gives leaf a message. isProposal is true for a block or a bundle of readings.
func (m *member) servesLeaf(leaf int, isProposal bool) bool {
	return !slices.Contains(m.honest, leaf) || leaf%3 == 0 || leaf%3 == 1 && isProposal
}

// dropEnvelopes forwards nothing, and votes in time, so that the relay takes the member for a good forwarder.
func dropEnvelopes(m *member) {
	m.outgoing = append(m.outgoing, func(_ int, data []byte) bool { return m.getKind(data) != wire.KindEnvelope },
		filterTime(m, func(int, *clock.CopyMessage) bool { return false }))
}

// dropBundles forwards every envelope, and passes no reply back.
func dropBundles(m *member) { m.outgoing = append(m.outgoing, dropKinds(m.peers, wire.KindBundle)) }

func delayEnvelopes(m *member) {
	delayKind(m, wire.KindEnvelope)
	delayKind(m, clock.KindCopy)
}

func delayBundles(m *member) { delayKind(m, wire.KindBundle) }

// delayKind delays the messages of kind. The delay cycles from just tolerated to long after the relay's repair.
func delayKind(m *member, kind wire.Kind) {
	const stepCount, stepLength = 6, time.Second
	start, minDelay := time.Now(), 2*time.Millisecond*time.Duration(max(1, m.roster.GetMemberCount()/100))
	m.outgoing = append(m.outgoing, func(peer int, data []byte) bool {
		if m.getKind(data) != kind {
			return true
		}
		step := time.Since(start) / stepLength % stepCount
		time.AfterFunc(minDelay<<step, func() { m.transmit(peer, data) })
		return false
	})
}

// starveLeaves serves enough leaves to stay a forwarder. It withholds everything from a third of
// the honest ones, and the certificates from another third.
func starveLeaves(m *member) {
	m.outgoing = append(m.outgoing, func(peer int, data []byte) bool {
		if m.getKind(data) != wire.KindEnvelope {
			return true
		}
		if wire.Kind(data[0]) == wire.KindForward {
			data = m.decodeOwnForward(data).Encoded
		}
		envelope, err := fanout.DecodeEnvelope(m.roster, data)
		return err != nil || m.servesLeaf(peer, envelope.IsBlock())
	}, filterTime(m, func(peer int, message *clock.CopyMessage) bool {
		_, isBundle := message.Payload.(*clock.BundleMessage)
		return m.servesLeaf(peer, isBundle)
	}))
}

// forgeReplies spoils the signatures of the votes that it passes on. A relay that took them would ignore honest voters.
// It alters the copies of time rounds too.
func forgeReplies(m *member) {
	m.outgoing = append(m.outgoing, func(peer int, data []byte) bool {
		if wire.Kind(data[0]) != wire.KindBundle {
			return true
		}
		bundle := m.decodeOwnBundle(data)
		for _, reply := range bundle.Replies {
			if reply.Vote != nil {
				reply.Vote.Signature[32] ^= 1
			}
		}
		m.transmit(peer, fanout.AppendBundle(nil, bundle))
		return false
	}, filterTime(m, func(peer int, message *clock.CopyMessage) bool {
		m.transmit(peer, flipBit(clock.EncodeMessage(message)))
		return false
	}))
}
