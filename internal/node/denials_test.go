package node

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// In a closed epoch, member 0 publishes "damaged" and two more, and member 1 then "later".
func TestNodeOnANewDiskFetchesOtherSendersAfterALinkOfWhichEveryCopyIsDamaged(t *testing.T) {
	t.Parallel()
	for name, catchUpLimit := range map[string]uint64{"from the start, with a silent peer": math.MaxUint32, "below the closing": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, now := newCluster(t, 4), evidence.Time(time.Now().Add(-time.Hour).UnixNano())
			first := testroster.Epoch{Group: c.Group, File: c.NewRosterFile()}
			heads := first.GetStartHeads()
			links := c.Deliver(heads, now, c.SignOpening(0, 1, heads[0]))
			links = append(links, c.Deliver(heads, now, c.SignOpening(1, 1, heads[1]))...)
			for index, id := range []string{"damaged", "second", "third", "later"} {
				now = now.Add(time.Minute)
				links = append(links, c.Deliver(heads, now, c.SignBatch(index/3, heads[index/3], now, buildContents(id)...))...)
			}
			for index := range links {
				links[index].Certificate = c.Confirm(now, links[index].Ready)
			}
			adopted := first.Adopt(first.NewSuccessor(nil, nil), heads, now).File
			adopted.Addresses = c.hosts[0].settings.PeerAddresses
			empty := c.hosts[3]
			if catchUpLimit > 1 {
				c.hosts[2].droppedKind.Store(uint32(KindBackfill))
			}
			empty.settings.FetchesHistory, empty.settings.CatchUpLimit = true, catchUpLimit
			for _, host := range c.hosts {
				if host.settings.RosterFile, host.settings.Roster = adopted, adopted.Roster; host != empty {
					c.storeDamagedLinks(host, links, "damaged")
				}
				c.startNode(host)
			}
			c.waitUntil("the bulletin of member 1", func() bool {
				_, err := empty.history.GetRecord(1, 1)
				return err == nil
			})
			part := empty.history.ListParts()[0]
			if isSkipped := part.Store.GetSkippedHeight(0) > 0; isSkipped != (catchUpLimit == 1) {
				t.Fatalf("isSkipped is %t with catch_up_limit = %d", isSkipped, catchUpLimit)
			}
			_, err := empty.history.Query(t.Context(), store.Query{Limit: 10})
			if !errors.Is(err, store.ErrNotFetched) && empty.GetHealth().CaughtUp {
				t.Errorf("the node is caught up, and a search has the error %v, expected a refusal", err)
			}
		})
	}
}
