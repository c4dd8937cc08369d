package node

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// restoreOnlyBackupOfRetiredEpoch gives member 3 the first links of a branch, which is the closing's if idPrefix is "kept".
// Two replaced keys and f members are a quorum of that epoch.
func restoreOnlyBackupOfRetiredEpoch(t *testing.T, idPrefix string) *cluster {
	t.Helper()
	c := newCluster(t, 4)
	branches := map[string][]evidence.Delivery{"kept": c.buildBranch("kept"), "forged": c.buildBranch("forged")}
	c.storeLinks(c.hosts[3], branches[idPrefix][:12])
	c.closeFirstEpoch(branches["kept"][29], "node-1", "node-2")
	c.startRestoredNodes()
	return c
}

func TestRestoredGroupKeepsTheOnlyBackupOfAnEpochWithRetiredKeys(t *testing.T) {
	t.Parallel()
	c := restoreOnlyBackupOfRetiredEpoch(t, "kept")
	c.requireLosses(c.hosts, 29, evidence.SequenceRange{First: 12, Last: 29})
}

func TestRestoredGroupTakesNoBackupThatRetiredKeysHaveSigned(t *testing.T) {
	t.Parallel()
	c := restoreOnlyBackupOfRetiredEpoch(t, "forged")
	c.waitForRecovery(c.hosts...)
	var violation error
	c.waitUntil("the record or its loss", func() bool {
		record, err := c.hosts[0].history.GetRecord(0, 1)
		if err == nil && strings.HasPrefix(record.ID, "forged") {
			violation = fmt.Errorf("an honest node serves the id %q, expected a loss", record.ID)
		}
		return err == nil || history.IsLoss(err)
	})
	knownbug.ExpectFailure(t, "F547", violation)
}
