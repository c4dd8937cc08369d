package dissemination

import (
	"bytes"
	"container/heap"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	root = 0
	// A copy takes its sender sendTime, and then minDelay plus an exponential jitter.
	sendTime, minDelay = 50 * time.Microsecond, 100 * time.Microsecond
	// A vote takes between one and two voteTime.
	voteTime = 5 * time.Millisecond
)

type event struct {
	at     time.Duration
	number int
	run    func()
}

type eventQueue []event

func (q eventQueue) Len() int { return len(q) }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].number < q[j].number
}
func (q eventQueue) Swap(i, j int)   { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(value any) { *q = append(*q, value.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// fault replaces an outgoing message of a faulty member by another or by nil, and delays it.
type fault func(s *simulation, from, to int, data []byte) ([]byte, time.Duration)

// simulation has member 0 send blocks, each when a quorum has voted on the last.
type simulation struct {
	t      *testing.T
	roster *evidence.Roster
	random *rand.Rand
	hosts  []*host

	// faultyMembers have fault, and never vote.
	faultyMembers map[int]bool
	fault         fault
	// Members are at three sites by their index modulo 3, siteDelay apart. A byte takes its sender byteTime.
	siteDelay, meanJitter, byteTime time.Duration
	blockSize                       int
	// The first block on a connection takes up to coldDelay more, and each later one half as much as the last.
	coldDelay time.Duration

	now        time.Duration
	events     eventQueue
	eventCount int
	// blockCount numbers the blocks, and voteCount is that of the last.
	blockCount, voteCount int
	// promptCount counts the receipts that did not wait for a vote.
	promptCount int
}

type host struct {
	tree            *Tree
	timerAt, idleAt time.Duration
	lastArrivals    []time.Duration
	copyCount       int
	// countedNumber is that of the last block for which the root has counted this member's vote.
	countedNumber int
	receivedCount int
	// blockCounts is indexed by receiver.
	blockCounts      []int
	hasBlockByNumber map[int]bool
}

func newSimulation(t *testing.T, memberCount int, seed uint64) *simulation {
	t.Helper()
	s := &simulation{
		t: t, roster: getRoster(memberCount), random: rand.New(rand.NewPCG(seed, 0)),
		meanJitter: 200 * time.Microsecond, blockSize: 16,
	}
	for member := range memberCount {
		s.hosts = append(s.hosts, &host{
			tree:        NewTree(s.roster, member, [32]byte{byte(seed), byte(member), byte(member >> 8)}),
			blockCounts: make([]int, memberCount),
			timerAt:     Never, lastArrivals: make([]time.Duration, memberCount), hasBlockByNumber: map[int]bool{},
		})
	}
	for member := root + 1; member < memberCount; member++ {
		s.connectToRoot(member)
		for peer := root + 1; peer < memberCount; peer++ {
			// Only the root has a tree, so the other pairs need no key.
			s.hosts[member].tree.peers[peer].isReachable = peer != member
		}
	}
	s.runFor(time.Second)
	return s
}

// rosters caches them by member count, since their keys take longer to derive than a simulation takes to run.
var rosters sync.Map

func getRoster(memberCount int) *evidence.Roster {
	build := func() *evidence.Roster { return testroster.NewGroup(memberCount).Roster }
	getCached, _ := rosters.LoadOrStore(memberCount, sync.OnceValue(build))
	return getCached.(func() *evidence.Roster)()
}

func (s *simulation) connectToRoot(member int) {
	s.hosts[root].tree.SetReachable(member, true)
	s.hosts[member].tree.SetReachable(root, true)
	s.applyEffects(root)
	s.applyEffects(member)
}

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

func (s *simulation) isFaulty(member int) bool { return s.faultyMembers[member] }

// corruptMembers gives f members applied. The first childCount children of the root are among them, and the others are the last members.
func (s *simulation) corruptMembers(applied fault, childCount int) {
	s.fault, s.faultyMembers = applied, map[int]bool{}
	for _, child := range s.hosts[root].tree.topology.listBranches()[:childCount] {
		s.faultyMembers[child.member] = true
	}
	for member := len(s.hosts) - 1; len(s.faultyMembers) < s.roster.GetFaultBound(); member-- {
		s.faultyMembers[member] = true
	}
}

func (s *simulation) schedule(at time.Duration, run func()) {
	s.eventCount++
	heap.Push(&s.events, event{at: max(at, s.now), number: s.eventCount, run: run})
}

func (s *simulation) runUntil(end time.Duration, isDone func() bool) {
	for len(s.events) > 0 && s.events[0].at <= end && !isDone() {
		next := heap.Pop(&s.events).(event)
		s.now = next.at
		next.run()
	}
}

func (s *simulation) runFor(duration time.Duration) {
	end := s.now + duration
	s.runUntil(end, func() bool { return false })
	s.now = end
}

func (s *simulation) applyEffects(member int) {
	h := s.hosts[member]
	for _, transfer := range h.tree.TakeTransfers() {
		s.sendMessage(member, transfer.To, transfer.Data)
	}
	if deadline := h.tree.GetDeadline(); deadline < h.timerAt {
		h.timerAt = deadline
		s.schedule(deadline, func() {
			if h.timerAt == deadline {
				h.timerAt = Never
				h.tree.HandleTimer(s.now)
				s.applyEffects(member)
			}
		})
	}
}

func (s *simulation) sendMessage(from, to int, data []byte) {
	h, delay := s.hosts[from], time.Duration(0)
	if s.isFaulty(from) {
		if data, delay = s.fault(s, from, to, data); data == nil {
			return
		}
	}
	if wire.Kind(data[0]) == KindEnvelope {
		if envelope, err := DecodeEnvelope(s.roster, data); err != nil || !envelope.isReference() {
			h.copyCount++
			if coldDelay := s.coldDelay >> h.blockCounts[to]; coldDelay > 0 {
				delay += time.Duration(float64(coldDelay) * math.Pow(s.random.Float64(), 4))
			}
			h.blockCounts[to]++
		}
	}
	if from%3 != to%3 {
		delay += s.siteDelay
	}
	h.idleAt = max(h.idleAt, s.now) + sendTime + time.Duration(len(data))*s.byteTime
	delay += minDelay + time.Duration(s.random.ExpFloat64()*float64(s.meanJitter))
	h.lastArrivals[to] = max(h.lastArrivals[to], h.idleAt+delay)
	s.hosts[to].receivedCount++
	s.schedule(h.lastArrivals[to], func() { s.receiveMessage(from, to, data) })
}

func (s *simulation) receiveMessage(from, to int, data []byte) {
	h := s.hosts[to]
	switch kind := wire.Kind(data[0]); kind {
	case wire.KindVote:
		number := int(binary.BigEndian.Uint32(data[1:]))
		if number == s.blockCount && !s.isFaulty(from) && s.hosts[from].countedNumber != number {
			s.voteCount, s.hosts[from].countedNumber = s.voteCount+1, number
		}
	case wire.KindBlock:
		s.receiveBlock(to, data)
	default:
		arrival, err := handleData(s.roster, h.tree, s.now, from, data)
		if err != nil && !s.isFaulty(from) {
			s.t.Fatalf("member %d sends an invalid message: %v", from, err)
		}
		replies, _ := h.tree.TakeReplies()
		for _, reply := range replies {
			s.receiveMessage(reply.Member, to, reply.Vote)
		}
		if arrival != nil {
			// A reference causes no receipt of its forwarder.
			if envelope, _ := DecodeEnvelope(s.roster, data); !arrival.DefersReceipt && !envelope.isReference() {
				s.promptCount++
			}
			if h.tree.Forward(arrival); arrival.IsNew && wire.Kind(arrival.Message[0]) != wire.KindCertificate {
				s.receiveBlock(to, arrival.Message)
			}
		}
		s.applyEffects(to)
	}
}

func handleData(roster *evidence.Roster, tree *Tree, now time.Duration, from int, data []byte) (*Arrival, error) {
	message, err := ParseMessage(roster, from, data)
	arrival := tree.HandleMessage(now, message)
	tree.SendReceipt(now, arrival)
	return arrival, err
}

func (s *simulation) buildBlock(number int) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{byte(wire.KindBlock)}, uint32(number)), make([]byte, s.blockSize)...)
}

