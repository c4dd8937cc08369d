package counter

import (
	"testing"
	"time"
)

func TestRawAdvancesWithoutSuspends(t *testing.T) {
	counter := NewRaw()
	start := counter.Read()
	time.Sleep(20 * time.Millisecond)
	// The sleep runs on a clock that a daemon may slew by up to 10%.
	if elapsed := counter.Read() - start; elapsed < 18*time.Millisecond {
		t.Errorf("counter advanced by %s during a sleep of 20ms", elapsed)
	}
	for range 100_000 {
		if count := counter.CountSuspends(); count != 0 {
			t.Fatalf("CountSuspends is %d, expected 0", count)
		}
	}
}

func TestSuspendIsCountedAndClockStepIsNot(t *testing.T) {
	var wallOffset, bootOffset time.Duration
	counter := newRawCounter(hostClocks{
		readRaw:        func() time.Duration { return time.Hour },
		readWallOffset: func() time.Duration { return wallOffset },
		readBootOffset: func() time.Duration { return bootOffset },
	})
	for _, event := range []struct {
		name          string
		step, suspend time.Duration
		expectedCount uint64
	}{
		{"step forward", time.Hour, 0, 0},
		{"suspend", 0, time.Second, 1},
		{"nothing", 0, 0, 1},
		{"step backward", -time.Minute, 0, 1},
		{"shortest suspend", 0, suspendResolution, 2},
		{"suspend and step backward", -time.Hour, time.Minute, 3},
	} {
		before := counter.Read()
		wallOffset, bootOffset = wallOffset+event.step+event.suspend, bootOffset+event.suspend
		expectedAdvance := event.suspend
		if event.suspend > 0 {
			expectedAdvance += suspendMeasurementError
		}
		if advance := counter.Read() - before; advance != expectedAdvance {
			t.Errorf("after %s, Read advanced by %s, expected %s", event.name, advance, expectedAdvance)
		}
		if count := counter.CountSuspends(); count != event.expectedCount {
			t.Errorf("after %s, CountSuspends is %d, expected %d", event.name, count, event.expectedCount)
		}
	}
}

func TestCoarseClockIsRefused(t *testing.T) {
	if err := CheckResolution(); err != nil {
		t.Errorf("CheckResolution of this host: %v", err)
	}
	for step, isAccepted := range map[time.Duration]bool{time.Nanosecond: true, time.Microsecond: true, 4 * time.Millisecond: false} {
		var now time.Duration
		err := checkResolution(func() time.Duration {
			now += 300 * time.Nanosecond
			return now.Truncate(step)
		})
		if (err == nil) != isAccepted {
			t.Errorf("error for steps of %s is %v, expected acceptance: %t", step, err, isAccepted)
		}
	}
}
