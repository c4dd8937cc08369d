package byzantine

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// decodeEnvelope returns nil if data is no valid envelope.
func (m *member) decodeEnvelope(data []byte) *dissemination.Envelope {
	if wire.Kind(data[0]) != dissemination.KindEnvelope {
		return nil
	}
	envelope, _ := dissemination.DecodeEnvelope(m.roster, data)
	return envelope
}

// decodeOwnReply returns a nil reply unless data takes the member's own vote to a collector.
func (m *member) decodeOwnReply(data []byte) (root int, reply *dissemination.Reply) {
	if wire.Kind(data[0]) == dissemination.KindBundle {
		if bundle, err := dissemination.DecodeBundle(m.roster, data); err == nil && bundle.Replies[0].Member == m.self {
			return bundle.Root, &bundle.Replies[0]
		}
	}
	return 0, nil
}

// sendOwnEnvelope sends an envelope of which the member is the root. Unless usesForwarders, it gives
// each recipient the message directly and once, so that the member's filters decide what each gets.
func (m *member) sendOwnEnvelope(peer int, envelope *dissemination.Envelope, data []byte) {
	if m.usesForwarders {
		m.sendFiltered(peer, data)
		return
	}
	if len(envelope.Message) == 1 {
		return // A reference has only the message's kind.
	}
	for _, route := range append(envelope.Routes, dissemination.Route{Member: peer}) {
		// The node sends its envelopes under one mutex.
		if envelope.Sequence > m.sentSequences[route.Member] {
			m.sentSequences[route.Member] = envelope.Sequence
			m.sendFiltered(route.Member, envelope.Message)
		}
	}
}

// keepTree lets the member relay through forwarders. It is the relay at first, so otherwise no tree would be used.
//
// One random tree in 27 has only honest forwarders at 61 members. Until it has seen a faulty one, the member
// therefore removes the routes from one envelope of each later message, which makes its tree draw another forwarder.
func keepTree(m *member) {
	m.usesForwarders = true
	isStarved := func(route dissemination.Route) bool {
		return !slices.Contains(m.honest, route.Parent) && !m.servesLeaf(route.Member, true)
	}
	var (
		hasFaultyForwarder bool
		lastSequence       uint64
	)
	m.outgoing = append(m.outgoing, func(peer int, data []byte) bool {
		envelope := m.decodeEnvelope(data)
		if envelope == nil || envelope.Root != m.self {
			return true
		}
		isNextMessage := lastSequence > 0 && envelope.Sequence > lastSequence
		hasFaultyForwarder = hasFaultyForwarder || slices.ContainsFunc(envelope.Routes, isStarved)
		if lastSequence = max(lastSequence, envelope.Sequence); hasFaultyForwarder || !isNextMessage {
			return true
		}
		envelope.Routes = nil
		m.send(peer, dissemination.EncodeEnvelope(envelope))
		return false
	})
}

// filterForwarded passes the envelopes that the node forwards for other members to passes.
func filterForwarded(m *member, passes func(peer int, envelope *dissemination.Envelope, data []byte) bool) {
	m.outgoing = append(m.outgoing, func(peer int, data []byte) bool {
		envelope := m.decodeEnvelope(data)
		return envelope == nil || envelope.Root == m.self || passes(peer, envelope, data)
	})
}

// servesLeaf reports whether starveLeaves gives leaf a message. isProposal is true for a block or a bundle of readings.
func (m *member) servesLeaf(leaf int, isProposal bool) bool {
	return !slices.Contains(m.honest, leaf) || leaf%3 == 0 || leaf%3 == 1 && isProposal
}

// dropEnvelopes forwards nothing, and confirms in time, so that the root takes the member for a good forwarder.
func dropEnvelopes(m *member) {
	filterForwarded(m, func(int, *dissemination.Envelope, []byte) bool { return false })
}

// dropEnvelopesRarely earns the root's trust, and withholds about one copy in a hundred from honest members.
func dropEnvelopesRarely(m *member) {
	const dropOdds = 100
	filterForwarded(m, func(peer int, _ *dissemination.Envelope, _ []byte) bool {
		return !slices.Contains(m.honest, peer) || rand.IntN(dropOdds) > 0
	})
}