func (s *simulation) receiveBlock(member int, block []byte) {
	h, number := s.hosts[member], int(binary.BigEndian.Uint32(block[1:]))
	if h.hasBlockByNumber[number] || number > s.blockCount || !bytes.Equal(block, s.buildBlock(number)) {
		s.t.Fatalf("member %d takes a repeated or altered block with number %d", member, number)
	}
	h.hasBlockByNumber[number] = true
	s.schedule(s.now+voteTime+s.drawDuration(voteTime), func() {
		h.tree.SendVote(s.now, root, append([]byte{byte(wire.KindVote)}, block[1:5]...))
		s.applyEffects(member)
	})
}

// measurement describes a series of blocks.
type measurement struct {
	// quorumTimes is in order of the blocks.
	quorumTimes []time.Duration
	// rootCopies is the mean number of copies that the root sends of a block.
	rootCopies float64
}

func (m measurement) getQuantile(fraction float64) time.Duration {
	return slices.Sorted(slices.Values(m.quorumTimes))[int(fraction*float64(len(m.quorumTimes)-1))]
}

func (m measurement) countSlowBlocks(limit time.Duration) (count int) {
	for _, quorumTime := range m.quorumTimes {
		if quorumTime > limit {
			count++
		}
	}
	return count
}

func (s *simulation) sendBlocks(count int) (result measurement) {
	s.t.Helper()
	copiesBefore := s.hosts[root].copyCount
	for range count {
		startedAt, hasQuorum := s.now, func() bool { return s.voteCount >= s.roster.GetQuorumSize() }
		s.blockCount, s.voteCount = s.blockCount+1, 1
		s.hosts[root].tree.Broadcast(s.now, s.buildBlock(s.blockCount))
		s.applyEffects(root)
		if s.runUntil(s.now+time.Minute, hasQuorum); !hasQuorum() {
			s.t.Fatalf("block %d has %d votes, expected a quorum", s.blockCount, s.voteCount)
		}
		result.quorumTimes = append(result.quorumTimes, s.now-startedAt)
		s.runFor(voteTime)
	}
	result.rootCopies = float64(s.hosts[root].copyCount-copiesBefore) / float64(count)
	return result
}
