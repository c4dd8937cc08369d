package node

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// startNewDiskBelowLostLink returns member 3, on a new disk. All its peers have a damaged last link in the closed three-phase epoch.
// With isConfirmed, the link below that has its confirmation, and otherwise only its ready certificate.
func startNewDiskBelowLostLink(t *testing.T, isConfirmed bool) (_ *closedCluster, empty *host) {
	t.Helper()
	c, now := &closedCluster{cluster: newThreePhaseCluster(t)}, evidence.Time(time.Now().Add(-time.Minute).UnixNano())
	first := testroster.Epoch{Group: c.Group, File: c.hosts[0].settings.RosterFile}
	heads := first.GetStartHeads()
	c.links = c.Deliver(heads, now, c.SignOpening(0, 1, heads[0]))
	for _, id := range []string{"first", "second", "damaged"} {
		c.links = append(c.links, c.Deliver(heads, now, c.SignBatch(0, heads[0], now, buildContents(id)...))...)
	}
	for index := range c.links {
		if isConfirmed || index != 2 {
			c.links[index].Certificate = c.Confirm(now, c.links[index].Ready)
		}
	}
	adopted := first.Recover(evidence.Recovery{}, heads, now).File
	adopted.Addresses = first.File.Addresses
	for _, host := range c.hosts {
		host.settings.RosterFile, host.settings.Roster = adopted, adopted.Roster
	}
	c.startPeersWithDamagedLink()
	empty = c.hosts[3]
	empty.settings.FetchesHistory, empty.settings.CatchUpLimit = true, math.MaxUint32
	c.startNode(empty)
	return c, empty
}

func TestNodeOnANewDiskCatchesUpWithAnUnconfirmedLinkBelowALostOne(t *testing.T) {
	t.Parallel()
	for _, isConfirmed := range []bool{true, false} {
		t.Run(fmt.Sprint("isConfirmed ", isConfirmed), func(t *testing.T) {
			t.Parallel()
			c, empty := startNewDiskBelowLostLink(t, isConfirmed)
			hasCaughtUp := func() bool { return empty.GetHealth().CaughtUp }
			if isConfirmed {
				c.waitUntil("that the node catches up", hasCaughtUp)
				c.requireRecords(empty, map[uint64]string{1: "first", 2: "second"})
				return
			}
			c.waitUntil("the last confirmed link", func() bool { return empty.history.ListParts()[0].Store.GetHead(0).LastSequence >= 1 })
			knownbug.ExpectFailure(t, "K311", c.checkProgress("that the node catches up", hasCaughtUp))
		})
	}
}
