package store

// GetChangeSignal returns a channel that is closed by the next commit with deliveries, or by SetFinished.
func (s *Store) GetChangeSignal() <-chan struct{} { return s.deliveries.getChannel() }
