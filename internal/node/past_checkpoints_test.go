package node

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
)

func TestEmptyNodeFetchesTheCheckpointsThatEnclosePastDays(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	today := computeNextMidnight(evidence.Time(time.Now().UnixNano())).Add(-dayDuration)
	getLog := func(h *host) *checkpoint.Log {
		return checkpoint.NewLog(c.Roster, h.settings.DataDirectory+"/checkpoints")
	}
	var expected []evidence.Time
	for _, age := range []time.Duration{9 * dayDuration, 3 * dayDuration, 2 * dayDuration} {
		for _, hour := range []time.Duration{8, 12, 17} {
			instant := today.Add(hour*time.Hour - age)
			signed := c.SignCheckpoint(evidence.Interval{Earliest: instant, Latest: instant + 1}, make([]evidence.Head, len(c.hosts)))
			for _, holder := range c.hosts[:2] {
				c.requireNoError(getLog(holder).Append(signed))
			}
			if hour != 12 {
				expected = append(expected, instant)
			}
		}
	}
	// This date was stored under a time in the future.
	wrongDate := today.Add(9 * dayDuration).ToTime().Format(time.DateOnly)
	c.requireNoError(os.WriteFile(filepath.Join(c.hosts[2].settings.DataDirectory, pastCheckpointsName), []byte(wrongDate), 0o600))
	for _, host := range c.hosts {
		c.startNode(host)
	}
	for _, instant := range expected {
		for _, host := range c.hosts[2:] {
			c.waitUntil("the checkpoint at "+instant.String(), func() bool {
				found := getLog(host).Find(checkpoint.Search{Limit: instant, IsForward: true})
				return found != nil && found.Earliest == instant
			})
		}
	}
}

func TestDayIsFetchedAgainIfItsOnlyHolderWasDown(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	today := computeNextMidnight(evidence.Time(time.Now().UnixNano())).Add(-dayDuration)
	fetcher, holder := c.hosts[0], c.hosts[3]
	storeCheckpoint := func(h *host, instant evidence.Time) {
		signed := c.SignCheckpoint(evidence.Interval{Earliest: instant, Latest: instant + 1}, make([]evidence.Head, len(c.hosts)))
		c.requireNoError(checkpoint.NewLog(c.Roster, h.settings.DataDirectory+"/checkpoints").Append(signed))
	}
	waitForCheckpoint := func(instant evidence.Time) {
		c.waitUntil("the checkpoint at "+instant.String(), func() bool {
			found := fetcher.getCheckpointLog(c.Roster).Find(checkpoint.Search{Limit: instant, IsForward: true})
			return found != nil && found.Earliest == instant
		})
	}
	// The walk reaches the last of these only after it has passed the holder's day.
	missed, last := today.Add(12*time.Hour-7*dayDuration), today.Add(12*time.Hour-3*dayDuration)
	storeCheckpoint(holder, missed)
	for _, instant := range []evidence.Time{missed.Add(-2 * dayDuration), last.Add(-2 * dayDuration), last, last.Add(dayDuration)} {
		storeCheckpoint(c.hosts[1], instant)
	}
	for _, host := range c.hosts[:3] {
		c.startNode(host)
	}
	waitForCheckpoint(last)
	fetcher.stop()
	c.startNode(holder)
	c.startNode(fetcher)
	waitForCheckpoint(missed)
}

func TestBusyHostWaitsForItsTurnToFetchPastCheckpoints(t *testing.T) {
	t.Parallel()
	// The turn is uniform within 34 years. A waiting task checks the load once in each maintenanceInterval.
	const memberCount, minCheckCount = 1 << 30, 4
	c := startCluster(t, 4)
	// The copy has its own data directory, so that the node's own task does not store the date.
	fetcher, settings := *c.hosts[0].Node, *c.hosts[0].settings
	settings.DataDirectory, fetcher.settings = t.TempDir(), &settings
	hasStoredDate := func() bool {
		_, err := os.Stat(filepath.Join(settings.DataDirectory, pastCheckpointsName))
		return err == nil
	}
	var isBusy atomic.Bool
	var checkCount atomic.Int64
	isBusy.Store(true)
	stop := c.runUntilStopped(func(ctx context.Context) error {
		fetcher.runCheckpointFetches(ctx, backgroundPacer{memberCount, func() bool {
			checkCount.Add(1)
			return isBusy.Load()
		}})
		return nil
	})
	defer stop()
	c.waitUntil("checks of the load, or a stored date", func() bool { return checkCount.Load() >= minCheckCount || hasStoredDate() })
	if hasStoredDate() {
		t.Fatal("a busy host has searched for past checkpoints, expected it to wait for its turn")
	}
	isBusy.Store(false)
	c.waitUntil("the search of a host that is no longer busy", hasStoredDate)
}
