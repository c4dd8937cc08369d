package node

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// startClusterWithLostGap starts runningCount of 4 members. All lack the heights 6 to 28 of the returned links of member 0.
func startClusterWithLostGap(t *testing.T, runningCount int) (*cluster, []evidence.Delivery) {
	t.Helper()
	c := newCluster(t, 4)
	links := c.buildBranch("kept")
	for _, host := range c.hosts[:runningCount] {
		c.storeSkippedChain(host, links[28:])
		c.requireNoError(c.storeOlderLinks(host, links[:5]))
		c.startNode(host)
	}
	return c, links
}

// lookUpSkippedID returns the first result of FindSkippedRecord at member 0 whose error is not retriedError.
func (c *cluster) lookUpSkippedID(id string, retriedError error) (record *evidence.Record, err error) {
	c.t.Helper()
	c.waitUntil("a result for the id "+id, func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Second)
		defer cancel()
		record, err = c.hosts[0].FindSkippedRecord(ctx, id)
		return !errors.Is(err, ErrNoQuorum) && !errors.Is(err, retriedError)
	})
	return record, err
}

func (c *cluster) requireLostGap(links []evidence.Delivery) {
	c.t.Helper()
	var gap *LostGapError
	if _, err := c.lookUpSkippedID("kept-10", ErrCatchingUp); !errors.As(err, &gap) || gap.Latest < links[27].Stamp.Latest {
		c.t.Fatalf("the error for an id in the gap is %v, expected a LostGapError that covers height 28", err)
	}
}

func TestIDInALostGapIsNotReportedAsAbsent(t *testing.T) {
	t.Parallel()
	c, links := startClusterWithLostGap(t, 4)
	c.requireLostGap(links)
}

func TestStoredIDBelowADeclaredGapIsFoundWhileAMemberIsDown(t *testing.T) {
	t.Parallel()
	c, links := startClusterWithLostGap(t, 4)
	c.requireLostGap(links)
	c.hosts[3].stop()
	if record, err := c.lookUpSkippedID("kept-3", ErrNoQuorum); record == nil || record.Sequence != 3 {
		t.Errorf("a stored id has the record %+v and the error %v, expected sequence 3", record, err)
	}
	if _, err := c.lookUpSkippedID("new", ErrNoQuorum); !errors.Is(err, ErrCatchingUp) {
		t.Errorf("the error for a new id is %v, expected ErrCatchingUp", err)
	}
}

func TestStoredIDBelowAGapIsFoundIfAMemberIsDownSinceTheStart(t *testing.T) {
	t.Parallel()
	c, _ := startClusterWithLostGap(t, 3)
	_, err := c.lookUpSkippedID("kept-3", ErrNoQuorum)
	knownbug.ExpectFailure(t, "F303", err)
}
