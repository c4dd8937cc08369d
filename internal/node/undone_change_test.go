package node

import (
	"fmt"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

func TestRestoreKeepsARosterChangeThatNoMemberHas(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.changeEpoch()
	changed := c.hosts[0].service.GetNode().roster
	for _, host := range c.hosts {
		host.stop()
		(&closedCluster{cluster: c}).restoreDisk(host, 0)
	}
	c.startRestoredNodes()
	c.waitForRecovery(c.hosts...)
	var violation error
	if actual := c.hosts[0].GetRosterFile().FindEpoch(changed.Epoch).Roster; actual.GetDigest() != changed.GetDigest() {
		violation = fmt.Errorf("epoch %d has the roster %s, expected the signed %s", changed.Epoch, actual.GetDigest(), changed.GetDigest())
	}
	knownbug.ExpectFailure(t, "K319", violation)
}
