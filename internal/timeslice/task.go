package timeslice

import (
	"context"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// Task is one reader. It must release its slice before it waits for anything but the disk.
// It is not safe for concurrent use. The methods of a nil Task do nothing, so its reads are unscheduled.
type Task struct {
	scheduler      *Scheduler
	class          Class
	processorCount int
	// granted receives, with each slice, the delay before it may start.
	granted chan time.Duration
	// rank and isLive do not change while the task waits.
	rank   uint64
	isLive bool
	// ticket orders the tasks by the start of their wait. It outlasts a wait that was given up, and is 0 after a grant.
	ticket uint64
	// isExpired is true if the scheduler has passed on the slice that the task has not released yet. The scheduler's mutex guards it.
	isExpired bool
	// startedAt is zero unless the task holds the slice.
	startedAt time.Time
	extraCost time.Duration
	waitTime  time.Duration
}

type contextKey struct{}

// WithTask returns a context from which GetTask returns task.
func WithTask(ctx context.Context, task *Task) context.Context {
	return context.WithValue(ctx, contextKey{}, task)
}

// GetTask returns the task of ctx, or nil.
func GetTask(ctx context.Context) *Task {
	task, _ := ctx.Value(contextKey{}).(*Task)
	return task
}

// AcquireSlice returns once the task holds a slice that has time left, or with the error of ctx if that ends the wait.
// Call it before each step of work.
func (t *Task) AcquireSlice(ctx context.Context) error {
	if t == nil || t.HasSlice() && time.Since(t.startedAt) < Duration {
		return nil
	}
	t.ReleaseSlice()
	enqueuedAt := time.Now()
	t.scheduler.enqueueTask(t)
	select {
	case delay := <-t.granted:
		if delay == 0 || wait.ForDuration(ctx, delay) {
			t.startedAt, t.ticket = time.Now(), 0
			t.waitTime += t.startedAt.Sub(enqueuedAt)
			return nil
		}
	case <-ctx.Done():
	}
	t.scheduler.removeTask(t, 0)
	return ctx.Err()
}

// GetWaitTime returns the total time for which the task, which must not be nil, has waited for its slices.
func (t *Task) GetWaitTime() time.Duration { return t.waitTime }

// HasSlice reports whether the task holds a slice.
func (t *Task) HasSlice() bool { return t != nil && !t.startedAt.IsZero() }

// ReleaseSlice ends the task's slice, if it holds one.
func (t *Task) ReleaseSlice() {
	if !t.HasSlice() {
		return
	}
	cost := min(time.Since(t.startedAt)+t.extraCost, maxSliceCost)
	t.startedAt, t.extraCost = time.Time{}, 0
	t.scheduler.removeTask(t, cost)
	if t.class == Request {
		t.rank += uint64(cost)
	}
}

// AddCost charges the next slice that ends for work that can block, and so runs outside of slices.
func (t *Task) AddCost(cost time.Duration) {
	if t != nil {
		t.extraCost += cost
	}
}

// SetBacklog sets the rank of a Stream task to the amount of data between its position and the end.
func (t *Task) SetBacklog(backlog uint64) {
	if t != nil {
		t.rank, t.isLive = backlog, t.isLive && backlog == 0
	}
}

// MarkLive records that a Stream task has reached the end. It is live until its backlog is above 0.
func (t *Task) MarkLive() {
	if t != nil {
		t.isLive = true
	}
}
