package node

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testlock"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func requireError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error is %v, expected %v", actual, expected)
	}
}

func TestPublishRefusesWithoutQuorum(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.startNode(c.hosts[0])
	_, err := c.hosts[0].Publish(t.Context(), buildContents("halt"))
	requireError(t, err, nodeerror.ErrNoQuorum)
	if health := c.hosts[0].GetHealth(); health != (Health{HasStorage: true}) {
		t.Errorf("health is %+v, expected only HasStorage", health)
	}
}

func TestEachIDIsDeliveredOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	sender := c.hosts[1]
	var (
		clients       sync.WaitGroup
		originalCount atomic.Int64
	)
	for range 16 {
		clients.Go(func() {
			for _, result := range c.publishBulletins(sender, "halt", "resume", "halt") {
				if !result.IsDuplicate {
					originalCount.Add(1)
				}
			}
		})
	}
	if clients.Wait(); originalCount.Load() > 2 {
		t.Errorf("%d results are no duplicates, expected at most 2", originalCount.Load())
	}
	for _, contents := range [][]evidence.Content{
		{{ID: "close"}, {ID: "halt", Topic: "changed"}},
		{{ID: "close"}, {ID: "close", Topic: "changed"}},
	} {
		_, err := sender.Publish(t.Context(), contents)
		requireError(t, err, nodeerror.ErrIDConflict)
	}
	c.publishBulletins(sender, "close")
	c.requireStream(sender, "halt", "resume", "close")
}

func TestIDStaysReservedAfterItsCallerLeaves(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	sender := c.hosts[1]
	for _, host := range c.hosts {
		host.droppedKind.Store(uint32(wire.KindVote))
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for range 3 {
		_, err := sender.Publish(ended, buildContents("halt"))
		requireError(t, err, nodeerror.ErrOutcomeUnknown)
	}
	for _, host := range c.hosts {
		host.droppedKind.Store(0)
	}
	if !c.publishBulletins(sender, "halt")[0].IsDuplicate {
		t.Error("the retry is no duplicate, expected the record of the first call")
	}
	c.requireStream(sender, "halt")
}

// The voters deliver an opening entry that the sender does not know, as after a restore of its disk.
func TestDroppedBulletinsAreDeliveredOnceAndInOrder(t *testing.T) {
	t.Parallel()
	const unknownIncarnation = 100
	c := startCluster(t, 4)
	sender := c.hosts[1]
	c.publishBulletins(sender, "first")
	c.requireStream(sender, "first")
	opening := c.SignOpening(sender.self, unknownIncarnation, sender.store.GetHeads()[sender.self])
	// The opening entry of another process would end the requests with ids.
	sender.driver.inspectEngine(func(engine *broadcast.Engine) { binary.BigEndian.PutUint64(opening.Nonce[:], engine.GetProcessID()) })
	c.SignEntry(opening, c.NodeKeys[sender.self])
	// The bulletins exceed the congestion window, so some are still queued when the others return.
	ids := []string{"first"}
	for index := range 1000 {
		ids = append(ids, fmt.Sprintf("%0128d", index))
	}
	sender.droppedKind.Store(uint32(wire.KindSubmit))
	sender.ignoresBroadcast.Store(true)
	waitForAnswer := c.startAdmittedPublish(sender, ids[1:])
	c.waitUntil("a signed batch", func() bool { return sender.publisher.GetStats().BatchCount > 0 })
	supply := &wire.Supply{Purpose: wire.PurposePush, Deliveries: c.Deliver(sender.store.GetHeads(), c.getTimeAfter(0), opening)}
	for _, voter := range c.hosts[2:] {
		voter.driver.applyInput(func(engine *broadcast.Engine, now broadcast.Now) { engine.Step(now, sender.self, supply) })
		c.waitUntil("the delivery of the opening entry", func() bool {
			return voter.store.GetHeads()[sender.self].Incarnation == unknownIncarnation
		})
	}
	sender.droppedKind.Store(0)
	sender.ignoresBroadcast.Store(false)
	answer := waitForAnswer()
	c.requireNoError(answer.err)
	results := answer.results
	if last := results[len(results)-1]; last.IsDuplicate || last.Sequence != uint64(len(ids)) {
		t.Errorf("last result is %+v, expected a new bulletin with sequence %d", last, len(ids))
	}
	if incarnation := sender.GetStatus().Senders[sender.self].Incarnation; incarnation <= unknownIncarnation {
		t.Errorf("incarnation is %d, expected more than %d", incarnation, unknownIncarnation)
	}
	c.requireStream(sender, ids...)
}

func TestNodeRecoversFromFailedWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	sender := c.hosts[1]
	c.publishBulletins(sender, "halt")
	sender.isDiskBroken.Store(true)
	// Only a refusal promises that the bulletin is not delivered.
	_, err := sender.Publish(t.Context(), buildContents("resume"))
	if !errors.Is(err, nodeerror.ErrStorageUnavailable) {
		requireError(t, err, nodeerror.ErrOutcomeUnknown)
	}
	_, err = sender.Publish(t.Context(), buildContents("refused"))
	requireError(t, err, nodeerror.ErrStorageUnavailable)
	if health := sender.GetHealth(); health.HasStorage || health.CanPublish {
		t.Errorf("health is %+v, expected neither HasStorage nor CanPublish", health)
	}
	c.publishBulletins(c.hosts[2], "other")

	sender.isDiskBroken.Store(false)
	c.publishBulletins(sender, "halt", "resume", "close")
	c.requireStream(sender, "halt", "resume", "close")
	c.requireStream(c.hosts[2], "other")
}

