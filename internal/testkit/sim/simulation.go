package sim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// epoch is the true time at which every simulation starts.
const epoch = evidence.Time(1_800_000_000 * time.Second)

// simulation is a group of hosts and a queue of future events, in true time.
type simulation struct {
	settings
	random *rand.Rand
	// trace is nil unless the run is logged.
	trace io.Writer
	// observeTraffic is nil, or is called for each copy of a broadcast message that is sent.
	observeTraffic func(from *host, message wire.Message)
	// dropsMessage is nil, or reports whether such a copy is lost.
	dropsMessage func(from *host, to int, message wire.Message) bool
	// interceptsTransfer is nil, or reports whether it has taken over a message of a tree, which send transmits.
	interceptsTransfer func(from *host, transfer dissemination.Transfer, send func()) bool
	// observeArrival is nil, or is called for the first copy of each envelope at each member.
	observeArrival func(at *host, arrival *dissemination.Arrival)

	elapsed    time.Duration
	events     eventQueue
	eventCount uint64
	// treeBroadcastCount, forwardedCount and droppedCount are those of Result.
	treeBroadcastCount, forwardedCount, droppedCount uint64
	// isRepaired is true once the faults of hosts and links have ended.
	isRepaired bool

	// hosts[member] is the member's host. Twins follow at higher indexes.
	hosts []*host
	// hostsByMember lists each member's host and its twin, if any.
	hostsByMember [][]*host
	network       network
	checker       checker
	adversary     adversary
}

func newSimulation(settings settings, random *rand.Rand, trace io.Writer) *simulation {
	s := &simulation{settings: settings, random: random, trace: trace}
	s.hostsByMember = make([][]*host, s.roster.GetMemberCount())
	s.checker, s.adversary = newChecker(s), adversary{simulation: s}
	for member := range s.roster.GetMemberCount() {
		s.addHost(member)
	}
	return s
}

func (s *simulation) getTrueTime() evidence.Time { return epoch.Add(s.elapsed) }

// event is an action at a true time. Events of equal time run in order of creation.
type event struct {
	at     time.Duration
	number uint64
	// host is nil for an event of the environment. A pause of host delays the event.
	host   *host
	action func()
}

type eventQueue []*event

func (q *eventQueue) Len() int      { return len(*q) }
func (q *eventQueue) Swap(i, j int) { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }

func (q *eventQueue) Less(i, j int) bool {
	first, second := (*q)[i], (*q)[j]
	return first.at < second.at || (first.at == second.at && first.number < second.number)
}

func (q *eventQueue) Push(element any) {
	pushed, _ := element.(*event)
	*q = append(*q, pushed)
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// schedule runs action after delay, or when a pause of target ends. target may be nil.
func (s *simulation) schedule(delay time.Duration, target *host, action func()) {
	s.eventCount++
	heap.Push(&s.events, &event{at: s.elapsed + delay, number: s.eventCount, host: target, action: action})
}

// scheduleRepeatedly runs action at random intervals of about meanInterval until it returns false.
func (s *simulation) scheduleRepeatedly(meanInterval time.Duration, action func() bool) {
	s.schedule(s.drawDuration(2*meanInterval), nil, func() {
		if action() {
			s.scheduleRepeatedly(meanInterval, action)
		}
	})
}

// runFor runs the events of the next duration of true time.
func (s *simulation) runFor(duration time.Duration) {
	// maxEventCount turns a timer that never advances into a failure.
	maxEventCount := uint64(max(20_000_000, 400*len(s.hosts)*len(s.hosts)))
	end := s.elapsed + duration
	for len(s.events) > 0 && s.events[0].at <= end {
		next := s.events[0]
		heap.Pop(&s.events)
		if s.elapsed = next.at; next.host != nil && next.host.pausedUntil > s.elapsed {
			s.schedule(next.host.pausedUntil-s.elapsed, next.host, next.action)
		} else {
			next.action()
		}
		if s.eventCount > maxEventCount {
			s.failf("liveness", "the schedule has more than %d events", maxEventCount)
		}
	}
	s.elapsed = end
}

// runUntil runs until condition holds, and reports whether that took less than timeout.
func (s *simulation) runUntil(timeout time.Duration, condition func() bool) bool {
	const checkInterval = 20 * time.Millisecond
	for deadline := s.elapsed + timeout; !condition(); s.runFor(checkInterval) {
		if s.elapsed >= deadline {
			return false
		}
	}
	return true
}

func (s *simulation) logf(format string, arguments ...any) {
	if s.trace != nil {
		_, _ = fmt.Fprintf(s.trace, "%10.6f %s\n", s.elapsed.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// drawDuration returns a uniform duration in [0, limit].
func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

// drawChance reports true with probability 1/denominator, and never if denominator is 0.
func (s *simulation) drawChance(denominator int) bool {
	return denominator > 0 && s.random.IntN(denominator) == 0
}

func (s *simulation) drawSeed() (seed [32]byte) {
	for index := range seed {
		seed[index] = byte(s.random.Uint32())
	}
	return seed
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}
