package byzantine

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/election"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// kindSharedDelay starts a message between faulty members, which no node gets: kind u8 | delayRange.id u8 | nanoseconds u64.
const kindSharedDelay, sharedDelaySize = 0xff, 10

// stallPeriod is the time between two stalls of delayPeriodically. The delay of delayWithinLimits is that for a cycle of unitCycle.
const stallPeriod, unitCycle = 400 * time.Millisecond, 100 * time.Millisecond

// delayRange bounds a search, which never resumes below initial, so idle members must tolerate that.
// Members share their results if they have the same id.
type delayRange struct {
	id               byte
	initial, maximum time.Duration
}

var (
	constantDelays = delayRange{id: 0, initial: time.Millisecond, maximum: 10 * time.Second}
	stallDelays    = delayRange{id: 1, initial: 15 * time.Millisecond, maximum: stallPeriod / 2}
	pauseDelays    = delayRange{id: 3, initial: stallPeriod / 2, maximum: stallPeriod / 2}
	marginalDelays = delayRange{id: 2, initial: unitCycle * 15 / 100, maximum: 100 * unitCycle}
)

// delaySearch raises a relay's delay until honest members ask for another relay. It lowers the delay at each complaint,
// since enough of them replace the relay. The next faulty relay resumes at three quarters of the term's highest delay.
type delaySearch struct {
	*member
	delays delayRange

	mutex sync.Mutex
	// peakDelay is the highest delay of this member's current term, or 0. resumedDelay is the first delay of its next term.
	delay, peakDelay, resumedDelay time.Duration
	// hasRelayed is true if the node has relayed since the last adjustment.
	hasRelayed bool
	// complainedSlots has, by member, the slot of its last complaint in this member's current term.
	complainedSlots map[int]int64
}

func newDelaySearch(m *member, delays delayRange) *delaySearch {
	const adjustmentInterval = 200 * time.Millisecond
	m.getDraws()
	m.search = &delaySearch{
		member: m, delays: delays, delay: delays.initial, resumedDelay: delays.initial,
		complainedSlots: map[int]int64{},
	}
	m.runPeriodically(adjustmentInterval, func(int) { m.search.adjustDelay() })
	return m.search
}

func (s *delaySearch) getDelay() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasRelayed = true
	return s.delay
}

func (s *delaySearch) getThreshold() int { return wire.ComputeComplaintThreshold(s.roster, 1) }

func (s *delaySearch) handleComplaint(complaint *wire.Complaint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The complaints that started this term were about another relay.
	if !slices.Contains(s.honest, complaint.Member) || !s.draws.isRelay() || complaint.Term <= s.draws.getTerm() {
		return
	}
	if _, isStanding := s.complainedSlots[complaint.Member]; !isStanding {
		s.delay -= s.delay / time.Duration(1+s.getThreshold())
	}
	s.complainedSlots[complaint.Member] = complaint.Slot
}

func (s *delaySearch) startTerm() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.finishTerm()
}

func (s *delaySearch) finishTerm() {
	s.delay, s.peakDelay = s.resumedDelay, 0
	clear(s.complainedSlots)
}

func (s *delaySearch) adjustDelay() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasRelayed && s.draws.isRelay() {
		s.peakDelay = max(s.peakDelay, s.delay)
		s.resumedDelay = max(s.delays.initial, s.peakDelay*3/4)
		shared := binary.BigEndian.AppendUint64([]byte{kindSharedDelay, s.delays.id}, uint64(s.resumedDelay))
		for _, peer := range s.listFaultyPeers() {
			s.send(peer, shared)
		}
		slot := election.ComputeSlot(s.roster, s.getInterval().Earliest)
		maps.DeleteFunc(s.complainedSlots, func(_ int, complained int64) bool { return complained < slot-1 })
		if 2*len(s.complainedSlots) < s.getThreshold()-1 {
			s.delay = min(s.delay+s.delay/16, s.delays.maximum)
		}
	}
	s.hasRelayed = false
}

// adoptSharedDelay takes a message of kindSharedDelay.
func (s *delaySearch) adoptSharedDelay(data []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(data) == sharedDelaySize && data[1] == s.delays.id && !s.draws.isRelay() {
		s.resumedDelay = min(max(time.Duration(binary.BigEndian.Uint64(data[2:])), s.delays.initial), s.delays.maximum)
		s.finishTerm()
	}
}
