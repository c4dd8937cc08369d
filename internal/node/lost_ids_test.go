package node

import (
	"fmt"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

func TestIDOfALostBulletinThatIsSuppliedAgainHasOneRecord(t *testing.T) {
	t.Parallel()
	c := newClosedCluster(t)
	for _, host := range c.hosts {
		c.restoreDisk(host, len(c.links)-1)
		c.startNode(host)
	}
	sender := c.hosts[0]
	c.requireLastRecord(sender, 2)
	repeated := c.publishBulletins(sender, "third")[0]
	_, err := sender.history.ListParts()[0].DeliverLinks(c.links[len(c.links)-1:])
	c.requireNoError(err)
	original, err := sender.history.GetRecord(0, 3)
	c.requireNoError(err)
	var violation error
	if original.ID == repeated.ID && original.Sequence != repeated.Sequence {
		violation = fmt.Errorf("id %q has the sequences %d and %d", original.ID, original.Sequence, repeated.Sequence)
	}
	knownbug.ExpectFailure(t, "F120", violation)
}
