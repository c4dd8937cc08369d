package byzantine

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/node"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// filter sees one message to or from peer, and reports whether it passes. It is called
// concurrently. To replace a message, it sends another one and returns false.
type filter func(peer int, data []byte) bool

// member is the faulty layer between a node and its transport.
type member struct {
	ctx    context.Context
	roster *evidence.Roster
	self   int
	key    evidence.PrivateKey
	// settings are those of the node in its current epoch.
	settings *config.Node
	service  *atomic.Pointer[node.Service]
	// position is the member's index among the faulty ones, of which the first was the relay.
	position int
	seed     uint64
	// isMixed is true if the faulty members have different behaviors.
	isMixed bool
	// firstRelay is the member at position 0.
	firstRelay int
	// peers are all other members, the faulty ones first.
	peers, honest []int
	// victims are the last f of honest. All other members together are just a quorum if n = 3f+1.
	victims []int

	// draws is nil while the node takes part in the choice of the relay itself.
	draws *draws
	// tallies maps the digest of each block of sendBlock to its chan evidence.Vote. roundLead is a time.Duration: see pickRound.
	tallies   sync.Map
	roundLead atomic.Int64
	// search is nil unless the member delays as the relay.
	search *delaySearch
	// shouldReveal becomes true at the scenario's reveal event.
	shouldReveal atomic.Bool
	// usesForwarders is true if the member is faulty only as a forwarder, and so keeps its tree as a relay.
	usesForwarders bool
	// sentSequences is indexed by member, and has the last envelope that sendOwnEnvelope sent there.
	sentSequences []uint64
	joiner        *shardJoiner

	// actionKinds is nil if messages of all kinds count. actionCount holds the actions that are not logged yet.
	actionKinds []wire.Kind
	actionCount atomic.Uint64

	// send is that of the transport, and handle that of the node.
	handle             node.HandleFunc
	send               node.SendFunc
	outgoing, incoming []filter
	tasks              []func()
	tasksOnce          sync.Once
}

func newMember(ctx context.Context, settings *config.Node, role scenario.Role, send node.SendFunc) *member {
	return &member{
		ctx: ctx, roster: settings.Roster, self: settings.Self, key: settings.NodeKey, position: slices.Index(role.Faulty, settings.Self),
		peers: slices.DeleteFunc(slices.Concat(role.Faulty, role.Honest), func(member int) bool { return member == settings.Self }),
		seed:  role.Seed, firstRelay: role.Faulty[0], settings: settings, joiner: newShardJoiner(settings.Roster, settings.Self),
		honest: role.Honest, victims: role.Victims, send: send, sentSequences: make([]uint64, settings.Roster.GetMemberCount()),
	}
}

// handleOutgoing takes a message of the node.
func (m *member) handleOutgoing(peer int, data []byte) {
	if envelope := m.decodeEnvelope(data); envelope != nil && envelope.Root == m.self {
		m.sendOwnEnvelope(peer, envelope, data)
		return
	}
	if root, reply := m.decodeOwnReply(data); reply != nil {
		// The filters decide on the receipt and the vote as in a small group.
		if m.sendFiltered(root, reply.EncodeReceipt()); len(reply.Vote) > 0 {
			m.sendFiltered(root, reply.Vote)
		}
		return
	}
	if block, isOwnShard := m.joiner.addMessage(peer, data); !isOwnShard || m.usesForwarders {
		m.sendFiltered(peer, data)
	} else if block != nil {
		for _, recipient := range m.peers {
			m.sendFiltered(recipient, block)
		}
	}
}

// acceptIncoming reports whether the node gets a peer's message.
func (m *member) acceptIncoming(peer int, data []byte) bool {
	// The transport exists by the time of its first message.
	m.tasksOnce.Do(func() {
		for _, task := range m.tasks {
			go task()
		}
	})
	if data[0] == kindSharedDelay {
		if m.search != nil {
			m.search.adoptSharedDelay(data)
		}
		return false
	}
	return !m.takeVote(peer, data) && m.applyFilters(m.incoming, peer, data)
}

