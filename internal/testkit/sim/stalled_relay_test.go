//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
)

// A node limits the peers' input to its next write, so only a relay can add to that without a bound.
func TestRelayWithStalledDiskIsReplacedWithinItsMemoryLimit(t *testing.T) {
	t.Parallel()
	const maxUnsyncedBytes, step = 72 << 20, 10 * time.Millisecond
	g, body := newHealthyGroup(t, 4), make([]byte, evidence.MaxBodySize)
	g.startGroup()
	stalled := g.getRelayHost()
	for stalled.process.write != nil {
		g.runFor(step)
	}
	stalled.process.write = &broadcast.Write{} // No further write starts.
	sender := g.hosts[(stalled.member+1)%len(g.hosts)]
	for deadline := g.elapsed + time.Minute; sender.process.engine.GetRelays().Current == stalled.member; g.runFor(step) {
		if size := stalled.process.engine.GetUnsyncedBytes(); size > maxUnsyncedBytes || g.elapsed > deadline {
			t.Fatalf("the relay has %d unsynced bytes after %s, expected a change of relay within %d", size, g.elapsed, maxUnsyncedBytes)
		}
		if sender.process.engine.GetWindow().MaxSize > len(body)+1<<10 {
			sender.publish(body)
		}
	}
	if size := stalled.process.engine.GetUnsyncedBytes(); size < maxUnsyncedBytes/2 {
		t.Fatalf("the relay was replaced with %d unsynced bytes, expected that it reaches its limit first", size)
	}
	deliveredCount := len(sender.disk.deliveries)
	sender.publish([]byte("after the change"))
	if g.runFor(time.Second); len(sender.disk.deliveries) == deliveredCount {
		t.Error("the sender has delivered nothing after the change of relay, expected its last bulletin")
	}
}
