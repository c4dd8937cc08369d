package byzantine

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/transport"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// recording holds messages that the node sent or received: the latest of each kind, and a sample of older ones.
type recording struct {
	mutex sync.Mutex
	// latest and old are indexed by kind.
	latest, old [256][]byte
	// kinds lists the kinds that have a message.
	kinds []byte
}

func recordMessages(m *member) *recording {
	const messagesPerSample, maxSize = 512, 64 << 10
	r := &recording{}
	record := func(_ int, data []byte) bool {
		if len(data) > maxSize {
			return true
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		kind := data[0]
		if r.old[kind] == nil {
			r.kinds = append(r.kinds, kind)
		}
		if r.old[kind] == nil || rand.IntN(messagesPerSample) == 0 {
			r.old[kind] = bytes.Clone(data)
		}
		r.latest[kind] = append(r.latest[kind][:0], data...)
		return true
	}
	m.outgoing, m.incoming = append(m.outgoing, record), append(m.incoming, record)
	return r
}

// pickMessage returns a copy of a message of a random kind. Tasks start at the first message, so there is usually one.
func (r *recording) pickMessage() (data []byte, found bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.kinds) == 0 {
		return nil, false
	}
	kind := r.kinds[rand.IntN(len(r.kinds))]
	return bytes.Clone([][]byte{r.latest[kind], r.old[kind]}[rand.IntN(2)]), true
}

// replayMessages sends recorded messages to all honest members. A replayed block is
// this member's block of other senders' entries, and is valid until it expires.
func replayMessages(m *member) {
	recorded := recordMessages(m)
	m.runPeriodically(100*time.Millisecond, func(int) {
		if data, found := recorded.pickMessage(); found {
			m.sendBytes(data, m.honest...)
		}
	})
}

// sendMalformedMessages sends damaged copies of real messages.
func sendMalformedMessages(m *member) {
	recorded := recordMessages(m)
	mutations := []func(data []byte) []byte{
		flipBit,
		func(data []byte) []byte { return data[:1+rand.IntN(len(data))] },
		func(data []byte) []byte { return append(data, data[rand.IntN(len(data)):]...) },
		func(data []byte) []byte { return append([]byte{byte(rand.Uint32())}, data[1:]...) },
		func(data []byte) []byte { // a huge count, length or time
			copy(data[rand.IntN(min(len(data), 64)):], bytes.Repeat([]byte{0xff}, 8))
			return data
		},
	}
	m.runPeriodically(10*time.Millisecond, func(count int) {
		if data, found := recorded.pickMessage(); found {
			m.transmit(m.pickHonestPeer(), mutations[count%len(mutations)](data))
		}
	})
}

func flipBit(data []byte) []byte {
	data[rand.IntN(len(data))] ^= 1 << rand.IntN(8)
	return data
}

// sendOversizedMessages sends messages of the transport's largest size. All faulty members
// send them to one victim, whose memory must hold.
func sendOversizedMessages(m *member) {
	kinds := []wire.Kind{wire.KindBlock, wire.KindSupply, wire.KindSubmit, wire.KindAnswer, wire.MaxKind + 1}
	m.runPeriodically(2*time.Second, func(count int) {
		data := make([]byte, transport.MaxMessageSize)
		data[0] = byte(kinds[count%len(kinds)])
		m.transmit(m.victims[0], data)
	})
}

// floodForwarders asks each honest member to forward a large, useless block to one victim. If the victim
// waited for this member's budget, which equivocation makes small, it would stall the forwarders' connections.
func floodForwarders(m *member) {
	const blockSize = 320 << 10
	block := append([]byte{byte(wire.KindBlock)}, make([]byte, blockSize)...)
	m.runPeriodically(50*time.Millisecond, func(count int) {
		route := dissemination.Route{Member: m.victims[0], Parent: m.honest[count%len(m.honest)]}
		envelope := &dissemination.Envelope{Root: m.self, Sequence: uint64(count), Routes: []dissemination.Route{route}, Message: block}
		m.transmit(route.Parent, dissemination.EncodeEnvelope(envelope))
	})
}

// repeatEnvelopes asks the other honest members to forward the same short envelope to one victim again and again. If they did, the
// victim would pause them all and lose its time, since the copies of the whole group cost more than its budget for short messages.
func repeatEnvelopes(m *member) {
	const interval, groupCopyCount = 5 * time.Millisecond, 1000
	victim, faultBound := m.victims[0], m.roster.GetFaultBound()
	forwarders := slices.DeleteFunc(slices.Clone(m.honest), func(member int) bool { return member == victim })
	copyCount := 1 + groupCopyCount/(faultBound*len(forwarders))
	for _, forwarder := range forwarders {
		routes := []dissemination.Route{{Member: victim, Parent: forwarder}}
		envelope := &dissemination.Envelope{Root: m.self, Sequence: 1, Message: []byte{clock.KindBundle, 0}, Routes: routes}
		data, receivers := dissemination.EncodeEnvelope(envelope), slices.Repeat([]int{forwarder}, copyCount)
		m.runPeriodically(interval, func(int) { m.sendBytes(data, receivers...) })
	}
}

// floodRelays submits the same large batch, which follows a gap in the sequences, to every honest member again and
// again. It also has all of them but the relay lock another one, so that each spends its own budget to finish it.
// The submissions of several members get them paused, and their blocks can expire. So three omit the submissions.
func floodRelays(m *member) {
	const stepsPerLock, maxLockerCount = 4, 3
	isAlone, isLocker := m.isMixed || m.countFaulty() == 1, m.position > 0 && m.position <= maxLockerCount
	body, getRelay, stepCount := make([]byte, evidence.MaxBodySize), followRelay(m), 0
	var batch evidence.Entry
	takeOverChain(m, 250*time.Millisecond, func(c *ownChain, head evidence.Head) {
		if batch == nil {
			batch = c.getBatch(head, uint64(m.roster.Limits.WindowBytes/2), body)
		}
		if isAlone || !isLocker {
			m.sendMessage(&wire.Submit{Entries: []evidence.Entry{batch}}, m.honest...)
		}
		if stepCount++; stepCount%stepsPerLock != 1 {
			return
		}
		if locks := m.echoSubjects(m.honest, head, c.getBatch(head, 1, body)); locks != nil {
			m.pushChain(locks, m.listHonestPeersWithout(getRelay())...)
			m.actionCount.Add(1)
		}
	})
}
