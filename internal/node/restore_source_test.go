package node

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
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

// startAroundGap starts the empty members 0 and 1 with restore_from, member 2 with the earlier side, and member 3 with the later one.
func (c *cluster) startAroundGap(earlier, later []evidence.Delivery, catchUpLimit uint64) {
	c.t.Helper()
	c.storeLinks(c.hosts[2], earlier)
	c.storeSkippedChain(c.hosts[3], later)
	for _, host := range c.hosts {
		host.settings.CatchUpLimit, host.settings.FetchesHistory, host.settings.RestoreFrom = catchUpLimit, true, c.Members[3].Name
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
func TestRestartBetweenTwoEpochsKeepsTheStartOfRestoreFrom(t *testing.T) {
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
		host.settings.RosterFile, host.settings.Roster, host.settings.RestoreFrom = adopted, adopted.Roster, c.Members[3].Name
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

func TestEmptyNodeWaitsIfRestoreFromNamesNoCurrentMember(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	waiting := c.hosts[0]
	waiting.settings.RestoreFrom = "removed"
	for _, host := range c.hosts {
		c.startNode(host)
	}
	for _, host := range c.hosts[1:] {
		c.waitUntilReady(host)
		c.publishBulletins(host, "first")
		c.publishBulletins(host, "second")
	}
	if !waiting.store.IsEmpty() {
		t.Error("the store has started without the member of restore_from")
	}
	waiting.stop()
	waiting.settings.RestoreFrom = ""
	c.startNode(waiting)
	c.waitUntilReady(waiting)
}

// Member 0 names member 1, which is empty too and waits for member 3.
func TestEmptyNodeWaitsForTheStartOfAnEmptySource(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	links, _ := c.buildLongChain(30)
	c.storeLinks(c.hosts[2], links[:3])
	c.storeSkippedChain(c.hosts[3], links[10:])
	for index, source := range []int{1, 3} {
		c.hosts[index].settings.FetchesHistory, c.hosts[index].settings.RestoreFrom = true, c.Members[source].Name
	}
	for _, host := range c.hosts[:3] {
		c.startNode(host)
	}
	var answer []byte
	c.waitUntil("a reply of the empty source", func() bool {
		answer = c.hosts[0].queries.fetchAnswer(t.Context(), 1, kindStartQuery, codec.AppendUint64(nil, 1))
		return answer != nil
	})
	if len(answer) > 0 {
		t.Fatalf("answer is %x, expected an empty one before the start of the store", answer)
	}
	c.startNode(c.hosts[3])
	c.waitForRecords(c.hosts[0], 29, 10, 1, 2)
}

// No store gets a link unless members 0 and 1 start, since the quorum needs one of them.
func TestEmptySourceAnswersIfItsOwnSourceHasSkippedNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	for index, source := range []int{2, 2, 3} {
		c.hosts[index].settings.RestoreFrom = c.Members[source].Name
	}
	for _, host := range c.hosts {
		c.startNode(host)
	}
	c.waitUntilReady(c.hosts[0])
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
	emptied.settings.RestoreFrom, emptied.settings.FetchesHistory = c.Members[2].Name, true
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
		host.settings.FetchesHistory, host.settings.RestoreFrom = true, c.Members[3].Name
		c.markRestored(host, host.disk)
		c.startNode(host)
	}
	for _, host := range c.hosts[:2] {
		c.waitForRecords(host, 5, 1)
	}
}
