package timekeeper

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// roundSelector chooses the next entry of the synchronization log among the rounds adopted since the last one.
// An opener can omit f readings, so it prefers the members that the log has lacked for longest, and then the newest round.
// It is safe for concurrent use.
type roundSelector struct {
	self int
	// offered has an element if candidate may have become non-nil.
	offered chan struct{}

	mutex sync.Mutex
	// omissionCounts is indexed by member, and counts the consecutive last entries without its reading.
	omissionCounts []int
	// candidate is nil, or the best round whose nonce is later than takenNonceAt, which is that of the last entry.
	candidate                      Round
	candidateNonceAt, takenNonceAt time.Duration
}

func newRoundSelector(roster *evidence.Roster, self int) *roundSelector {
	return &roundSelector{
		self: self, offered: make(chan struct{}, 1), omissionCounts: make([]int, roster.GetMemberCount()), takenNonceAt: math.MinInt64,
	}
}

// offerRound takes a round whose nonce this node created at the counter value nonceAt. It never blocks on I/O.
func (s *roundSelector) offerRound(round Round, nonceAt time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if nonceAt <= s.takenNonceAt {
		return
	}
	if s.candidate != nil {
		order := slices.Compare(s.rankOmissions(round), s.rankOmissions(s.candidate))
		if order > 0 || order == 0 && nonceAt < s.candidateNonceAt {
			return
		}
	}
	s.candidate, s.candidateNonceAt = round, nonceAt
	select {
	case s.offered <- struct{}{}:
	default:
	}
}

// rankOmissions returns the omissionCounts of the members that round omits, in descending order.
// If the last entry has omitted this node too, it ranks first.
func (s *roundSelector) rankOmissions(round Round) (ranks []int) {
	for member, hasReading := range s.markReadings(round) {
		switch count := s.omissionCounts[member]; {
		case hasReading:
		case member == s.self && count > 0:
			ranks = append(ranks, math.MaxInt)
		default:
			ranks = append(ranks, count)
		}
	}
	slices.Sort(ranks)
	slices.Reverse(ranks)
	return ranks
}

// markReadings reports for each member whether round has its reading.
func (s *roundSelector) markReadings(round Round) []bool {
	hasReading := make([]bool, len(s.omissionCounts))
	for index := range round.Readings {
		hasReading[round.Readings[index].Member] = true
	}
	return hasReading
}

// takeRound returns the next entry, or nil if no round was offered since the last.
func (s *roundSelector) takeRound() Round {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	round := s.candidate
	if round == nil {
		return nil
	}
	s.candidate, s.takenNonceAt = nil, s.candidateNonceAt
	for member, hasReading := range s.markReadings(round) {
		if s.omissionCounts[member]++; hasReading {
			s.omissionCounts[member] = 0
		}
	}
	return round
}
