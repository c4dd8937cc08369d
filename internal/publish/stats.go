package publish

// Stats measures a Publisher.
type Stats struct {
	QueuedBytes int64
	// BatchCount is the number of proposed, unsettled batches.
	BatchCount int
	// DroppedCount is the number of bulletins that have missed their not_after.
	DroppedCount uint64
}

// GetStats returns the current Stats.
func (p *Publisher) GetStats() Stats {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return Stats{QueuedBytes: p.queuedBytes.Load(), BatchCount: len(p.batches), DroppedCount: p.droppedCount.Load()}
}

// IsQueued reports whether a request with id has entered the queue, and has no outcome yet.
func (p *Publisher) IsQueued(id string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, isQueued := p.requests[p.reservedIDs[id]]
	return isQueued
}

// CountCalls returns the number of calls of Publish in progress that have id.
func (s *Process) CountCalls(id string) int {
	s.calls.mutex.Lock()
	defer s.calls.mutex.Unlock()
	return len(s.calls.queues[id])
}
