package load

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// ReferenceSkew is the exponent of the reference load's Zipf distribution.
const ReferenceSkew = 1

// Senders assigns requests to the available members by a Zipf distribution.
// It is safe for concurrent use.
type Senders struct {
	// ranking lists the members from the busiest to the least busy.
	ranking []int
	skew    float64
	mutex   sync.Mutex
	// tables is in ascending order of from, and is never empty.
	tables []senderTable
}

// senderTable holds the members that are available from an instant on.
type senderTable struct {
	from              time.Duration
	members           []int
	cumulativeWeights []float64
}

// NewSenders returns senders that are all available, in a ranking drawn from seed.
// skew is the distribution's exponent, and 0 makes all senders equally busy.
func NewSenders(seed uint64, memberCount int, skew float64) *Senders {
	senders := &Senders{ranking: rand.New(rand.NewPCG(seed, ^uint64(0))).Perm(memberCount), skew: skew}
	senders.SetAvailable(0, func(int) bool { return true })
	return senders
}

// SetAvailable moves the whole rate to the available members, for the requests
// scheduled at or after from. Calls come in ascending order of from.
func (s *Senders) SetAvailable(from time.Duration, isAvailable func(member int) bool) {
	table, totalWeight := senderTable{from: from}, 0.0
	for rank, member := range s.ranking {
		if isAvailable(member) {
			totalWeight += 1 / math.Pow(float64(rank+1), s.skew)
			table.members, table.cumulativeWeights = append(table.members, member), append(table.cumulativeWeights, totalWeight)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tables = append(s.tables, table)
}

// SelectSender returns the member that publishes request, or false if none is available.
func (s *Senders) SelectSender(request Request) (member int, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tableIndex := len(s.tables) - 1
	for tableIndex > 0 && s.tables[tableIndex].from > request.Scheduled {
		tableIndex--
	}
	table := s.tables[tableIndex]
	if len(table.members) == 0 {
		return 0, false
	}
	index, _ := slices.BinarySearch(table.cumulativeWeights, request.senderDraw*table.cumulativeWeights[len(table.members)-1])
	return table.members[index], true
}
