package node

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// No vote arrives, so no node has a link to commit.
func TestNodeThatMayHaveVotedAtAFirstStartIsIntactAfterARestart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	for _, host := range c.hosts {
		host.droppedKind.Store(uint32(wire.KindVote))
	}
	for _, host := range c.hosts[:3] {
		c.startNode(host)
	}
	first := c.hosts[0]
	c.waitUntil("the rejoin", func() bool { return first.driver.state.Load().isRejoined })
	for _, host := range c.hosts[:3] {
		host.stop()
	}
	if c.startNode(first); first.getVoterState() != wire.VoterIntact {
		t.Errorf("the voter state after the restart is %v, expected %v", first.getVoterState(), wire.VoterIntact)
	}
}
