package broadcast

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// A relay takes one known entry of a sender per repeatInterval, after a burst, and a payload that it has
// relayed before at one byte per repeatByteTime. Otherwise a faulty sender could fill every block with
// entries that the relay accepts and that are never delivered.
const (
	repeatInterval = 30 * time.Millisecond
	repeatByteTime = 16 * time.Microsecond
	repeatBurst    = 2 * maxChainLength * repeatInterval
)

// submissions holds one sender's entries that wait for a block.
type submissions struct {
	entries                        []evidence.Entry
	bytes                          int64
	byteRate, repeatRate, linkRate rateLimit
	// isReadyExpected is true from an echo certificate for the sender until its next ready entry.
	isReadyExpected bool
	// isConfirmationDue is true if the next block confirms the sender's head.
	isConfirmationDue bool
}

func (e *Engine) handleSubmit(sender int, submit *wire.Submit) {
	if !e.isRelayFor(sender) {
		e.holdSubmission(sender, submit)
		return
	}
	queue := &e.relay.queues[sender]
	for _, entry := range submit.Entries {
		size := getPayloadSize(entry)
		if known := e.candidates[entry.GetHeader().Digest]; known != nil {
			cost := repeatInterval
			if known.isRelayed {
				cost = min(cost+time.Duration(size)*repeatByteTime, repeatBurst)
			}
			if !queue.repeatRate.take(e.now.Counter, cost, repeatBurst) || e.resendEcho(known) {
				continue
			}
			e.scheduleRejectedLink(known)
		}
		if queue.byteRate.take(e.now.Counter, e.computeByteCost(size), 2*e.getSenderBurst()) {
			e.enqueueEntry(entry)
		}
	}
	e.admitLinks(submit.Links)
}

// resendEcho sends a repeated bulk batch's sender the certificate that this node has issued for it, and
// reports whether there is one. Another block would copy the payload to every member again.
func (e *Engine) resendEcho(repeated *candidate) bool {
	isOwn := func(cached *cachedCertificate) bool { return cached.certificate.Relay == e.self }
	held := repeated.getCertificates()
	index := slices.IndexFunc(held, isOwn)
	if index < 0 || getPayloadSize(repeated.entry) < bulkBatchSize {
		return false
	}
	e.send(repeated.entry.GetHeader().Sender, &wire.Certificate{Certificate: held[index].certificate})
	return true
}

// enqueueEntry queues entry for a block, unless it is queued or in flight already, or exceeds its sender's window.
func (e *Engine) enqueueEntry(entry evidence.Entry) {
	relay, header, size := &e.relay, entry.GetHeader(), getPayloadSize(entry)
	queue := &relay.queues[header.Sender]
	if _, isReady := entry.(*evidence.Ready); isReady && queue.isReadyExpected {
		relay.setReadyExpected(header.Sender, false)
		relay.lastReadyAt = e.now.Counter
	}
	isFull := len(queue.entries) >= wire.MaxSubmitEntryCount || queue.bytes+size > e.roster.Limits.WindowBytes
	isSame := func(queued evidence.Entry) bool { return queued.GetHeader().Digest == header.Digest }
	if isFull || e.isInFlight(header.Digest) || slices.ContainsFunc(queue.entries, isSame) {
		return
	}
	queue.entries = append(queue.entries, entry)
	queue.bytes += size
	relay.queuedCount++
	relay.queuedBytes += size
}

// requeueEntries gives the entries of an expired block one more block.
// On slow links their senders would wait for seconds.
func (e *Engine) requeueEntries(expired *tally) {
	if e.GetUplink().IsFast() || e.terms.relay != e.self {
		return
	}
	for _, digest := range expired.header.Entries {
		if pooled := e.candidates[digest]; pooled != nil && !pooled.isRequeued {
			pooled.isRequeued = true
			e.enqueueEntry(pooled.entry)
		}
	}
}

// discardSubmissions empties the queues of a replaced relay. The senders submit to its successor.
func (e *Engine) discardSubmissions() {
	relay := &e.relay
	for sender := range relay.queues {
		relay.queues[sender] = submissions{byteRate: relay.queues[sender].byteRate}
	}
	relay.queuedCount = 0
	relay.queuedBytes = 0
	relay.expectedCount = 0
}

func (r *relay) setReadyExpected(sender int, isExpected bool) {
	if queue := &r.queues[sender]; queue.isReadyExpected != isExpected {
		queue.isReadyExpected = isExpected
		if isExpected {
			r.expectedCount++
		} else {
			r.expectedCount--
		}
	}
}
