package node

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// newSecondProcess returns a host with original's key and an empty disk. It is not started.
func newSecondProcess(t *testing.T, original *host) *host {
	t.Helper()
	second := &host{disk: vfs.NewMem(), settings: new(*original.settings)}
	second.settings.DataDirectory, second.settings.PeerListen = t.TempDir(), "127.0.0.1:0"
	return second
}

func TestSecondProcessIsFencedUntilTheFirstEnds(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	first := c.hosts[3]
	second := newSecondProcess(t, first)
	second.droppedKind.Store(uint32(wire.KindQuery))
	c.startNode(second)
	c.waitUntil("that the peers report both processes", second.network.HasDuplicateKey)
	second.droppedKind.Store(0)
	c.waitUntil("that the second process has rejoined", func() bool { return second.GetHealth().Live })

	var ids []string
	for index := range 20 {
		ids = append(ids, fmt.Sprintf("halt %d", index))
		_, err := second.Publish(t.Context(), buildContents(ids[index]))
		requireError(t, err, nodeerror.ErrFenced)
		c.publishBulletins(first, ids[index])
	}
	if incarnation := first.GetStatus().Senders[first.self].Incarnation; second.GetHealth().CanPublish {
		t.Fatalf("the second process can publish in incarnation %d, expected it to be fenced", incarnation)
	}
	first.stop()
	c.hosts[first.self] = second
	ids = append(ids, "resume")
	c.publishBulletins(second, ids...)
	c.requireStream(second, ids...)
}

// The second process ignores its fence, as one does that rejoins before the peers report it.
func TestSupersededProcessDeliversNoIDTwice(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	first := c.hosts[3]
	second := newSecondProcess(t, first)
	// The peers discard the member's tickets. If the first process kept its own, a draw could make it a relay for itself alone,
	// and it would always open again before the second. The draw depends on the hour.
	first.driver.applyInput(func(engine *broadcast.Engine, now broadcast.Now) { engine.SetDuplicateKey(now, first.self, true) })
	c.startNode(second)
	var ids []string
	publishAtBoth := func() {
		ids = append(ids, fmt.Sprintf("halt %d", len(ids)))
		var clients sync.WaitGroup
		for _, process := range []*host{first, second} {
			clients.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				_, _ = process.Publish(ctx, buildContents(ids...)) // Any outcome is allowed.
			})
		}
		clients.Wait()
	}
	c.waitUntil("that the second process supersedes the first", func() bool {
		second.driver.applyInput(func(engine *broadcast.Engine, now broadcast.Now) {
			engine.SetDuplicateKeyReportCount(0)
			engine.Tick(now)
		})
		publishAtBoth()
		if !second.GetHealth().CanPublish || !first.driver.state.Load().isFenced {
			return false
		}
		publishAtBoth()
		// An opening entry that the first process signed before its fence can still be certified, which ends the fence.
		state, id := first.driver.state.Load(), fmt.Sprintf("refused %d", len(ids))
		_, err := first.Publish(t.Context(), buildContents(id))
		if !state.isFenced || first.driver.state.Load() != state {
			ids = append(ids, id)
			return false
		}
		requireError(t, err, nodeerror.ErrFenced)
		return true
	})

	second.stop()
	c.waitUntilReady(first)
	c.publishBulletins(first, ids...)
	if count := first.store.GetHeads()[first.self].LastSequence; count != uint64(len(ids)) {
		t.Errorf("the stream has %d bulletins, expected one for each of %d ids", count, len(ids))
	}
}
