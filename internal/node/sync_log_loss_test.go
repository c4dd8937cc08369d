package node

import (
	"bytes"
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/knownbug"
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

func TestSynchronizationLogOfAClosedEpochOutlastsTheLossOfItsDisk(t *testing.T) {
	t.Parallel()
	c := newClosedCluster(t)
	adopted, wiped := c.hosts[0].settings.RosterFile, c.hosts[3]
	countRounds := func(h *host) int {
		var file bytes.Buffer
		c.requireNoError(h.WriteSyncLog(&file, 1, evidence.Interval{Latest: math.MaxInt64}))
		summary, err := c.VerifySyncLog(&file, nil)
		c.requireNoError(err)
		return summary.RoundCount
	}
	for _, host := range c.hosts {
		host.settings.RosterFile, host.settings.Roster = c.first, c.Roster
		c.startNode(host)
	}
	for _, host := range c.hosts {
		c.waitUntil("an archived round", func() bool { return countRounds(host) > 0 })
	}
	for _, host := range c.hosts {
		host.stop()
	}
	for _, host := range c.hosts {
		previousLog := filepath.Join(host.settings.DataDirectory, syncLogName)
		if c.restoreDisk(host, len(c.links)); host != wiped {
			c.requireNoError(os.Rename(previousLog, filepath.Join(host.settings.DataDirectory, syncLogName)))
		}
		host.settings.RosterFile, host.settings.Roster, host.settings.FetchesHistory = adopted, adopted.Roster, true
		c.startNode(host)
	}
	c.waitUntil("the end of the fetch", func() bool {
		_, err := os.Stat(filepath.Join(wiped.backfiller.rounds.log.Directory, fetchedLogName))
		return err == nil
	})
	var violation error
	if countRounds(wiped) == 0 {
		violation = errors.New("the node has no round of epoch 1, and each of its peers has one")
	}
	knownbug.ExpectFailure(t, "K11", violation)
}
