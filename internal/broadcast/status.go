package broadcast

import "github.com/hillcrest-clearing/quorate/evidence"

// Counters count events since the Engine's start.
type Counters struct {
	RelayedBlocks, Votes, RejectedEntries uint64
	DeliveredBatches                      uint64
	Retries, Openings, TermChanges        uint64
	Fetches                               uint64
}

// StreamStatus is the state of one sender's stream.
type StreamStatus struct {
	// Head may be ahead of the disk.
	Head evidence.Head
	// PendingCount and PendingBytes measure the undelivered entries in memory.
	PendingCount int
	PendingBytes int64
	// LockCount is the number of echo and ready locks.
	LockCount    int
	Equivocation *evidence.Equivocation
}

// GetCounters returns the event counts.
func (e *Engine) GetCounters() Counters { return e.counters }

// GetStreamStatus returns the state of sender's stream.
func (e *Engine) GetStreamStatus(sender int) StreamStatus {
	stream := e.streams[sender]
	return StreamStatus{
		Head:         stream.head,
		PendingCount: len(stream.pool),
		PendingBytes: stream.poolBytes,
		LockCount:    len(stream.echoLocks) + len(stream.readyLocks),
		Equivocation: stream.equivocation,
	}
}
