package harness

import (
	"context"
	"math"
	"strings"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/datadir"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/process"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

const (
	usageInterval  = 5 * time.Second
	metricsTimeout = time.Second
)

// usageSampler turns the cumulative counters of a member's processes into history.Usage increases.
// Outside the load it records only the peak RSS.
type usageSampler struct {
	mutex      sync.Mutex
	isSampling bool
	// previous holds the cumulative counters of sampled.
	sampled  *process.Process
	previous history.Usage
}

// sampleUsage samples until ctx ends, which is the end of the load.
func (u *usageSampler) sampleUsage(ctx context.Context, m *member) {
	defer recordRelayChanges(m, len(m.readLog()))
	u.recordAll(ctx, m)
	u.setSampling(true)
	defer u.setSampling(false)
	// The first interval is shorter, so that the members' samples are staggered.
	firstInterval := usageInterval * time.Duration(m.index+1) / time.Duration(m.runner.plan.Nodes)
	for interval := firstInterval; ctx.Err() == nil; interval = usageInterval {
		wait.ForDuration(ctx, interval)
		u.recordAll(ctx, m)
	}
}

// recordRelayChanges counts the changes in the member's log from logOffset on.
func recordRelayChanges(m *member, logOffset int) {
	log, usage := m.readLog(), history.Usage{Member: m.index}
	usage.RelayChangeCount = float64(strings.Count(log[min(logOffset, len(log)):], `msg="relay changed"`))
	m.runner.recorder.Record(func(h *history.History) { h.Usages = append(h.Usages, usage) })
}

func (u *usageSampler) setSampling(isSampling bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.isSampling = isSampling
}

func (u *usageSampler) recordAll(ctx context.Context, m *member) {
	running := m.process.Load()
	if running == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), metricsTimeout)
	defer cancel()
	directory := m.getPath(dataDirectoryName)
	current := history.Usage{DiskBytes: datadir.MeasureSize(directory), PendingDiskBytes: datadir.MeasurePendingSize(directory)}
	current.Counters, _ = m.observer.ReadCounters(ctx) // the next sample covers a failed one
	u.recordIncrease(m, running, current)
}

// recordProcess records what needs no answer from the node.
func (u *usageSampler) recordProcess(m *member, running *process.Process) {
	u.recordIncrease(m, running, history.Usage{})
}

// recordIncrease reads the CPU time and RSS of running. The zero counters of current are unknown.
func (u *usageSampler) recordIncrease(m *member, running *process.Process, current history.Usage) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	var err error
	if current.CPUTime, current.PeakRSSBytes, err = process.ReadUsage(running.GetID()); err != nil || running.HasExited() {
		return
	}
	if u.sampled != running {
		u.sampled, u.previous = running, history.Usage{}
	}
	current.Counters = current.Combine(u.previous.Counters, math.Max)
	increase := history.Usage{
		Member: m.index, At: m.runner.clock.GetNow().End, PeakRSSBytes: current.PeakRSSBytes,
		PendingDiskBytes: current.PendingDiskBytes,
	}
	if u.isSampling {
		increase.CPUTime, increase.DiskBytes = current.CPUTime-u.previous.CPUTime, current.DiskBytes
		increase.Counters = current.Combine(u.previous.Counters, func(a, b float64) float64 { return a - b })
	}
	u.previous = current
	m.runner.recorder.Record(func(h *history.History) { h.Usages = append(h.Usages, increase) })
}
