package report

import (
	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/checker"
)

// checkDiskFaults fails a run in which a disk fault never fired, since that run has tested a healthy disk.
func (b *builder) checkDiskFaults() {
	for _, fault := range b.run.DiskFaults {
		if !fault.HasFired && !b.plan.Expect.AllowIdleDiskFault {
			b.Violations.Addf(checker.Coverage, "the event %q at %s made no disk operation of %s fail",
				fault.Action, fault.EventTime, localcluster.FormatMemberName(fault.Member))
		}
	}
}
