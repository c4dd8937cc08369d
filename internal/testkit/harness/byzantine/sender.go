package byzantine

import (
	"math/rand/v2"
	"slices"
	"sync"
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
	head, conflict := s.head, s.buildBatch(batch.FirstSequence, payload, summary)
	s.certifyEntry(peers, conflict, func(echo *evidence.Certificate) {
		s.deliverReady(peers, evidence.NewReady(head, conflict, echo))
	})
}

// splitStamps sends the victims a second ready entry for each batch. It names the same
// echo certificate with another vote of this member.
func splitStamps(m *member) {
	findCertificate := recordCertificates(m)
	followStream(m, func(s *stream, entry evidence.Entry) {
		ready, isReady := entry.(*evidence.Ready)
		if !isReady {
			return
		}
		batch, isBatch := s.findEntry(ready.Subject).(*evidence.Batch)
		original, second := findCertificate(ready.Certificate), *ready
		if !isBatch || original == nil {
			return
		}
		echo := m.roster.NewCertificate(original.BlockHeader, replaceVote(original.Votes, s.signVote(original.BlockDigest, 0)))
		second.Certificate = echo.Digest
		m.roster.SignEntry(&second, m.key)
		link := &evidence.Link{Ready: &second, Subject: batch, Echo: echo}
		reportFork()
		m.sendMessage(&wire.Supply{Purpose: wire.PurposePush, Deliveries: []evidence.Delivery{{Link: link}}}, m.victims...)
		s.deliverReady(m.victims, &second)
	})
}

// recordCertificates returns a lookup among the recent certificates that the node sent or received.
func recordCertificates(m *member) (findCertificate func(evidence.Digest) *evidence.Certificate) {
	var (
		mutex        sync.Mutex
		certificates []*evidence.Certificate
	)
	record := func(certificate *evidence.Certificate) bool {
		mutex.Lock()
		defer mutex.Unlock()
		if certificate != nil && !slices.Contains(certificates, certificate) {
			certificates = appendRecent(certificates, certificate)
		}
		return true
	}
	observeReceived(m, func(_ int, message *wire.Certificate) { record(message.Certificate) })
	observeReceived(m, func(_ int, block *wire.Block) { record(block.Previous) })
	filterSent(m, func(_ int, message *wire.Certificate) bool { return record(message.Certificate) })
	filterSent(m, func(_ int, block *wire.Block) bool { return record(block.Previous) })
	return func(digest evidence.Digest) *evidence.Certificate {
		mutex.Lock()
		defer mutex.Unlock()
		hasDigest := func(recorded *evidence.Certificate) bool { return recorded.Digest == digest }
		if index := slices.IndexFunc(certificates, hasDigest); index >= 0 {
			return certificates[index]
		}
		return nil
	}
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
