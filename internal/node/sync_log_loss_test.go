package node

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/ntpserver"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/timekeeper"
)

func TestSynchronizationLogOutlastsTheLossOfItsDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	wiped := c.hosts[3]
	measureLog := func(h *host, span evidence.Interval) int {
		var output bytes.Buffer
		c.requireNoError(h.WriteSyncLog(&output, 0, span))
		return output.Len()
	}
	emptySize, beforeLoss := measureLog(wiped, evidence.Interval{}), evidence.Interval{}
	for _, host := range c.hosts {
		c.waitUntil("an archived round", func() bool {
			now, hasTime := host.timekeeper.GetInterval()
			beforeLoss.Latest = now.Latest
			return hasTime && measureLog(host, beforeLoss) > emptySize
		})
	}
	wiped.stop()
	// A round that the new process archives lies after beforeLoss.
	c.waitUntil("the end of the earlier rounds", func() bool {
		now, hasTime := c.hosts[0].timekeeper.GetInterval()
		return hasTime && now.Earliest > beforeLoss.Latest.Add(c.Limits.MaxReadingWidth)
	})
	wiped.disk, wiped.settings.DataDirectory = vfs.NewMem(), t.TempDir()
	wiped.settings.FetchesHistory = true
	c.startNode(wiped)
	c.waitUntilReady(wiped)
	c.waitUntil("a round from before the loss of the disk", func() bool { return measureLog(wiped, beforeLoss) > emptySize })
	var file bytes.Buffer
	c.requireNoError(wiped.WriteSyncLog(&file, 0, evidence.Interval{Latest: math.MaxInt64}))
	_, err := c.VerifySyncLog(&file, nil)
	c.requireNoError(err)
}

// countLogRounds returns the number of rounds in h's verified log of epoch 1 that overlap span.
func (c *cluster) countLogRounds(h *host, span evidence.Interval) int {
	var file bytes.Buffer
	c.requireNoError(h.WriteSyncLog(&file, 1, span))
	summary, err := c.VerifySyncLog(&file, nil)
	c.requireNoError(err)
	return summary.RoundCount
}

// The data directory of member 3 lacks the second run, as one does that is restored from a backup of the first.
func TestSynchronizationLogRegainsTheRoundsSinceABackup(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	restored := c.hosts[3]
	runGroup := func(age time.Duration, hosts []*host) evidence.Interval {
		startedAt := time.Now().Add(-age)
		source, err := ntpserver.Listen("127.0.0.1:0", ntpserver.NewSteadyClock(startedAt))
		c.requireNoError(err)
		c.runUntilStopped(source.Run)
		for _, host := range hosts {
			host.settings.TimeSource, host.settings.FetchesHistory = source.GetURL(), true
			// The counter has not advanced with the source, as after a reboot.
			c.requireNoError(os.RemoveAll(filepath.Join(host.settings.DataDirectory, timekeeper.StateFileName)))
			c.startNode(host)
		}
		start := evidence.Time(startedAt.UnixNano())
		span := evidence.Interval{Earliest: start, Latest: start.Add(10 * time.Minute)}
		for _, host := range hosts {
			c.waitUntil("an archived round", func() bool { return c.countLogRounds(host, span) > 0 })
		}
		return span
	}
	stopHosts := func(hosts []*host) {
		for _, host := range hosts {
			host.stop()
		}
	}
	runGroup(40*time.Minute, c.hosts)
	c.waitUntilLogIsFetched(restored)
	stopHosts(c.hosts)
	sinceBackup := runGroup(20*time.Minute, c.hosts[:3])
	stopHosts(c.hosts[:3])
	runGroup(0, c.hosts)
	c.waitUntil("a round since the backup", func() bool { return c.countLogRounds(restored, sinceBackup) > 0 })
	if count := c.countLogRounds(restored, evidence.Interval{Latest: math.MaxInt64}); count < 3 {
		t.Errorf("the log has %d rounds, expected one of each run", count)
	}
}

