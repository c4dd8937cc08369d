package node

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
)

func TestCheckpointBeyondTheClosingIsNeitherServedNorStored(t *testing.T) {
	t.Parallel()
	c := newClosedCluster(t)
	for _, host := range c.hosts {
		c.restoreDisk(host, len(c.links))
		c.startNode(host)
	}
	honest, heads := c.hosts[0], make([]evidence.Head, 4)
	c.waitUntilReady(honest)
	expiry, part := honest.settings.RosterFile.PreviousClosing.Certificate.Expiry, honest.history.ListParts()[0]
	signAt := func(instant evidence.Time) *evidence.Checkpoint {
		return c.SignCheckpoint(evidence.Interval{Earliest: instant, Latest: instant}, heads)
	}
	genuine, forged := signAt(expiry.Add(-time.Hour)), signAt(expiry+1)
	log, search := honest.getCheckpointLog(c.Roster), checkpoint.Search{Limit: forged.Latest}
	c.requireNoError(log.Append(genuine))

	// The peers' real answers go to the node's own finder, so this one gets only the forged answer.
	finder := newCheckpointFinder(honest.Node)
	result := make(chan searchResult)
	go func() { result <- finder.askPeers(t.Context(), honest.searchCheckpointLogs(search)) }()
	c.waitUntil("the search", func() bool { return finder.peers[3].question.Load() != nil })
	c.requireNoError(finder.handleResult(3, part, search.AppendResult(nil, forged)))
	if found := (<-result).found; found.Earliest != genuine.Earliest || log.Find(search).Earliest != genuine.Earliest {
		t.Errorf("the node has taken a peer's checkpoint at %s, expected its own at %s", found.Earliest, genuine.Earliest)
	}

	c.requireNoError(log.Append(forged))
	if found := honest.searchCheckpointLogs(search).found; found.Earliest != genuine.Earliest {
		t.Errorf("the log returns the checkpoint at %s, expected that at %s", found.Earliest, genuine.Earliest)
	}
}
