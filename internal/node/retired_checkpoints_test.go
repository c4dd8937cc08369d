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

// signEmptyCheckpoint returns one of about age ago.
func (c *cluster) signEmptyCheckpoint(age time.Duration) *evidence.Checkpoint {
	instant := evidence.Time(time.Now().Add(-age).UnixNano())
	interval := evidence.Interval{Earliest: instant, Latest: instant}
	return c.SignStatement(evidence.NewCheckpointStatement(interval, make([]evidence.Head, len(c.hosts))))
}

// The forged checkpoint lies within the bounds of the closing, and nearer to the limit than any genuine one.
func TestNodeTakesOnlyPinnedCheckpointsOfRetiredKeys(t *testing.T) {
	t.Parallel()
	c, wiped := wipeLogOfClosedEpoch(t, "node-1", "node-2")
	c.waitUntilReady(wiped)
	forged := c.signEmptyCheckpoint(time.Hour)
	search := checkpoint.Search{Limit: forged.Latest}
	c.waitUntil("a pinned checkpoint", func() bool {
		if found, _ := wiped.FindCheckpoint(t.Context(), search); found != nil {
			forged.PinProof = found.PinProof
		}
		return forged.PinProof != nil && wiped.network.IsReachable(0)
	})
	finder, result := newCheckpointFinder(wiped.Node), make(chan searchResult)
	go func() { result <- finder.askPeers(t.Context(), wiped.searchCheckpointLogs(search)) }()
	c.waitUntil("the search", func() bool { return finder.peers[0].question.Load() != nil })
	c.requireNoError(finder.handleResult(0, wiped.history.ListParts()[0], search.AppendResult(nil, forged)))
	if found := (<-result).found; found.Earliest == forged.Earliest || found.PinProof == nil {
		t.Errorf("the node has the checkpoint at %s with the proof %v, expected the pinned one", found.Earliest, found.PinProof)
	}
}