// waitUntilLogIsFetched waits for the progress of the current epoch's log, which a pass stores after that of the closed epochs.
func (c *cluster) waitUntilLogIsFetched(h *host) {
	c.waitUntil("the end of the fetch", func() bool {
		_, err := os.Stat(filepath.Join(h.getEpochPath(h.roster.Epoch, syncLogName), fetchedLogName))
		return err == nil
	})
}

// wipeLogOfClosedEpoch returns a member in epoch 2 that has lost its log of epoch 1. The members named renewed have new keys.
func wipeLogOfClosedEpoch(t *testing.T, renewed ...string) (*closedCluster, *host) {
	t.Helper()
	c := newClosedCluster(t)
	first, wiped := testroster.Epoch{Group: c.Group, File: c.first}, c.hosts[3]
	heads := first.GetStartHeads()
	heads[0] = c.links[len(c.links)-1].GetHead()
	for _, host := range c.hosts {
		host.settings.RosterFile, host.settings.Roster = c.first, c.Roster
		c.startNode(host)
	}
	for _, host := range c.hosts {
		c.waitUntil("an archived round", func() bool { return c.countLogRounds(host, evidence.Interval{Latest: math.MaxInt64}) > 0 })
	}
	var pins []evidence.Digest
	for _, host := range c.hosts {
		host.stop()
		c.requireNoError(host.storeCheckpoint(c.Roster, c.signEmptyCheckpoint(2*time.Hour)))
		pins = append(pins, host.pinLogs[1].GetRoot())
	}
	second := first.Adopt(first.NewSuccessor(nil, renewed), heads, evidence.Time(time.Now().Add(-time.Minute).UnixNano()), pins...)
	second.File.Addresses = c.first.Addresses
	for member, host := range c.hosts {
		previous := host.settings.DataDirectory
		if c.restoreDisk(host, len(c.links)); host != wiped {
			for _, name := range []string{syncLogName, "pinlog", "checkpoints"} {
				c.requireNoError(os.Rename(filepath.Join(previous, name), filepath.Join(host.settings.DataDirectory, name)))
			}
		}
		host.settings.RosterFile, host.settings.Roster, host.settings.NodeKey = second.File, second.Roster, second.NodeKeys[member]
		host.settings.FetchesHistory = true
		c.startNode(host)
	}
	return c, wiped
}

func TestSynchronizationLogOfAClosedEpochOutlastsTheLossOfItsDisk(t *testing.T) {
	t.Parallel()
	c, wiped := wipeLogOfClosedEpoch(t, "node-1")
	c.waitUntil("a round of epoch 1", func() bool { return c.countLogRounds(wiped, evidence.Interval{Latest: math.MaxInt64}) > 0 })
}

// Two retired keys and one faulty member are a quorum of epoch 1.
func TestSynchronizationLogOfRetiredKeysOutlastsTheLossOfItsDisk(t *testing.T) {
	t.Parallel()
	c, wiped := wipeLogOfClosedEpoch(t, "node-1", "node-2")
	c.waitUntilLogIsFetched(wiped)
	c.waitUntil("a round of epoch 1", func() bool { return c.countLogRounds(wiped, evidence.Interval{Latest: math.MaxInt64}) > 0 })

	// Without its proof, a round is one that retired keys can sign.
	part := wiped.history.ListParts()[0]
	forger := newSyncLogFetcher(c.hosts[0].Node).getLog(part)
	forger.PinLog = nil
	copied, err := forger.ReadCopy(math.MaxInt64)
	c.requireNoError(err)
	if rounds, err := newSyncLogFetcher(wiped.Node).getLog(part).VerifyCopy(copied, math.MaxInt64); err == nil {
		t.Errorf("the node accepts %d rounds without a pin proof, expected an error", len(rounds))
	}
}
