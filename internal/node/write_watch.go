package node

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hillcrest-clearing/quorate/internal/counter"
)

// writeWatch times the writes of the goroutine that commits.
type writeWatch struct {
	// startedAt is the counter value at the start of the pending write, or nil.
	startedAt    atomic.Pointer[time.Duration]
	lastDuration atomic.Int64
	// endedAt is the counter value at the end of the last write. Only that goroutine uses it.
	endedAt   time.Duration
	durations prometheus.Observer
}

func (w *writeWatch) timeWrite(localCounter counter.Counter, write func() error) error {
	startedAt := localCounter.Read()
	w.startedAt.Store(&startedAt)
	err := write()
	w.endedAt = localCounter.Read()
	w.lastDuration.Store(int64(w.endedAt - startedAt))
	w.startedAt.Store(nil)
	w.durations.Observe((w.endedAt - startedAt).Seconds())
	return err
}

func (w *writeWatch) getLastDuration() time.Duration { return time.Duration(w.lastDuration.Load()) }

// getDelay returns the age of the pending write or the duration of the last one, whichever is longer.
func (w *writeWatch) getDelay(now time.Duration) time.Duration {
	if startedAt := w.startedAt.Load(); startedAt != nil {
		return max(now-*startedAt, w.getLastDuration())
	}
	return w.getLastDuration()
}