func TestWipedNodeKnowsItsEarlierIDs(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	sender := c.hosts[1]
	c.publishBulletins(sender, "halt")
	sender.stop()
	_, err := sender.Publish(t.Context(), []evidence.Content{{Topic: "after the stop"}})
	requireError(t, err, nodeerror.ErrStorageUnavailable)

	sender.disk = vfs.NewMem()
	c.startNode(sender)
	if results := c.publishBulletins(sender, "halt", "resume"); !results[0].IsDuplicate {
		t.Errorf("result is %+v, expected a duplicate", results[0])
	}
	c.requireStream(sender, "halt", "resume")
}

// tryDamageArchive flips a bit of the first occurrence of text in h's archive, and reports whether there is one.
func (c *cluster) tryDamageArchive(h *host, text string) bool {
	names, err := h.disk.List(h.settings.DataDirectory)
	c.requireNoError(err)
	index := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "archive-") })
	if index < 0 {
		return false
	}
	path := h.disk.PathJoin(h.settings.DataDirectory, names[index])
	archive, err := h.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	c.requireNoError(err)
	defer archive.Close()
	data, err := io.ReadAll(archive)
	c.requireNoError(err)
	offset := strings.Index(string(data), text)
	if offset >= 0 {
		_, err = archive.WriteAt([]byte{data[offset] ^ 1}, int64(offset))
		c.requireNoError(err)
	}
	return offset >= 0
}

func TestPublishWaitsForTheRepairOfItsIDLookup(t *testing.T) {
	t.Parallel()
	const id = "halt all trading"
	c := startCluster(t, 4)
	sender := c.hosts[1]
	c.publishBulletins(sender, id)
	sender.droppedKind.Store(uint32(KindBackfill)) // The scrub may find the damage first.
	c.waitUntil("that the archive holds the bulletin", func() bool {
		// The store writes its archive only after enough deliveries. A failed publish is repeated.
		_, _ = c.hosts[2].Publish(t.Context(), []evidence.Content{{Body: make([]byte, evidence.MaxBodySize)}})
		return c.tryDamageArchive(sender, id)
	})
	_, err := sender.Publish(t.Context(), buildContents(id))
	requireError(t, err, nodeerror.ErrStorageUnavailable)

	// With a stopped counter the wait has no timeout, so the repair may take any time.
	withoutTimeout := *sender.Node
	withoutTimeout.counter = stoppedCounter{}
	sender.droppedKind.Store(0)
	c.requireNoError(publishingMember{&withoutTimeout}.FindOwnIDs(t.Context(), []string{id}, func(*evidence.Record) error { return nil }))
	results, err := sender.Publish(t.Context(), buildContents(id))
	if err != nil || !results[0].IsDuplicate {
		t.Fatalf("results are %+v with error %v, expected a duplicate", results, err)
	}
	c.requireStream(sender, id)
}

func TestLargeGroupDeliversThroughForwarders(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 24)
	c.publishBulletins(c.hosts[0], "halt")
	c.requireStream(c.hosts[0], "halt")
	if c.countSent(dissemination.KindEnvelope) == 0 {
		t.Fatal("no member has forwarded a block")
	}

	for _, host := range c.hosts {
		host.dropsForwarded.Store(true)
	}
	for _, sender := range c.hosts[1:4] {
		id := fmt.Sprintf("halt %d", sender.self)
		c.publishBulletins(sender, id)
		c.requireStream(sender, id)
	}
}

func TestLargeGroupCollectsVotesDespiteSilentThird(t *testing.T) {
	t.Cleanup(testlock.AcquireProcessors()) // The nodes need more than one processor to keep their time.
	c := startCluster(t, 101)
	sender := c.hosts[0]
	c.publishBulletins(sender, "halt")
	c.requireStream(sender, "halt")
	if c.countSent(dissemination.KindReceipt) == 0 {
		t.Fatal("no member has confirmed an envelope")
	}

	for _, silent := range c.hosts[len(c.hosts)-c.GetFaultBound():] {
		silent.isSilent.Store(true)
	}
	c.publishBulletins(sender, "resume")
	c.requireStream(sender, "halt", "resume")
}

func TestRelayWithTwoProcessesIsReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	original := c.hosts[c.hosts[0].driver.state.Load().relay]
	observer := c.hosts[(original.self+1)%len(c.hosts)]
	isExposed := func() (isExposed bool) {
		observer.driver.inspectEngine(func(engine *broadcast.Engine) { isExposed = engine.IsExposed(original.self) })
		return isExposed
	}
	twin := &host{disk: vfs.NewMem(), settings: new(*original.settings)}
	twin.settings.DataDirectory, twin.settings.PeerListen = t.TempDir(), "127.0.0.1:0"
	// An opening entry of the twin could prove an equivocation, which would expose the member too.
	twin.droppedKind.Store(uint32(wire.KindQuery))
	c.startNode(twin)
	c.waitUntil("another member is the relay", func() bool {
		return isExposed() && observer.driver.state.Load().relay != original.self
	})
	twin.stop()
	c.waitUntil("the member is no longer exposed", func() bool { return !isExposed() })
	c.publishBulletins(original, "halt")
	c.requireStream(original, "halt")
}
