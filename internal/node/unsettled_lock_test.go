package node

import (
	"fmt"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// The sender has sent the opening entry of its next incarnation and stays absent, as after a crash or by a fault.
// The test ends the wait of searches at once, in place of inheritedLifetimeCount block lifetimes.
func TestUnfilteredSearchIsServedWithoutTheSenderOfAnInheritedLock(t *testing.T) {
	t.Parallel()
	c := startUpgradedCluster(t, true)
	host := c.hosts[0]
	host.service.hasInheritanceExpired.Store(true)
	c.publishBulletins(host, "after the upgrade")
	c.waitUntil("completeness", func() bool {
		_, err := host.WaitUntilComplete(t.Context())
		return err == nil
	})
	var violation error
	if senders := host.history.ListUnsettledSenders(nil); senders != nil {
		violation = fmt.Errorf("a complete node refuses unfiltered searches for the locks of the senders %v", senders)
	}
	knownbug.ExpectFailure(t, "F2", violation)
}
