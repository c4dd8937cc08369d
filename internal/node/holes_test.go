package node

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// waitForRecords waits until h has the bulletins of member 0 with sequences, and a stream of all senders gives the first of those.
func (c *cluster) waitForRecords(h *host, sequences ...uint64) {
	c.t.Helper()
	for _, sequence := range sequences {
		c.waitUntil("a record of one side of the gap", func() bool {
			_, err := h.history.GetRecord(0, sequence)
			return err == nil
		})
	}
	options := store.StreamOptions{Filter: store.Filter{SkipsUnfetched: true}, After: map[int]uint64{0: sequences[0] - 1}}
	stream, err := h.history.NewStream(options)
	c.requireNoError(err)
	c.waitUntil("a streamed record", func() (hasRecord bool) {
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
		defer cancel()
		if stream.ListPassedGaps(); stream.WaitForRecords(ctx) == nil {
			_, _ = stream.VisitRecords(func(store.StoredRecord) { hasRecord = true }) // It fails until the catch-up ends.
		}
		return hasRecord
	})
}

// startAroundGap starts the empty members 0 and 1, member 2 with the earlier side, and member 3 with the later one.
func (c *cluster) startAroundGap(earlier, later []evidence.Delivery, catchUpLimit uint64) {
	c.t.Helper()
	c.storeLinks(c.hosts[2], earlier)
	c.storeSkippedChain(c.hosts[3], later)
	for _, host := range c.hosts {
		host.settings.CatchUpLimit, host.settings.FetchesHistory = catchUpLimit, true
		c.markRestored(host, host.disk)
		c.startNode(host)
	}
}

// No peer offers a checkpoint, and the history is below catch_up_limit.
func TestEmptyNodeGetsBothSidesOfAGap(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	links, _ := c.buildLongChain(30)
	c.startAroundGap(links[:3], links[10:], math.MaxUint32)
	for _, host := range c.hosts[:2] {
		c.waitForRecords(host, 29, 10, 1, 2)
	}
}

// A start at the closing would skip sequence 4.
func TestEmptyNodeGetsBothSidesOfAGapInAClosedEpoch(t *testing.T) {
	t.Parallel()
	c := newClosedCluster(t, "fourth", "fifth", "sixth", "seventh")
	c.startAroundGap(c.links[:2], c.links[4:], 1)
	for _, host := range c.hosts[:2] {
		c.waitForRecords(host, 7, 4, 1)
	}
}

// The first three members have restarted after the fetch of epoch 1, and the gap is in the closed epoch 2.
func TestNodeWithAnEarlierEpochGetsTheLinksAboveAGap(t *testing.T) {
	t.Parallel()
	c, now := newClosedCluster(t), evidence.Time(time.Now().Add(-time.Minute/2).UnixNano())
	second := testroster.Epoch{Group: c.Group, File: c.first}.NewSuccessor(nil, nil)
	second.File = c.hosts[0].settings.RosterFile
	heads := second.GetStartHeads()
	links := second.Deliver(heads, now, second.SignOpening(0, 2, heads[0]))
	for _, id := range []string{"fourth", "fifth", "sixth"} {
		links = append(links, second.Deliver(heads, now, second.SignBatch(0, heads[0], now, buildContents(id)...))...)
	}
	adopted := second.Adopt(second.NewSuccessor(nil, nil), heads, now).File
	adopted.Addresses = second.File.Addresses
	for _, host := range c.hosts {
		c.restoreDisk(host, len(c.links))
		host.settings.RosterFile, host.settings.Roster = adopted, adopted.Roster
	}
	source := c.hosts[3]
	options := store.Options{Directory: source.settings.DataDirectory, FS: disktest.Adapt(source.disk)}
	opened, err := store.Open(history.GetStoreOptions(options, c.Members[3].Name, second.File))
	c.requireNoError(err)
	_, err = opened.StartAt(links[2:], now)
	c.requireNoError(errors.Join(err, opened.Close()))
	for _, host := range c.hosts {
		c.startNode(host)
	}
	c.waitForRecords(c.hosts[0], 6, 5)
}

// The only member with the later side starts last.
func TestEmptyNodeWaitsForAnAbsentMemberAtAGap(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	links, _ := c.buildLongChain(30)
	c.storeLinks(c.hosts[2], links[:3])
	c.storeSkippedChain(c.hosts[3], links[10:])
	for _, host := range c.hosts[:3] {
		host.settings.FetchesHistory = true
		c.markRestored(host, host.disk)
		c.startNode(host)
	}
	c.waitUntil("the status that names member 3", func() bool { return slices.Equal(c.hosts[0].GetStatus().AwaitedPeers, []int{3}) })
	c.startNode(c.hosts[3])
	c.waitForRecords(c.hosts[0], 29, 10, 1, 2)
}

