package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/epoch"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// collectKeyStatements asks the hosts that get a new key for their statements, until the report of this sealed member proves that
// enough hosts stay. An earlier release stored no statements, and the peers ignore such a report and the rejoin answers in it.
func (d *closerDriver) collectKeyStatements(ctx context.Context) {
	const pollInterval, pollsPerWarning = time.Second, 30
	pollCount := 0
	wait.ForCondition(ctx, pollInterval, func() bool {
		d.mutex.Lock()
		nextKeys, isProofMissing := d.closer.ListMissingKeys()
		d.mutex.Unlock()
		if !isProofMissing || d.node.handover.isClosed.Load() {
			return true
		}
		var names []string
		var probes sync.WaitGroup
		for _, member := range slices.Sorted(maps.Keys(nextKeys)) {
			names = append(names, d.node.roster.Members[member].Name)
			probes.Go(func() { d.fetchKeyStatement(ctx, member) })
		}
		probes.Wait()
		if pollCount++; pollCount%pollsPerWarning == 0 {
			d.node.logger.Warn("too many hosts leave in the successor of this node's seal, so the others may ignore it: "+
				"append the new key to node_key_file on each host that stays, or apply another successor at another member",
				"members_without_statement", names)
		}
		return false
	})
}

// fetchKeyStatement asks at the member's address in the current epoch if it is not connected. A peer may have chosen that of the successor.
func (d *closerDriver) fetchKeyStatement(ctx context.Context, member int) {
	memberReport, _ := d.node.fetchMemberReport(ctx, member)
	signature := memberReport.signature
	if signature == (evidence.Signature{}) && member != d.node.self {
		report, _, err := d.node.fetchHostReport(ctx, d.node.settings.PeerAddresses[member])
		if err != nil {
			return
		}
		signature = report.signature
	}
	d.applyInput(func(closer *epoch.Closer, _ epoch.Now) {
		closer.AddKeyStatement(epoch.KeyStatement{Member: member, Signature: signature})
	})
}
