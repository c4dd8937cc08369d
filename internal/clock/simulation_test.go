package clock

import (
	"container/heap"
	"encoding/binary"
	"hash/crc64"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

const (
	testMaxRoundAge  = 2 * time.Second
	testPollInterval = 250 * time.Millisecond
	testDriftPPM     = 200
	testSourceError  = 100 * time.Microsecond
	// observationPeriod is how often the simulation reads every honest node's time.
	observationPeriod = 17 * time.Millisecond
)

var checksumTable = crc64.MakeTable(crc64.ECMA)

// fakeSigner signs with the member's index and a checksum of the message.
type fakeSigner int

func (s fakeSigner) Sign(message []byte) (signature evidence.Signature) {
	binary.BigEndian.PutUint64(signature[:], crc64.Checksum(message, checksumTable))
	binary.BigEndian.PutUint64(signature[8:], uint64(s))
	return signature
}

type event struct {
	at       time.Duration
	sequence uint64
	run      func()
}

type eventQueue []event

func (q eventQueue) Len() int { return len(q) }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}
func (q eventQueue) Swap(i, j int)   { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(value any) { *q = append(*q, value.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// simulation runs a group of nodes from a seed. At every step it checks that each honest node's
// interval contains true time, and that honest nodes deliver one bundle for each round id.
type simulation struct {
	t      testing.TB
	roster *evidence.Roster
	random *rand.Rand
	hosts  []*host

	maxRoundAge, pollInterval time.Duration

	// elapsed is the physical time since start. A leap second, if leapAt is not 0, moves UTC by leapStep.
	elapsed       time.Duration
	start, leapAt evidence.Time
	leapStep      time.Duration
	queue         eventQueue
	eventCount    uint64

	// A message takes minDelay plus an exponential delay with the mean meanJitter.
	minDelay, meanJitter time.Duration
	// sides is indexed by member. Members reach each other if their sides are equal.
	sides []int

	// parsedMessages caches parseMessage.
	parsedMessages map[string]Message
	bundleDigests  map[evidence.Digest]evidence.Digest
	statistics
}

// statistics covers the honest nodes since the last call of run.
type statistics struct {
	widths                                 []time.Duration
	refusalCount, messageCount, checkCount int
}

func parseTime(text string) evidence.Time {
	parsed, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		panic(err)
	}
	return evidence.Time(parsed.UnixNano())
}

// newSimulation returns a group whose nodes are all stopped.
func newSimulation(tb testing.TB, memberCount int, seed uint64) *simulation {
	tb.Helper()
	s := &simulation{
		t: tb, roster: testroster.NewGroup(memberCount).Roster, random: rand.New(rand.NewPCG(seed, uint64(memberCount))),
		maxRoundAge: testMaxRoundAge, pollInterval: testPollInterval,
		start: parseTime("2031-03-14T12:00:00Z"), minDelay: 50 * time.Microsecond, meanJitter: 100 * time.Microsecond,
		sides: make([]int, memberCount), parsedMessages: map[string]Message{}, bundleDigests: map[evidence.Digest]evidence.Digest{},
	}
	if memberCount > evidence.MaxSmallGroupSize {
		s.maxRoundAge = 10 * time.Second
	}
	for index := range memberCount {
		s.hosts = append(s.hosts, newHost(s, index))
	}
	s.scheduleRepeatedly(observationPeriod, s.observeHosts)
	return s
}

// startGroup returns a group whose nodes all serve time.
func startGroup(tb testing.TB, memberCount int) *simulation {
	tb.Helper()
	s := newSimulation(tb, memberCount, 1)
	s.startHosts(s.hosts)
	s.expectRecovery(time.Second)
	return s
}

func (s *simulation) getTrueTime() evidence.Time {
	now := s.start.Add(s.elapsed)
	if s.leapAt != 0 && now >= s.leapAt.Add(-max(s.leapStep, 0)) {
		return now.Add(s.leapStep)
	}
	return now
}

func (s *simulation) scheduleEvent(delay time.Duration, run func()) {
	s.eventCount++
	heap.Push(&s.queue, event{at: s.elapsed + max(delay, 0), sequence: s.eventCount, run: run})
}

func (s *simulation) scheduleRepeatedly(period time.Duration, run func()) {
	s.scheduleEvent(period, func() {
		run()
		s.scheduleRepeatedly(period, run)
	})
}

func (s *simulation) drawDelay() time.Duration {
	return s.minDelay + time.Duration(s.random.ExpFloat64()*float64(s.meanJitter))
}

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

func (s *simulation) runForDuration(duration time.Duration) {
	s.statistics = statistics{}
	end := s.elapsed + duration
	for len(s.queue) > 0 && s.queue[0].at <= end {
		next := heap.Pop(&s.queue).(event)
		s.elapsed = next.at
		next.run()
	}
	s.elapsed = end
}

func (s *simulation) startHosts(hosts []*host) {
	for _, host := range hosts {
		host.startNode()
	}
	s.updateConnections()
}

func (s *simulation) stopHosts(hosts []*host) {
	for _, host := range hosts {
		host.node = nil
	}
	s.updateConnections()
}

func (s *simulation) isConnected(from, to *host) bool {
	return from.node != nil && to.node != nil && s.sides[from.index] == s.sides[to.index]
}

func (s *simulation) updateConnections() {
	for _, host := range s.hosts {
		host.scheduleCall(0, func(now time.Duration) {
			for _, peer := range s.hosts {
				host.updateTreeConnection(peer)
				host.node.HandleReachability(peer.index, s.isConnected(host, peer), now)
			}
		})
	}
}

// getHonestHosts returns the hosts that the promises cover and that are running.
func (s *simulation) getHonestHosts() (hosts []*host) {
	for _, host := range s.hosts {
		if host.node != nil && !host.isFaulty && s.elapsed >= host.pausedUntil {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func (s *simulation) observeHosts() {
	for _, host := range s.getHonestHosts() {
		if answer, err := host.checkTime(); err == nil {
			s.widths = append(s.widths, answer.Interval.GetWidth())
		} else {
			s.refusalCount++
		}
	}
}

// expectService runs for duration and fails if an honest node refuses.
func (s *simulation) expectService(duration time.Duration) {
	s.t.Helper()
	if s.runForDuration(duration); s.refusalCount > 0 {
		s.t.Fatalf("by %s, honest nodes refused %d of %d requests, expected 0", s.elapsed, s.refusalCount, s.refusalCount+len(s.widths))
	}
}

// expectRefusal runs for duration and fails if an honest node serves time.
func (s *simulation) expectRefusal(duration time.Duration) {
	s.t.Helper()
	if s.runForDuration(duration); len(s.widths) > 0 {
		s.t.Fatalf("by %s, honest nodes answered %d requests, expected 0", s.elapsed, len(s.widths))
	}
}

// expectRecovery runs until every honest node serves time, and fails if that takes longer than timeout.
func (s *simulation) expectRecovery(timeout time.Duration) {
	s.t.Helper()
	for deadline := s.elapsed + timeout; ; {
		if s.runForDuration(observationPeriod); s.refusalCount == 0 {
			return
		}
		if s.elapsed > deadline {
			s.t.Fatalf("at %s, %d honest nodes still refuse after %s", s.elapsed, s.refusalCount, timeout)
		}
	}
}

// expectVerdicts fails unless every honest node names the sources of faultyHosts and no others.
func (s *simulation) expectVerdicts(faultyHosts []*host) {
	s.t.Helper()
	isExpected := make([]bool, len(s.hosts))
	for _, host := range faultyHosts {
		isExpected[host.index] = true
	}
	for _, host := range s.getHonestHosts() {
		for member, source := range host.getStatus().Sources {
			if source.Verdict.IsFaulty() != isExpected[member] {
				s.t.Fatalf("at %s, node %d has the verdict %q on member %d, expected IsFaulty to be %t",
					s.elapsed, host.index, source.Verdict, member, isExpected[member])
			}
		}
	}
}
