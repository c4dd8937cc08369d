package timekeeper

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/counter"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

const (
	// trueTimeOffset is true time minus the host's raw counter: true time is in 2040.
	trueTimeOffset   = evidence.Time(70 * 365 * 24 * time.Hour)
	testPollInterval = 50 * time.Millisecond
	waitTimeout      = 20 * time.Second
)

var hostCounter = counter.NewRaw()

func readTrueTime() evidence.Time { return trueTimeOffset.Add(hostCounter.Read()) }

// testHost is one member's counter and time source.
type testHost struct {
	counter.Counter
	// suspended is how long the counter has stood still, and sourceOffset is the source's lie.
	suspended, sourceOffset atomic.Int64
	sourceError             atomic.Pointer[error]
	pollCount               atomic.Int64
}

func (h *testHost) Read() time.Duration { return h.Counter.Read() - time.Duration(h.suspended.Load()) }

func (h *testHost) CountSuspends() uint64 {
	return h.Counter.CountSuspends() + uint64(h.suspended.Load())
}

func (h *testHost) ReadSample(context.Context) (clock.Sample, error) {
	h.pollCount.Add(1)
	if err := h.sourceError.Load(); err != nil {
		return clock.Sample{}, *err
	}
	before, now := h.Read(), readTrueTime()+evidence.Time(h.sourceOffset.Load())
	interval := evidence.Interval{Earliest: now.Add(-100 * time.Microsecond), Latest: now.Add(100 * time.Microsecond)}
	return clock.Sample{Estimate: clock.NewEstimate(interval, before, h.Read())}, nil
}

type testMessage struct {
	sender int
	data   []byte
}

// testCluster is a group of running keepers that are connected by channels.
type testCluster struct {
	group   *testroster.Group
	hosts   []*testHost
	keepers []*Keeper
}

func newTestConfig(tb testing.TB, group *testroster.Group, self int, host *testHost) Config {
	tb.Helper()
	return Config{
		Roster: group.Roster, Self: self, Signer: group.NodeKeys[self], Counter: host, Source: host,
		PollInterval: testPollInterval, MaxRoundAge: 2 * time.Second, MaxDriftPPM: 200,
		GetTimeFloor: func() evidence.Time { return 0 }, LogDirectory: tb.TempDir(), Logger: slog.New(slog.DiscardHandler),
	}
}

// startCluster starts the first liveCount of memberCount members, and stops them when the test ends.
func startCluster(tb testing.TB, memberCount, liveCount int) *testCluster {
	tb.Helper()
	cluster, inboxes := &testCluster{group: testroster.NewGroup(memberCount)}, make([]chan testMessage, memberCount)
	var group sync.WaitGroup
	for self := range liveCount {
		host := &testHost{Counter: hostCounter}
		config := newTestConfig(tb, cluster.group, self, host)
		config.Send = func(peer int, data []byte) bool {
			select {
			case inboxes[peer] <- testMessage{sender: self, data: data}:
				return true
			default:
				return false
			}
		}
		keeper := New(config)
		inboxes[self] = make(chan testMessage, 1024)
		cluster.hosts, cluster.keepers = append(cluster.hosts, host), append(cluster.keepers, keeper)
	}
	tb.Cleanup(group.Wait)
	for self, keeper := range cluster.keepers {
		group.Go(func() { _ = keeper.Run(tb.Context()) })
		group.Go(func() { receiveMessages(tb, keeper, inboxes[self]) })
		for peer := range liveCount {
			keeper.HandleReachability(peer, true)
		}
	}
	return cluster
}

func receiveMessages(tb testing.TB, keeper *Keeper, inbox <-chan testMessage) {
	tb.Helper()
	for {
		select {
		case <-tb.Context().Done():
			return
		case message := <-inbox:
			if err := keeper.HandleMessage(message.sender, message.data); err != nil {
				tb.Errorf("HandleMessage from member %d: %v", message.sender, err)
			}
		}
	}
}

func waitUntil(tb testing.TB, description string, isSatisfied func() bool) {
	tb.Helper()
	for deadline := time.Now().Add(waitTimeout); !isSatisfied(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			tb.Fatalf("timeout after %s: expected that %s", waitTimeout, description)
		}
	}
}

// checkTime reports whether keeper serves time, and fails the test if the interval misses true time.
func checkTime(tb testing.TB, keeper *Keeper) bool {
	tb.Helper()
	before := readTrueTime()
	interval, hasTime := keeper.GetInterval()
	if call := (evidence.Interval{Earliest: before, Latest: readTrueTime()}); hasTime && !interval.Overlaps(call) {
		tb.Fatalf("interval is %v, expected an overlap with the call at %v", interval, call)
	}
	return hasTime
}

func (c *testCluster) waitForTime(tb testing.TB) {
	tb.Helper()
	for _, keeper := range c.keepers {
		waitUntil(tb, "every member serves time", func() bool { return checkTime(tb, keeper) })
	}
}
