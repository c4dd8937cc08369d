package node

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// checkProgress is waitUntil for a wait that a known bug makes endless. It returns an error after 10 s.
func (c *cluster) checkProgress(description string, condition func() bool) error {
	const timeout = 10 * time.Second
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	if !wait.ForCondition(ctx, 10*time.Millisecond, condition) {
		return fmt.Errorf("timeout after %s, expected %s", timeout, description)
	}
	return nil
}

// Member 2 has the links from height 21 on, and offers a checkpoint at height 10. Member 0 has 3 links, and member 1 is left out.
func TestRestoreEndsAlthoughAnOfferedCheckpointHasNoSupplier(t *testing.T) {
	t.Parallel()
	c, heads := newCluster(t, 4), make([]evidence.Head, 4)
	links, _ := c.buildLongChain(30)
	older, offerer, empty := c.hosts[0], c.hosts[2], c.hosts[3]
	c.storeLinks(older, links[:3])
	c.storeSkippedChain(offerer, links[20:])
	heads[0] = links[9].GetHead()
	offered := c.SignCheckpoint(evidence.Interval{Earliest: links[9].Stamp.Latest, Latest: links[9].Stamp.Latest}, heads)
	c.requireNoError(checkpoint.NewLog(c.Roster, offerer.settings.DataDirectory+"/checkpoints").Append(offered))
	var hasFetched, hasStartedEngine atomic.Bool
	empty.observeSent.Store(new(func(message []byte) {
		const prefixSize = 9
		if kind := wire.Kind(message[0]); kind <= wire.MaxKind {
			hasStartedEngine.Store(true)
		} else if kind == KindBackfill && wire.Kind(message[prefixSize]) == wire.KindFetch {
			hasFetched.Store(true)
		}
	}))
	for _, host := range []*host{offerer, empty, older} {
		host.settings.CatchUpLimit, host.settings.RestoreWithout = 1, []string{c.Members[1].Name}
		c.markRestored(host, host.disk)
		if c.startNode(host); host == empty {
			c.waitUntil("a fetch of the offered links", hasFetched.Load)
		}
	}
	c.waitUntil("a message of the engine, which starts after the last survey", hasStartedEngine.Load)
	c.waitForRecovery(older, offerer, empty)
}

// startPeersWithDamagedLink starts members 0 to 2 with all links, of which that with the id "damaged" is damaged.
func (c *closedCluster) startPeersWithDamagedLink() {
	c.t.Helper()
	for _, host := range c.hosts[:3] {
		c.restoreDisk(host, len(c.links))
		c.storeDamagedLinks(host, nil, "damaged")
		c.startNode(host)
	}
	for _, host := range c.hosts[:3] {
		c.waitUntil("that the peers have caught up", func() bool { return host.GetHealth().CaughtUp })
	}
}

func TestNodeOnANewDiskCatchesUpWithoutTheLastLinkOfAClosedEpoch(t *testing.T) {
	t.Parallel()
	for _, catchUpLimit := range []uint64{math.MaxUint32, 1} {
		t.Run(fmt.Sprint("catch_up_limit ", catchUpLimit), func(t *testing.T) {
			t.Parallel()
			c := newClosedCluster(t, "damaged")
			c.startPeersWithDamagedLink()
			empty := c.hosts[3]
			empty.settings.FetchesHistory, empty.settings.CatchUpLimit = true, catchUpLimit
			c.startNode(empty)
			c.waitUntil("that the node catches up", func() bool { return empty.GetHealth().CaughtUp })
			c.requireRecords(empty, map[uint64]string{1: "first", 2: "second", 3: "third"})
			if _, err := empty.history.GetRecord(0, 4); !errors.Is(err, store.ErrDamaged) {
				t.Errorf("the read of the lost bulletin has the error %v, expected ErrDamaged", err)
			}

			c.hosts[0].stop()
			c.restoreDisk(c.hosts[0], len(c.links))
			c.startNode(c.hosts[0])
			c.waitUntil("the repair from an intact copy", func() bool { return !empty.getStorageState().LacksHistory })
			c.requireRecords(empty, map[uint64]string{4: "damaged"})
		})
	}
}

// Member 2 is down, and may have the only intact copy of the last link.
func TestStatusNamesTheMemberThatKeepsANodeBelowAHole(t *testing.T) {
	t.Parallel()
	c := newClosedCluster(t, "damaged")
	for _, host := range c.hosts[:2] {
		c.restoreDisk(host, len(c.links))
		c.storeDamagedLinks(host, nil, "damaged")
		c.startNode(host)
	}
	empty := c.hosts[3]
	empty.settings.FetchesHistory, empty.settings.CatchUpLimit = true, math.MaxUint32
	c.startNode(empty)
	c.waitUntil("that the status names member 2", func() bool { return slices.Equal(empty.GetStatus().Blockers, []int{2}) })
	if empty.GetHealth().CaughtUp {
		t.Error("the node has caught up, expected that it waits for member 2")
	}
	empty.stop()
	empty.settings.RestoreWithout = []string{c.Members[2].Name}
	c.startNode(empty)
	c.waitUntil("that the node catches up", func() bool { return empty.GetHealth().CaughtUp })
}

// Members 1 and 2 have kept their disks, so with member 0 a quorum runs and has every bulletin.
func TestGroupDeliversWithOneRestoredAndOneAbsentMember(t *testing.T) {
	t.Parallel()
	c := startPartialRestore(t, 1)
	restored := c.hosts[0]
	c.hosts[3].stop()
	c.startNode(restored)
	canPublish := func() bool { return restored.service.GetNode().GetHealth().CanPublish }
	c.waitUntil("the replies of both peers", func() bool {
		return canPublish() || slices.Equal(restored.GetStatus().AwaitedPeers, []int{3})
	})
	knownbug.ExpectFailure(t, "K312", c.checkProgress("that the restored member can publish", canPublish))
}

// Retention frees only the space of bulletins, so the logs of a few missed epochs fill a small disk again.
func TestMissedEpochKeepsNoPreallocatedLog(t *testing.T) {
	t.Parallel()
	const maxLogBytes = 1 << 20
	c := newClosedCluster(t)
	for _, host := range c.hosts[:3] {
		c.restoreDisk(host, len(c.links))
		c.startNode(host)
	}
	late := c.hosts[3]
	c.restoreDisk(late, 1)
	directory := late.settings.DataDirectory
	_, err := vfs.Clone(late.disk, vfs.Default, directory, directory) // Only a real file has holes.
	c.requireNoError(err)
	late.disk = vfs.Default
	c.startNode(late)
	c.waitUntil("the links of epoch 1", late.history.HasClosedEpochs)
	c.requireNoError(c.checkProgress("logs of at most 1 MiB for the 3 bulletins of epoch 1", func() bool {
		names, err := late.disk.List(late.settings.DataDirectory)
		c.requireNoError(err)
		var size int64
		for _, name := range names {
			info, err := late.disk.Stat(filepath.Join(late.settings.DataDirectory, name))
			if err == nil && strings.HasPrefix(name, "log-") {
				size += 512 * info.Sys().(*syscall.Stat_t).Blocks
			}
		}
		return size <= maxLogBytes
	}))
}