// swapBlocks forwards one in ten of an honest relay's blocks to an honest leaf only after the next. The leaf
// then lacks the locks that the later block confirms, and rejects those items.
func swapBlocks(m *member) {
	const swapOdds = 10
	var mutex sync.Mutex
	heldByLeaf := map[int][]byte{}
	filterForwarded(m, func(peer int, envelope *dissemination.Envelope, data []byte) bool {
		isBlock := wire.Kind(envelope.Message[0]) == wire.KindBlock
		if !isBlock || !slices.Contains(m.honest, peer) || !slices.Contains(m.honest, envelope.Root) {
			return true
		}
		mutex.Lock()
		defer mutex.Unlock()
		switch held := heldByLeaf[peer]; {
		case held != nil:
			delete(heldByLeaf, peer)
			m.transmit(peer, data)
			m.transmit(peer, held)
		case rand.IntN(swapOdds) == 0:
			heldByLeaf[peer] = data
		default:
			return true
		}
		return false
	})
}

func delayEnvelopes(m *member) {
	sendLate := newDelayCycle(m)
	filterForwarded(m, func(peer int, _ *dissemination.Envelope, data []byte) bool { return sendLate(peer, data) })
}

// newDelayCycle returns a filter that delays every message. The delay cycles from just tolerated to long after the root's repair.
func newDelayCycle(m *member) filter {
	const stepCount, stepLength = 6, time.Second
	start, minDelay := time.Now(), 2*time.Millisecond*time.Duration(max(1, m.roster.GetMemberCount()/100))
	return func(peer int, data []byte) bool {
		step := time.Since(start) / stepLength % stepCount
		time.AfterFunc(minDelay<<step, func() { m.transmit(peer, data) })
		return false
	}
}

// starveLeaves serves enough leaves to stay a forwarder. It withholds everything from a third of
// the honest ones, and the certificates from another third.
func starveLeaves(m *member) {
	filterForwarded(m, func(peer int, envelope *dissemination.Envelope, _ []byte) bool {
		return m.servesLeaf(peer, wire.Kind(envelope.Message[0]) == wire.KindBlock || envelope.Message[0] == clock.KindBundle)
	})
}

// corruptEnvelopes alters every copy. A leaf that took one would blame the root, or ignore the real copy.
func corruptEnvelopes(m *member) {
	filterForwarded(m, func(peer int, _ *dissemination.Envelope, data []byte) bool {
		m.transmit(peer, flipBit(bytes.Clone(data)))
		return false
	})
}

// dropReceipts makes the member's parents look faulty, and draws repairs. It also drops the votes that the member collects.
func dropReceipts(m *member) {
	m.outgoing = append(m.outgoing, dropKinds(m.peers, dissemination.KindReceipt, dissemination.KindBundle))
}

func delayReceipts(m *member) {
	sendLate := newDelayCycle(m)
	m.outgoing = append(m.outgoing, func(peer int, data []byte) bool {
		kind := wire.Kind(data[0])
		return kind != dissemination.KindReceipt && kind != dissemination.KindBundle || sendLate(peer, data)
	})
}

// forgeReceipts confirms the next envelope of a root while that may be on its way. A
// root that believed it would find every honest member late, and repair too early.
func forgeReceipts(m *member) {
	var next atomic.Pointer[dissemination.Envelope]
	m.incoming = append(m.incoming, func(_ int, data []byte) bool {
		if envelope := m.decodeEnvelope(data); envelope != nil {
			next.Store(&dissemination.Envelope{Root: envelope.Root, Sequence: envelope.Sequence + 1})
		}
		return true
	})
	m.runPeriodically(2*time.Millisecond, func(int) {
		if envelope := next.Load(); envelope != nil {
			m.transmit(envelope.Root, dissemination.EncodeReceipt(envelope.Sequence, time.Hour, envelope.Root))
		}
	})
}
