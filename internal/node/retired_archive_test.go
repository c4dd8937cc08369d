package node

import (
	"fmt"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Two replaced keys and f members are a quorum of epoch 1, so its certificates prove nothing.
func TestRestoredGroupKeepsTheArchiveOfAnEpochWithRetiredKeys(t *testing.T) {
	t.Parallel()
	for _, storedCount := range []int{0, 12} {
		t.Run(fmt.Sprint(storedCount, " links in data_dir"), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			links, _ := c.buildLongChain(30)
			c.archiveLinks(c.hosts[3], links)
			if storedCount > 0 {
				c.storeLinks(c.hosts[3], links[:storedCount])
			}
			c.closeFirstEpoch(links[29], "node-1", "node-2")
			c.startRestoredNodes()
			c.requireLosses(c.hosts, 29)
		})
	}
}

func TestRestoredGroupTakesNoArchiveThatRetiredKeysHaveSigned(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	forged, links := c.buildBranch("forged"), c.buildBranch("kept")
	c.archiveLinks(c.hosts[3], forged)
	c.closeFirstEpoch(links[29], "node-1", "node-2")
	c.startRestoredNodes()
	c.requireLosses(c.hosts, 29, evidence.SequenceRange{First: 1, Last: 29})
}

func TestRecoveryKeepsSkippedLinksOfAnEpochWithRetiredKeys(t *testing.T) {
	t.Parallel()
	c, links := newClusterWithGap(t)
	c.archiveLinks(c.hosts[3], links[:28])
	c.closeFirstEpoch(links[29], "node-1", "node-2")
	c.startRestoredNodes()
	c.requireLosses(c.hosts, 29)
}
