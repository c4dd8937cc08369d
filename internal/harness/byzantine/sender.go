package byzantine

import (
	"math/rand/v2"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// splitBatches sends the victims another halt under the sequence of each batch. The
// other members can still certify the node's own batch, so the stream goes on.
func splitBatches(m *member) {
	followStream(m, func(s *stream, entry evidence.Entry) { s.broadcastConflict(m.victims, entry, 0) })
}

// backdateBatches replaces some batches by one that claims to be older: by half of
// max_stamp_width, which only widens its interval, or by an hour, which makes it invalid.
func backdateBatches(m *member) {
	const batchesPerBackdating = 8
	ages := []time.Duration{m.roster.Limits.MaxStampWidth / 2, m.roster.Limits.MaxStampWidth / 2, time.Hour}
	followStream(m, func(s *stream, entry evidence.Entry) {
		if rand.IntN(batchesPerBackdating) == 0 {
			s.broadcastConflict(m.peers, entry, ages[rand.IntN(len(ages))])
		}
	})
}

// broadcastConflict takes a batch that conflicts with entry through all phases at peers, as far as
// their votes allow. It does nothing unless entry is a batch.
func (s *stream) broadcastConflict(peers []int, entry evidence.Entry, age time.Duration) {
	batch, isBatch := entry.(*evidence.Batch)
	if !isBatch || batch.Opening != s.head.Opening {
		return
	}
	payload, summary := buildPayload([]byte("halt another instrument"), batch.MinAccepted.Add(-age))
	conflict := s.buildBatch(batch.FirstSequence, payload, summary)
	s.certifyEntry(peers, conflict, func(*evidence.Certificate) {
		s.deliverReady(peers, s.roster.DeriveReady(conflict))
	})
}

// splitStamps sends the victims a second version of each batch, with a later deadline.
func splitStamps(m *member) {
	followStream(m, func(s *stream, entry evidence.Entry) {
		if batch, isBatch := entry.(*evidence.Batch); isBatch {
			second := *batch
			second.Stamp.Latest = batch.Stamp.Latest.Add(time.Second)
			s.certifyEntry(m.victims, &second, func(*evidence.Certificate) { s.deliverReady(m.victims, s.roster.DeriveReady(&second)) })
		}
	})
}

// floodEntries starts broadcasts that never finish. Each step sends the honest members a large
// batch and many small entries: inside the window, at its edge, and far beyond it. A new
// opening entry now and then makes the node reopen, which gives it an empty window to fill.
func floodEntries(m *member) {
	const (
		interval         = 250 * time.Millisecond
		largeBodySize    = 96 << 10
		stepsPerOpening  = 32
		farFutureCount   = 4
		insideWindowSpan = 64
	)
	s := followStream(m, func(*stream, evidence.Entry) {})
	m.runPeriodically(interval, func(count int) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.head.Incarnation == 0 {
			return
		}
		large, largeSummary := buildPayload(make([]byte, largeBodySize), s.getTime())
		small, smallSummary := buildPayload([]byte("halt"), s.getTime())
		header := evidence.Header{Sender: m.self, Incarnation: s.head.Incarnation}
		edge := s.head.LastSequence + uint64(m.roster.Limits.WindowBytes)
		entries := []evidence.Entry{
			s.buildBatch(s.head.LastSequence+2+uint64(count%insideWindowSpan), large, largeSummary),
			s.buildBatch(edge, small, smallSummary), s.buildBatch(edge+1, small, smallSummary),
		}
		for range farFutureCount {
			entries = append(entries,
				s.buildBatch(1+rand.Uint64N(evidence.MaxSequence), small, smallSummary),
				&evidence.Ready{
					Header: header, Opening: s.head.Opening, Height: 1 + rand.Uint64N(evidence.MaxSequence),
					Predecessor: s.head.Digest,
				})
		}
		if header.Incarnation++; count%stepsPerOpening == stepsPerOpening-1 {
			entries = append(entries, &evidence.Opening{Header: header, Predecessor: s.head.Position})
		}
		s.sendBlock(m.honest, entries...)
		m.sendMessage(&wire.Submit{Entries: entries}, m.pickHonestPeer())
	})
}
