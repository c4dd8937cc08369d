package node

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/history"
)

func TestIDOfALostBulletinThatIsSuppliedAgainHasOneRecord(t *testing.T) {
	t.Parallel()
	c := newClosedCluster(t)
	for _, host := range c.hosts {
		c.restoreDisk(host, len(c.links)-1)
		c.markRestored(host, host.disk)
		c.startNode(host)
	}
	c.waitForRecovery(c.hosts...)
	sender := c.hosts[0]
	c.requireLastRecord(sender, 2)
	repeated := c.publishBulletins(sender, "third")[0]
	_, err := sender.history.ListParts()[0].DeliverLinks(c.links[len(c.links)-1:])
	c.requireNoError(err)
	if original, err := sender.history.GetRecord(0, 3); !history.IsLoss(err) {
		t.Errorf("id %q has the sequences %d and %d, with the error %v", repeated.ID, original.Sequence, repeated.Sequence, err)
	}
}
