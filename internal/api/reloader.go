package api

import (
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

// reloadInterval is the longest time that a removed token or a replaced certificate stays in use.
const reloadInterval = 500 * time.Millisecond

// reloader caches a value that comes from files. It reads them on demand, so an idle node does no work.
type reloader[T any] struct {
	logger *slog.Logger
	// load returns the value to use from now on, even with an error. previous is the zero value at first.
	load    func(previous T) (T, error)
	current atomic.Pointer[loadedValue[T]]
	// mutex serializes calls of load.
	mutex sync.Mutex
}

// loadedValue is the result of the call of load that began at loadTime.
type loadedValue[T any] struct {
	value    T
	err      error
	loadTime time.Time
}

// newReloader fails if the first call of load does.
func newReloader[T any](logger *slog.Logger, load func(previous T) (T, error)) (*reloader[T], error) {
	r, first := &reloader[T]{logger: logger, load: load}, &loadedValue[T]{loadTime: time.Now()}
	if first.value, first.err = load(first.value); first.err != nil {
		return nil, first.err
	}
	r.current.Store(first)
	return r, nil
}

// getValue returns the result of a call of load that began at most maxAge before.
func (r *reloader[T]) getValue(maxAge time.Duration) (T, error) {
	oldestLoadTime := time.Now().Add(-maxAge)
	if current := r.current.Load(); current.loadTime.After(oldestLoadTime) {
		return current.value, current.err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.current.Load()
	if previous.loadTime.After(oldestLoadTime) {
		return previous.value, previous.err
	}
	next := &loadedValue[T]{loadTime: time.Now()}
	if next.value, next.err = r.load(previous.value); next.err != nil && fmt.Sprint(previous.err) != next.err.Error() {
		r.logger.Error("a file of the API has become invalid", "error", next.err)
	}
	r.current.Store(next)
	return next.value, next.err
}
