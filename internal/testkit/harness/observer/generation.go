package observer

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// StartGeneration forgets the sequences that the nodes of observers have confirmed, since a restore of the group
// may lose them. No node and no subscription may run. It returns an instant at which no request is pending.
func (s *Session) StartGeneration(observers []*Observer) time.Duration {
	s.generationMutex.Lock()
	defer s.generationMutex.Unlock()
	s.gapMutex.Lock()
	defer s.gapMutex.Unlock()
	clear(s.gaps)
	for sender := range s.heads {
		s.heads[sender].Store(0)
		for _, o := range observers {
			o.confirmed[sender].Store(0)
		}
	}
	now := s.Clock.GetNow().End
	s.generationStart.Store(int64(now))
	return now
}

// addGap notes that a stream has skipped the sequences in gap.
func (s *Session) addGap(sender int, gap evidence.SequenceRange) {
	s.gapMutex.Lock()
	defer s.gapMutex.Unlock()
	if gaps := s.gaps[sender]; len(gaps) == 0 || gaps[len(gaps)-1].Last < gap.First {
		s.gaps[sender] = append(gaps, gap)
	}
}

// listGaps returns the skipped sequences of sender in ascending order.
func (s *Session) listGaps(sender int) []evidence.SequenceRange {
	s.gapMutex.Lock()
	defer s.gapMutex.Unlock()
	return slices.Clone(s.gaps[sender])
}

// drawSequence returns a sequence of sender up to head that is in no gap. A subscriber has received head.
func (s *Session) drawSequence(random *rand.Rand, sender int, head uint64) uint64 {
	gaps := slices.DeleteFunc(s.listGaps(sender), func(gap evidence.SequenceRange) bool { return gap.Last >= head })
	recordCount := head
	for _, gap := range gaps {
		recordCount -= gap.GetCount()
	}
	sequence := 1 + random.Uint64N(recordCount)
	for _, gap := range gaps {
		if sequence >= gap.First {
			sequence += gap.GetCount()
		}
	}
	return sequence
}
