package node

import (
	"fmt"
	"testing"
)

// The only backup has damaged links, among them its head, and the same member's archive files have all of them.
func TestRestoredGroupTakesDamagedLinksFromAnArchive(t *testing.T) {
	t.Parallel()
	for _, isClosed := range []bool{false, true} {
		t.Run(fmt.Sprint("closed ", isClosed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			links := c.buildBranch("bulletin")
			c.archiveLinks(c.hosts[3], links)
			c.storeDamagedLinks(c.hosts[3], links, "bulletin-10", "bulletin-29")
			if isClosed {
				c.closeFirstEpoch(links[29])
			}
			c.startRestoredNodes()
			c.requireLosses(c.hosts, 29)
		})
	}
}
