package harness

import (
	"context"
	"os"
	"strconv"

	"github.com/hillcrest-clearing/quorate/internal/counter"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/faultnode"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

// timeFileLogName is the file in which a node's process logs its reads of its time_file.
const timeFileLogName = "time-file-reads.txt"

// hasTimeFiles requires the reference machine, whose raw counter gives the instants of the logged reads.
func (r *runner) hasTimeFiles() bool {
	return r.plan.ExtendedProbes && r.hasControlChannel() && r.remoteClock == nil
}

func (m *member) listTimeFileArguments() []string {
	if !m.runner.hasTimeFiles() {
		return nil
	}
	return []string{
		"--time-file", m.getPath("time"), "--time-file-log", m.getPath(timeFileLogName),
		"--physical=" + strconv.FormatBool(history.IsPhysicalMachine(m.index)),
	}
}

// newTimeFileCondition returns a condition that holds once the member's time_file has given a time after this call.
func (m *member) newTimeFileCondition() func(context.Context) bool {
	getLogSize := func() int64 {
		if info, err := os.Stat(m.getPath(timeFileLogName)); err == nil {
			return info.Size()
		}
		return 0
	}
	initialSize := getLogSize()
	return func(context.Context) bool { return !m.runner.hasTimeFiles() || getLogSize() > initialSize }
}

func (m *member) recordTimeFileReads() {
	if !m.runner.hasTimeFiles() {
		return
	}
	// The offset of the timeline from the raw counter lies between the differences at two instants.
	rawCounter := counter.NewRaw()
	before, raw, after := m.runner.clock.GetNow(), rawCounter.Read(), m.runner.clock.GetNow()
	reads := faultnode.LoadTimeFileReads(m.getPath(timeFileLogName))
	m.runner.recorder.Record(func(h *history.History) {
		for _, read := range reads {
			span := timeline.Span{Start: read.Before - raw + before.Start, End: read.After - raw + after.End}
			h.TimeFileReads = append(h.TimeFileReads, history.TimeFileRead{Member: m.index, Span: span, Interval: read.Interval})
		}
	})
}
