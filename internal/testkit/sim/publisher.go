package sim

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
)

// publisher is the client of one process.
type publisher struct {
	// pending holds the proposed batches that are neither delivered nor dropped.
	pending []*evidence.Batch
	// lastDeliveredAt is the true time at which the last delivered batch was proposed.
	lastDeliveredAt evidence.Time
}

// buildPayload returns the payload of one bulletin for each of bodies.
func (s *simulation) buildPayload(accepted evidence.Time, bodies ...[]byte) ([]byte, evidence.PayloadSummary) {
	var payload []byte
	for _, body := range bodies {
		bulletin := evidence.Bulletin{Content: evidence.Content{Body: body}, Accepted: accepted, Salt: [16]byte{byte(s.random.Uint32())}}
		payload = evidence.AppendBulletin(payload, &bulletin)
	}
	summary, err := evidence.SummarizePayload(payload)
	if err != nil {
		panic(err)
	}
	return payload, summary
}

// drawBodies returns up to three short bodies, or rarely one that fills a third of a batch.
func (s *simulation) drawBodies() [][]byte {
	const bulkOdds = 200
	if s.drawChance(bulkOdds) {
		return [][]byte{make([]byte, evidence.MaxPayloadSize/3)}
	}
	return slices.Repeat([][]byte{{byte(s.random.Uint32())}}, 1+s.random.IntN(3))
}

// publish proposes one batch, and reports whether the node accepted it.
func (h *host) publish(bodies ...[]byte) bool { return h.publishBy(broadcast.NoDeadline, bodies...) }

// publishBy is publish with a deadline. It ignores the window's lead time.
func (h *host) publishBy(notAfter evidence.Time, bodies ...[]byte) bool {
	p := h.process
	if p == nil || h.pausedUntil > h.elapsed {
		return false
	}
	now, window := p.readNow(), p.engine.GetWindow()
	if !now.HasTime || window.MaxSize == 0 {
		return false
	}
	payload, summary := h.buildPayload(now.Time.Earliest, bodies...)
	batch := p.engine.Propose(now, window.Incarnation, payload, summary, notAfter)
	if batch != nil {
		h.checker.checkProposal(p, batch, notAfter)
		p.publisher.pending = append(p.publisher.pending, batch)
	}
	p.flushOutput()
	return batch != nil
}

// drawDeadline returns a deadline that is near the delay of a batch, or of a fault.
func (s *simulation) drawDeadline() evidence.Time {
	const deadlineOdds = 8
	if !s.hasDeadlines || !s.drawChance(deadlineOdds) {
		return broadcast.NoDeadline
	}
	return s.getTrueTime().Add(s.drawDuration(drawElement(s.random, 8*(s.maxDelay+s.maxSyncTime), 2*s.roster.Limits.BlockLifetime)))
}

// settleBatches removes the pending batches whose outcome is in the synced write.
func (p *process) settleBatches(write *broadcast.Write) {
	p.droppedCount += uint64(len(write.Dropped))
	p.publisher.pending = slices.DeleteFunc(p.publisher.pending, func(batch *evidence.Batch) bool {
		if slices.ContainsFunc(write.Deliveries, func(delivery evidence.Delivery) bool { return delivery.Ready.Subject == batch.Digest }) {
			p.publisher.lastDeliveredAt = p.checker.batches[batch.Digest].signedAt
			return true
		}
		return slices.ContainsFunc(write.Dropped, func(dropped *evidence.Batch) bool { return dropped.Digest == batch.Digest })
	})
}
