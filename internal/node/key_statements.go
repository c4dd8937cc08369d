package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/addressbook"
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
		if !isProofMissing || d.node.isClosed.Load() {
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

// fetchKeyStatement asks at the member's addresses if it is not connected.
func (d *closerDriver) fetchKeyStatement(ctx context.Context, member int) {
	signature := d.node.fetchMemberReport(ctx, member).signature
	if signature == (evidence.Signature{}) && member != d.node.self {
		candidates := d.node.addresses.ListCandidates(member)
		report, isFound := addressbook.ProbeCandidates(ctx, candidates, func(ctx context.Context, address string) (hostReport, bool) {
			report, key, err := d.node.fetchHostReport(ctx, address)
			return report, err == nil && key == d.node.roster.Members[member].NodeKey
		})
		if !isFound {
			return
		}
		signature = report.signature
	}
	d.applyInput(func(closer *epoch.Closer, _ epoch.Now) {
		closer.AddKeyStatement(epoch.KeyStatement{Member: member, Signature: signature})
	})
}
