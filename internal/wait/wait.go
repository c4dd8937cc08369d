// Package wait has the waits that a context can cancel.
package wait

import (
	"context"
	"time"
)

// ForDuration returns true after duration, or false if ctx has ended or ends first.
func ForDuration(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

// ForCondition calls isDone every pollInterval until it returns true. It returns false if ctx ends first.
func ForCondition(ctx context.Context, pollInterval time.Duration, isDone func() bool) bool {
	for !isDone() {
		if !ForDuration(ctx, pollInterval) {
			return false
		}
	}
	return true
}