func (m *member) sendFiltered(peer int, data []byte) {
	if m.applyFilters(m.outgoing, peer, data) {
		m.send(peer, data)
	}
}

func (m *member) applyFilters(filters []filter, peer int, data []byte) bool {
	isWithheld := slices.ContainsFunc(filters, func(passes filter) bool { return !passes(peer, data) })
	if isWithheld {
		m.countAction(data)
	}
	return !isWithheld
}

// transmit sends a message of a tactic, past the filters.
func (m *member) transmit(peer int, data []byte) {
	m.countAction(data)
	m.send(peer, data)
}

// runPeriodically calls step with 0, 1, 2 and so on, at a mean of interval.
func (m *member) runPeriodically(interval time.Duration, step func(count int)) {
	m.tasks = append(m.tasks, func() {
		for count := 0; wait.ForDuration(m.ctx, interval/2+rand.N(interval)); count++ {
			step(count)
		}
	})
}

func (m *member) sendBytes(data []byte, peers ...int) {
	for _, peer := range peers {
		m.transmit(peer, data)
	}
}

func (m *member) sendMessage(message wire.Message, peers ...int) {
	m.sendBytes(wire.Append(nil, message), peers...)
}

func (m *member) sendTimeMessage(message clock.Message, peers ...int) {
	m.sendBytes(clock.EncodeMessage(message), peers...)
}

func (m *member) listFaultyPeers() []int { return m.peers[:len(m.peers)-len(m.honest)] }

func (m *member) countFaulty() int { return 1 + len(m.listFaultyPeers()) }

func (m *member) pickHonestPeer() int { return m.honest[rand.IntN(len(m.honest))] }

// dropKinds returns a filter that drops the messages of kinds to or from peers.
func dropKinds(peers []int, kinds ...wire.Kind) filter {
	return func(peer int, data []byte) bool {
		return !slices.Contains(kinds, wire.Kind(data[0])) || !slices.Contains(peers, peer)
	}
}

// filterSent passes the node's outgoing messages of type T to passes. The copies of one
// message to several peers share one decoded value, which passes must not change.
func filterSent[T wire.Message](m *member, passes func(peer int, message T) bool) {
	type decoded struct {
		data    []byte
		message T
	}
	var (
		zero T
		last atomic.Pointer[decoded]
	)
	m.outgoing = append(m.outgoing, func(peer int, data []byte) bool {
		if wire.Kind(data[0]) != zero.GetKind() {
			return true
		}
		current := last.Load()
		if current == nil || &current.data[0] != &data[0] {
			message, err := wire.Decode(m.roster, m.self, data)
			if err != nil {
				panic("byzantine: the node's own message is invalid: " + err.Error())
			}
			current = &decoded{data, message.(T)}
			last.Store(current)
		}
		return passes(peer, current.message)
	})
}

// filterReceived passes the valid incoming messages of type T to passes, before the node gets them.
func filterReceived[T wire.Message](m *member, passes func(peer int, message T) bool) {
	var zero T
	m.incoming = append(m.incoming, func(peer int, data []byte) bool {
		if wire.Kind(data[0]) != zero.GetKind() {
			return true
		}
		message, err := wire.Decode(m.roster, peer, data)
		return err != nil || passes(peer, message.(T))
	})
}

// observeReceived is filterReceived for a function that withholds nothing.
func observeReceived[T wire.Message](m *member, observe func(peer int, message T)) {
	filterReceived(m, func(peer int, message T) bool {
		observe(peer, message)
		return true
	})
}

// filterTime returns a filter that passes the time messages of type T to passes.
func filterTime[T clock.Message](m *member, passes func(peer int, message T) bool) filter {
	return func(peer int, data []byte) bool {
		if wire.Kind(data[0]) <= wire.MaxKind {
			return true
		}
		message, err := clock.ParseMessage(m.roster, data)
		typed, matches := message.(T)
		return err != nil || !matches || passes(peer, typed)
	}
}
