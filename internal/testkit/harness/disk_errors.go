package harness

import (
	"syscall"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/faultnode"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
)

// injectedErrors maps the actions that have an effect only if the node uses its disk to the error that it then gets.
var injectedErrors = map[scenario.Action]syscall.Errno{
	scenario.FailSync: syscall.EIO,
	scenario.FillDisk: syscall.ENOSPC,

	scenario.FailArchive:    syscall.EIO,
	scenario.UnmountArchive: syscall.ENOENT,
}

// trackDiskFault starts to watch for the error of event, if it has one.
func (m *member) trackDiskFault(event *scenario.Event) {
	if _, hasError := injectedErrors[event.Action]; hasError {
		m.recordDiskFault(event.Action)
		m.diskFaultTimes[event.Action] = event.At.Duration
	}
}

// recordDiskFault records whether the last event with action, if there is one, has made an operation fail.
func (m *member) recordDiskFault(action scenario.Action) {
	hasFired := faultnode.TakeMarker(m.getPath(""), injectedErrors[action])
	if eventTime, exists := m.diskFaultTimes[action]; exists {
		fault := history.DiskFault{Member: m.index, Action: string(action), EventTime: eventTime, HasFired: hasFired}
		m.runner.recorder.Record(func(h *history.History) { h.DiskFaults = append(h.DiskFaults, fault) })
	}
}
