package broadcast

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// AllPeers as Envelope.To addresses every other member.
const AllPeers = -1

// Envelope is a message and its destination, which is never this node.
type Envelope struct {
	To      int
	Message wire.Message
}

// Read asks the caller to answer a peer's Fetch from the disk.
type Read struct {
	Peer  int
	Fetch *wire.Fetch
}

// Output holds the effects that need no further sync. Any of Messages and Reads may be lost.
type Output struct {
	Messages []Envelope
	Reads    []Read
	// Unverified are certificates that this node built as a relay. The caller
	// verifies each one and calls HandleVerdict.
	Unverified []*evidence.Certificate
}

// Write is stored with one sync. Releases of locks are not written: a released lock
// that returns after a restart is safe, and the same certificate releases it again.
type Write struct {
	durable.Write
	// Dropped are this node's batches that will never be delivered, once Deliveries is stored.
	Dropped []*evidence.Batch
}

// writeQueue holds the next write, and the actions that wait for syncs.
type writeQueue struct {
	next    Write
	isDirty bool
	// nextBytes and currentBytes are the approximate sizes of next and of the write in progress, with their actions.
	nextBytes, currentBytes int64
	// nextCertificates are the certificates that nextBytes includes.
	nextCertificates certificateSet
	// afterNext and afterCurrent run when next and the write in progress are synced.
	afterNext, afterCurrent []func()
	isInProgress            bool
	startedAt               time.Duration
	latency                 smoothedDuration
	// currentDeliveries are those of the write in progress.
	currentDeliveries []evidence.Delivery
	// next waits until postponedUntil, unless an action needs it.
	postponedUntil time.Duration
}

// editWrite returns the next write, to which the caller adds an entry of payloadSize bytes with certificates.
func (e *Engine) editWrite(payloadSize int64, certificates ...*evidence.Certificate) *Write {
	const entryOverhead = 512
	e.writes.isDirty = true
	e.writes.nextBytes += payloadSize + entryOverhead
	for _, certificate := range certificates {
		e.writes.nextBytes += e.writes.nextCertificates.addCertificate(certificate)
	}
	return &e.writes.next
}

// runAfterSync runs action once all state changes so far are on disk.
func (e *Engine) runAfterSync(action func()) {
	// actionSize approximates the memory of a waiting vote.
	const actionSize = 512
	switch writes := &e.writes; {
	case writes.isDirty:
		writes.afterNext = append(writes.afterNext, action)
		writes.nextBytes += actionSize
	case writes.isInProgress:
		writes.afterCurrent = append(writes.afterCurrent, action)
		writes.currentBytes += actionSize
	default:
		action()
	}
}

func (e *Engine) send(to int, message wire.Message) {
	e.output.Messages = append(e.output.Messages, Envelope{To: to, Message: message})
}

// TakeOutput returns and clears the pending effects.
func (e *Engine) TakeOutput() Output {
	output := e.output
	e.output = Output{}
	return output
}

// postponeWrite lets the deliveries of a certificate that came ahead of the next block share that
// block's sync. The next Tick after the delay ends it, so it needs no deadline of its own.
// In a large group that block is too far away.
func (e *Engine) postponeWrite() {
	if !e.writes.isDirty && !e.roster.IsLargeGroup() {
		e.writes.postponedUntil = e.now.Counter + e.timing.maintenanceInterval/2
	}
}

// HasWrite reports whether there is state to store now.
func (e *Engine) HasWrite() bool {
	writes := &e.writes
	return writes.isDirty && (len(writes.afterNext) > 0 || e.now.Counter >= writes.postponedUntil)
}

// GetUnsyncedBytes returns the approximate size of the state that is not on disk yet, and of the
// actions that wait for it. The caller bounds it by delaying input.
func (e *Engine) GetUnsyncedBytes() int64 { return e.writes.nextBytes + e.writes.currentBytes }

// TakeWrite returns the state to store, with all locks if isSnapshot. The previous
// write must have been confirmed.
func (e *Engine) TakeWrite(now Now, isSnapshot bool) Write {
	writes := &e.writes
	if writes.isInProgress {
		panic("broadcast: TakeWrite before ConfirmSync of the previous write")
	}
	write := writes.next
	if isSnapshot {
		write.Locks, write.IsSnapshot = e.snapshotLocks(), true
	}
	if links := e.selectOffloadedLocks(); len(links) > 0 {
		write.Offloaded = links
		writes.afterNext = append(writes.afterNext, func() { e.stripLocks(links) })
	}
	clear(writes.nextCertificates)
	*writes = writeQueue{
		nextCertificates: writes.nextCertificates,

		currentBytes: writes.nextBytes,
		afterCurrent: writes.afterNext,
		isInProgress: true,
		startedAt:    now.Counter,
		latency:      writes.latency,
	}
	writes.currentDeliveries = write.Deliveries
	return write
}

// ConfirmSync reports that the write of the last TakeWrite is durable and readable.
func (e *Engine) ConfirmSync(now Now) {
	e.now = now
	writes, actions := &e.writes, e.writes.afterCurrent
	writes.latency.addPeakSample(e.limitSample(now.Counter - writes.startedAt))
	writes.isInProgress = false
	writes.currentBytes = 0
	e.lag.recordStored(writes.currentDeliveries)
	writes.afterCurrent, writes.currentDeliveries = nil, nil
	for _, action := range actions {
		action()
	}
	e.runRelay()
}
