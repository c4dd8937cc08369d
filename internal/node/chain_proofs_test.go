package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// A faulty supplier has a quorum of the closed epoch's keys, and confirms a link that does not lead to the closing's head.
// It replies before each honest peer, of which only one has the epoch.
func TestClosedEpochServesNoLinkThatLeakedKeysConfirm(t *testing.T) {
	t.Parallel()
	for _, catchUpLimit := range []uint64{0, 1} {
		t.Run(fmt.Sprint("catch_up_limit=", catchUpLimit), func(t *testing.T) {
			t.Parallel()
			c := newClosedCluster(t)
			forged := c.retireKeys()
			c.restoreDisk(c.hosts[0], len(c.links))
			wiped := c.hosts[3]
			var forgeryCount atomic.Int64
			wiped.observeSent.Store(new(func(message []byte) {
				prefix := encodeBackfillPrefix(wiped.history.ListParts()[0])
				if wire.Kind(message[0]) != KindBackfill {
					return
				}
				decoded, _ := wire.Decode(c.Roster, 0, message[len(prefix):]) // Only a fetch matters.
				if fetch, isFetch := decoded.(*wire.Fetch); isFetch && fetch.Heights[0] == 0 && forgeryCount.Add(1) <= 3 {
					supply := &wire.Supply{Purpose: wire.PurposeCatchUp, Deliveries: forged}
					if err := wiped.backfiller.acceptSupply(1, wiped.history.ListParts()[0], supply); err != nil {
						t.Error(err)
					}
				}
			}))
			for _, host := range c.hosts {
				host.settings.CatchUpLimit, host.settings.FetchesHistory = catchUpLimit, true
				if host != c.hosts[0] && host != wiped {
					c.restoreDisk(host, 1)
				}
				c.startNode(host)
			}
			c.waitUntil("the first bulletin", func() bool {
				record, err := wiped.history.GetRecord(0, 1)
				if err == nil && (record.ID != "first" || forgeryCount.Load() == 0) {
					t.Fatalf("the node serves id %q after %d forgeries, expected first after at least 1", record.ID, forgeryCount.Load())
				}
				return err == nil
			})
		})
	}
}

// The disk has two links of an epoch whose keys are retired, as after a fetch by an earlier release. One peer has the epoch,
// which is too few for a conflict by count.
func TestStoredLinksOfRetiredKeysAreServedOnlyOnceProven(t *testing.T) {
	t.Parallel()
	for _, isForged := range []bool{false, true} {
		t.Run(fmt.Sprint("forged=", isForged), func(t *testing.T) {
			t.Parallel()
			c := newClosedCluster(t)
			forged := c.retireKeys()
			holder, reader := c.hosts[0], c.hosts[3]
			c.restoreDisk(holder, len(c.links))
			if isForged {
				c.links = forged
			}
			c.restoreDisk(reader, len(forged))
			c.startNode(reader)
			reader.stop()
			c.requireNoError(os.Remove(filepath.Join(reader.settings.DataDirectory, "unproven-chains")))
			c.startNode(reader)
			if record, err := reader.history.GetRecord(0, 1); !errors.Is(err, store.ErrDamaged) {
				t.Fatalf("without a peer, the read returns %+v and %v, expected a refusal", record, err)
			}
			c.startNode(holder)
			c.waitUntil("the verdict on the chain", func() bool {
				record, err := reader.history.GetRecord(0, 1)
				if err == nil && record.ID != "first" {
					t.Fatalf("the node serves id %q, expected first", record.ID)
				}
				return isForged && reader.service.GetNode().GetHealth().HasConflict || err == nil
			})
		})
	}
}

// retireKeys moves the settings to an epoch 2 in which two members have new keys. It returns another chain of member 0
// in epoch 1, which has the first of c.links and one batch.
func (c *closedCluster) retireKeys() (forged []evidence.Delivery) {
	first, now := testroster.Epoch{Group: c.Group, File: c.first}, evidence.Time(time.Now().Add(-time.Minute).UnixNano())
	heads := first.GetStartHeads()
	heads[0] = c.links[0].GetHead()
	forged = slices.Concat(c.links[:1], c.Deliver(heads, now, c.SignBatch(0, heads[0], now, buildContents("forged")...)))
	forged[1].Certificate = c.Confirm(now, forged[1].Ready)
	heads[0] = c.links[len(c.links)-1].GetHead()
	second := first.Adopt(first.NewSuccessor(nil, []string{"node-1", "node-2"}), heads, now)
	second.File.Addresses = c.first.Addresses
	for member, host := range c.hosts {
		host.settings.RosterFile, host.settings.Roster, host.settings.NodeKey = second.File, second.Roster, second.NodeKeys[member]
	}
	return forged
}
