package node

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/publish"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestPeersSupplyTheRecordsOfSeveralSenders(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	expected := map[int]publish.Result{0: c.publishBulletins(c.hosts[0], "open", "halt")[1], 1: c.publishBulletins(c.hosts[1], "own")[0]}
	c.publishBulletins(c.hosts[0], "resume")
	c.requireStream(c.hosts[0], "open", "halt", "resume")
	c.requireStream(c.hosts[1], "own")
	c.waitUntil("the two delivered records", func() bool {
		records := c.hosts[3].FetchRecords(t.Context(), map[int]uint64{0: 2, 1: 1, 2: 1})
		return len(records) == 2 && records[0].Digest == expected[0].Digest && records[1].Digest == expected[1].Digest
	})
}

// The sender has restarted 20 times since its last bulletin, which the last member has skipped for good.
func TestPeersSupplyASkippedRecord(t *testing.T) {
	t.Parallel()
	c, heads, now := newCluster(t, 4), make([]evidence.Head, 4), evidence.Time(time.Now().Add(-time.Hour).UnixNano())
	links := c.Deliver(heads, now, c.SignOpening(0, 1, heads[0]))
	links = append(links, c.Deliver(heads, now, c.SignBatch(0, heads[0], now, buildContents("open", "halt")...))...)
	for range 20 {
		links = append(links, c.Deliver(heads, now, c.SignOpening(0, heads[0].Incarnation+1, heads[0]))...)
	}
	last := c.hosts[3]
	opened, err := store.Open(store.Options{
		Directory: last.settings.DataDirectory, Roster: c.Roster, Self: 3, FS: disktest.Adapt(last.disk),
	})
	c.requireNoError(err)
	_, err = opened.StartAt(links[len(links)-1:], now)
	c.requireNoError(errors.Join(err, opened.Close()))
	for _, host := range c.hosts {
		if host != last {
			c.storeLinks(host, links)
		}
		c.startNode(host)
	}
	c.waitUntil("the skipped record", func() bool { return last.FetchRecords(t.Context(), map[int]uint64{0: 2})[0].ID == "halt" })
	_, err = last.history.GetRecord(0, 2)
	requireError(t, err, store.ErrNotStored)

	for _, host := range c.hosts[:3] {
		host.stop()
	}
	if id := last.FetchRecords(t.Context(), map[int]uint64{0: 2})[0].ID; id != "halt" {
		t.Errorf("a later resume without peers gets the id %q, expected the result of the earlier search", id)
	}
}

func TestCanceledFetchReturnsItsTurn(t *testing.T) {
	t.Parallel()
	finder := &backfiller{turn: make(chan time.Duration, 1)}
	finder.turn <- minBackfillTimeout
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	part := &history.Part{File: newCluster(t, 4).NewRosterFile()}
	for range 100 {
		_, err := finder.fetchChains(ctx, part, &wire.Fetch{Heights: make([]uint64, 4)})
		if requireError(t, err, context.Canceled); len(finder.turn) == 0 {
			t.Fatal("the canceled fetch has kept the turn, so no later fetch can start")
		}
	}
}

func TestSkippedSearchIgnoresTheCertifiedLinkOfAnotherHistory(t *testing.T) {
	t.Parallel()
	c, heads, now := newCluster(t, 4), make([]evidence.Head, 4), evidence.Time(time.Now().UnixNano())
	c.Deliver(heads, now, c.SignOpening(0, 1, heads[0]))
	lostBatch, batch := c.SignBatch(0, heads[0], now, buildContents("lost")...), c.SignBatch(0, heads[0], now, buildContents("kept")...)
	lost := c.Deliver(slices.Clone(heads), now, lostBatch)[0]
	kept := c.Deliver(heads, now, batch)[0]
	search := &skippedSearch{sequence: 1, next: heads[0].Position, distance: 1}
	if record := search.addLinks(c.Roster, map[evidence.Digest]evidence.Delivery{lost.Ready.Digest: lost}); record != nil {
		t.Errorf("the search accepts id %q, whose link is not on the stored chain", record.ID)
	}
	if search.addLinks(c.Roster, map[evidence.Digest]evidence.Delivery{kept.Ready.Digest: kept}) == nil {
		t.Error("the search ignores the link of the stored chain")
	}
}
