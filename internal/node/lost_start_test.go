package node

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// startEmptyNodeWithOffer starts member 3, answers its surveys with offered as member 2, and waits for its first fetch.
func (c *cluster) startEmptyNodeWithOffer(offered *evidence.Checkpoint) *host {
	c.t.Helper()
	asker := checkpoint.NewMember(c.Roster, 3, c.NodeKeys[3], [32]byte{}, nil)
	offerer := checkpoint.NewMember(c.Roster, 2, c.NodeKeys[2], [32]byte{}, offered)
	asker.StartSurvey(checkpoint.Threshold{})
	asker.HandleConnection(2)
	_, err := offerer.HandleMessage(0, 3, asker.TakeOutput().Transfers[0].Data)
	c.requireNoError(err)
	answer, empty := offerer.TakeOutput().Transfers[0].Data, c.hosts[3]

	empty.settings.CatchUpLimit = 1
	c.startNode(empty)
	c.runUntilStopped(func(ctx context.Context) (err error) {
		for err == nil && wait.ForDuration(ctx, 20*time.Millisecond) {
			empty.checkpoints.applyInput(func(member *checkpoint.Member, now time.Duration) {
				_, err = member.HandleMessage(now, 2, answer)
			})
		}
		return err
	})
	c.waitUntil("a fetch of the offered links", func() bool { return len(empty.backfiller.turn) == 0 })
	return empty
}

// Member 2 is unreachable after its true offer, and member 1 lags and offers none.
func TestEmptyNodeCatchesUpAfterAnHonestOfferFails(t *testing.T) {
	t.Parallel()
	const linkCount = 20
	c, heads, signedAt := newCluster(t, 4), make([]evidence.Head, 4), evidence.Time(time.Now().Add(-time.Minute).UnixNano())
	links, _ := c.buildLongChain(linkCount)
	c.storeLinks(c.hosts[2], links)
	heads[0].Height, heads[0].LastSequence = linkCount, linkCount-1
	empty := c.startEmptyNodeWithOffer(c.SignCheckpoint(evidence.Interval{Earliest: signedAt, Latest: signedAt}, heads))
	c.startNode(c.hosts[1])
	c.waitUntil("a message of the engine, which starts after the last survey", func() (hasSent bool) {
		for kind := range wire.MaxKind + 1 {
			hasSent = hasSent || empty.sentCounts[kind].Load() > 0
		}
		return hasSent
	})
	c.startNode(c.hosts[2])
	c.waitUntil("the offered links", func() bool { return empty.store.GetHeads()[0].Height >= linkCount })
	if height := empty.store.GetSkippedHeight(0); height != 0 {
		t.Errorf("the skipped height is %d, expected 0", height)
	}
}

// Member 2 answers every survey with a checkpoint whose heights the restored group has not reached.
func TestEmptyNodeStartsAlthoughAPeerOffersALostCheckpoint(t *testing.T) {
	t.Parallel()
	c, heads, lostAt := newCluster(t, 4), make([]evidence.Head, 4), evidence.Time(time.Now().Add(-time.Hour).UnixNano())
	heads[0].Height, heads[0].LastSequence = 1000, 1000
	lost := c.SignCheckpoint(evidence.Interval{Earliest: lostAt, Latest: lostAt}, heads)
	empty := c.startEmptyNodeWithOffer(lost)
	c.startNode(c.hosts[0])
	c.startNode(c.hosts[1])
	c.publishBulletins(empty, "resume")
}

// The restored group has reused the checkpoint's heights an hour after it.
func TestStartAtALostCheckpointHidesNoLaterBulletin(t *testing.T) {
	const lostAt = evidence.Time(1e18)
	group, heads, reusedAt := testroster.NewGroup(4), make([]evidence.Head, 4), lostAt.Add(time.Hour)
	links := group.Deliver(heads, reusedAt, group.SignOpening(0, 1, heads[0]))
	for _, id := range []string{"skipped", "first", "second"} {
		links = append(links, group.Deliver(heads, reusedAt, group.SignBatch(0, heads[0], reusedAt, buildContents(id)...))...)
	}
	opened, err := store.Open(store.Options{Directory: t.TempDir(), FS: disktest.Adapt(vfs.NewMem()), Roster: group.Roster, Self: 3})
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	point := history.StartPoint{Part: &history.Part{File: group.NewRosterFile(), Store: opened}, Latest: lostAt}
	if _, err := point.StartStore(links[2:]); err != nil {
		t.Fatal(err)
	}
	for earliest, expected := range map[evidence.Time]error{reusedAt: store.ErrNotFetched, reusedAt.Add(time.Hour): nil} {
		_, err := opened.FindSequenceRanges(t.Context(), evidence.Interval{Earliest: earliest, Latest: math.MaxInt64}, nil)
		if !errors.Is(err, expected) {
			t.Errorf("the error of a search from %s is %v, expected %v", earliest, err, expected)
		}
	}
}
