package wait

import (
	"testing"
	"time"
)

func TestPreciseTimerFiresOnlyAtItsLastDeadline(t *testing.T) {
	timer := NewPreciseTimer()
	<-timer.C
	for _, delay := range []time.Duration{-time.Second, 0, 200 * time.Microsecond, 5 * time.Millisecond} {
		startedAt := time.Now()
		timer.Reset(time.Microsecond)
		timer.Reset(time.Hour)
		timer.Reset(delay)
		if <-timer.C; time.Since(startedAt) < delay {
			t.Errorf("timer fired after %s, expected at least %s", time.Since(startedAt), delay)
		}
	}
}

func BenchmarkTimers(b *testing.B) {
	const delay = 200 * time.Microsecond
	b.Run("precise", func(b *testing.B) {
		for timer := NewPreciseTimer(); b.Loop(); <-timer.C {
			timer.Reset(delay)
		}
	})
	b.Run("standard", func(b *testing.B) {
		for timer := time.NewTimer(0); b.Loop(); <-timer.C {
			timer.Reset(delay)
		}
	})
}