// The source has started at the closing, so no link follows the ones that it has skipped.
func TestEmptyNodeStartsAtTheHeadThatItsSourceHasSkipped(t *testing.T) {
	t.Parallel()
	c := newClosedCluster(t)
	source, emptied := c.hosts[2], c.hosts[3]
	for _, host := range c.hosts[:2] {
		c.restoreDisk(host, len(c.links))
		c.startNode(host)
	}
	source.settings.CatchUpLimit, source.settings.FetchesHistory = 1, false
	c.startNode(source)
	c.waitUntil("the start of the source at the closing", func() bool {
		return source.history.ListParts()[0].Store.GetSkippedHeight(0) == uint64(len(c.links))
	})
	emptied.settings.FetchesHistory = true
	c.startNode(emptied)
	c.waitForRecords(emptied, 3, 1)
}

// The backup of member 3 is from before its fetch of the closed epoch, and no other backup has that epoch's last link.
func TestEmptyNodeGetsTheHeadOfAGapThatEndsAtTheClosing(t *testing.T) {
	t.Parallel()
	c := newClosedCluster(t, "fourth", "fifth")
	c.startStoreAt(c.hosts[3], (*store.Store).StartAbove, c.links[len(c.links)-1:])
	c.storeLinks(c.hosts[2], c.links[:2])
	for _, host := range c.hosts {
		host.settings.FetchesHistory = true
		c.markRestored(host, host.disk)
		c.startNode(host)
	}
	for _, host := range c.hosts[:2] {
		c.waitForRecords(host, 5, 1)
	}
}

// requireLosses waits until each of hosts has recovered, and serves exactly those of member 0's sequences up to last that are not lost.
func (c *cluster) requireLosses(hosts []*host, last uint64, lost ...evidence.SequenceRange) {
	c.t.Helper()
	c.waitForRecovery(hosts...)
	for _, host := range hosts {
		var expected []uint64
		for sequence := uint64(1); sequence <= last; sequence++ {
			isLost := slices.ContainsFunc(lost, func(each evidence.SequenceRange) bool { return each.Contains(sequence) })
			c.waitUntil(fmt.Sprintf("sequence %d at member %d, lost: %t", sequence, host.settings.Self, isLost), func() bool {
				_, err := host.history.GetRecord(0, sequence)
				return history.IsLoss(err) == isLost && (err == nil) != isLost
			})
			if !isLost {
				expected = append(expected, sequence)
			}
		}
		c.waitUntil("the whole history", func() bool { return !host.GetStatus().Storage.LacksHistory })
		page, err := host.history.Query(c.t.Context(), store.Query{Limit: int(last)})
		c.requireNoError(err)
		hasSequence := func(record store.StoredRecord, sequence uint64) bool { return record.Sequence == sequence }
		if !slices.EqualFunc(page.Records, expected, hasSequence) {
			c.t.Errorf("member %d finds %d records, expected the sequences %v", host.settings.Self, len(page.Records), expected)
		}
	}
}

func (c *cluster) startRestoredNodes() {
	c.t.Helper()
	for _, host := range c.hosts {
		host.settings.FetchesHistory = true
		c.markRestored(host, host.disk)
		c.startNode(host)
	}
}

// The backups have the heights 1 to 3, 11 to 15 and 21 to 30. The link at height 1 has no bulletin.
func TestGroupContinuesFromTheUnionOfBackupsWithTwoGaps(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	links, _ := c.buildLongChain(30)
	c.storeLinks(c.hosts[1], links[:3])
	c.storeSkippedChain(c.hosts[2], links[10:15])
	c.storeSkippedChain(c.hosts[3], links[20:])
	c.startRestoredNodes()
	lost := []evidence.SequenceRange{{First: 3, Last: 9}, {First: 15, Last: 19}}
	c.requireLosses(c.hosts, 29, lost...)
	c.publishBulletins(c.hosts[0], "resume")

	// A member that returns with a backup from below the gaps, or with none, passes them too.
	for _, linkCount := range []int{2, 0} {
		late := c.hosts[1]
		late.stop()
		late.disk = vfs.NewMem()
		c.storeLinks(late, links[:linkCount])
		c.markRestored(late, late.disk)
		c.startNode(late)
		c.waitForRecords(late, 29, 10, 20, 1)
		c.waitForRecovery(late)
	}
}
