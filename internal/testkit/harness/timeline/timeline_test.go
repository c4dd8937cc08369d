package timeline

import (
	"net"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func TestOffsetBoundsHoldUnderDelayAndDrift(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawDuration := func(limit time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(0, int64(limit)).Draw(t, "duration"))
		}
		offset, driftPPM := drawDuration(time.Hour), rapid.Int64Range(-maxRelativeDriftPPM+1, maxRelativeDriftPPM-1).Draw(t, "driftPPM")
		getOffset := func(local time.Duration) time.Duration { return offset + time.Duration(int64(local)*driftPPM/1e6) }
		clock, local := &RemoteClock{}, time.Duration(0)
		for range 20 {
			served := local + drawDuration(20*time.Millisecond)
			arrival := served + drawDuration(20*time.Millisecond)
			clock.addExchange(Span{Start: local, End: arrival}, served+getOffset(served))
			local = arrival + drawDuration(30*time.Second)
			bounds := clock.bounds.Load().computeOffset(local)
			if !bounds.Contains(Span{getOffset(local), getOffset(local)}) || clock.isContradicted.Load() {
				t.Fatalf("offset bounds are %v, expected them to contain %s", bounds, getOffset(local))
			}
		}
	})
}

func TestRemoteClockBoundsTheReference(t *testing.T) {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	reference := NewLocalClock(-time.Hour)
	go func() { _ = ServeInstants(t.Context(), socket, reference) }()
	remote, err := DialRemoteClock(t.Context(), socket.LocalAddr().String())
	if err != nil {
		t.Fatal(err)
	}
	before, now, after := reference.GetNow(), remote.GetNow(), reference.GetNow()
	if !now.Overlaps(Span{before.Start, after.End}) {
		t.Errorf("remote span is %v, expected it to overlap %s to %s", now, before.Start, after.End)
	}
}

func TestRemoteClockReportsAContradiction(t *testing.T) {
	clock := &RemoteClock{local: NewLocalClock(0)}
	clock.addExchange(Span{0, time.Millisecond}, time.Minute)
	clock.addExchange(Span{time.Second, time.Second + time.Millisecond}, 0)
	if _, err := clock.TakeMaxUncertainty(); err == nil {
		t.Error("a restarted reference gave no error")
	}
}

func TestTrueTimeRepeatsALeapSecond(t *testing.T) {
	midnight := evidence.Time(time.Date(2033, time.July, 1, 0, 0, 0, 0, time.UTC).UnixNano())
	trueTime := TrueTime{Origin: midnight.Add(-10 * time.Second), HasLeapSecond: true}
	for instant, expected := range map[time.Duration]evidence.Interval{
		9 * time.Second:  {Earliest: midnight.Add(-time.Second), Latest: midnight.Add(-time.Second)},
		10 * time.Second: {Earliest: midnight.Add(-time.Second), Latest: midnight},
		11 * time.Second: {Earliest: midnight, Latest: midnight},
	} {
		if interval := trueTime.ComputeInterval(Span{instant, instant}); interval != expected {
			t.Errorf("true time at %s is %v, expected %v", instant, interval, expected)
		}
	}
}
