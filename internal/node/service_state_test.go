package node

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/transport"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func (c *cluster) waitForServiceState(observed *host, expected transport.ServiceState) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("that member %d reports %s", observed.self, expected), func() bool {
		peer := c.hosts[0].GetPeers()[observed.self]
		return peer.Reachable && peer.ServiceState == expected
	})
}

func TestMemberWithStalledDiskDoesNotCountAsServing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	stalled := c.hosts[3]
	defer stalled.isDiskStalled.Store(false)
	for _, ids := range [][]string{nil, {"during the stall"}} {
		c.waitForServiceState(stalled, transport.StateServing)
		if stalled.isDiskStalled.Store(true); ids != nil {
			c.publishBulletins(c.hosts[0], ids...)
		}
		c.waitForServiceState(stalled, transport.StateStorageUnavailable)
		stalled.isDiskStalled.Store(false)
	}
	c.waitForServiceState(stalled, transport.StateServing)
}

func TestMemberWithStalledDiskRefusesPublishesUntilItsDiskReturns(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	stalled := c.hosts[3]
	defer stalled.isDiskStalled.Store(false)
	c.publishBulletins(stalled, "before the stall")
	stalled.isDiskStalled.Store(true)
	c.waitUntil("that the member refuses a publish", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := stalled.Publish(ctx, []evidence.Content{{Body: []byte("during the stall")}})
		return errors.Is(err, nodeerror.ErrStorageUnavailable)
	})
	stalled.isDiskStalled.Store(false)
	c.waitForServiceState(stalled, transport.StateServing)
	c.publishBulletins(stalled, "after the stall")
}

func TestMemberWithStalledDiskServesTimeAtItsLimitOfUnsyncedBytes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	sender, stalled := c.hosts[0], c.hosts[3]
	defer stalled.isDiskStalled.Store(false)
	c.waitUntilReady(stalled)
	stalled.isDiskStalled.Store(true)
	report := []evidence.Content{{Body: make([]byte, evidence.MaxBodySize)}}
	c.waitUntil("that the member exceeds maxUnsyncedBytes", func() bool {
		_, _ = sender.Publish(t.Context(), slices.Repeat(report, 4)) // A refusal only delays the condition.
		return stalled.driver.unsyncedBytes.Load() > maxUnsyncedBytes
	})
	// A connection handles one message at a time, so its time messages would wait behind this one.
	var isHandled atomic.Bool
	go func() {
		isHandled.Store(stalled.inboxes.processMessage(sender.self, wire.Append(nil, &wire.Supply{Purpose: wire.PurposePush})) == nil)
	}()
	c.waitUntil("that the member handles a bulk message", isHandled.Load)
	lastSequence := c.publishBulletins(sender, "during the stall")[0].Sequence
	c.waitUntil("that the member serves the time of a new round", func() bool {
		_, err := stalled.timekeeper.WaitForFreshTime(t.Context())
		return err == nil
	})
	stalled.isDiskStalled.Store(false)
	c.waitUntil("that the member catches up", func() bool { return stalled.store.GetHeads()[sender.self].LastSequence >= lastSequence })
	c.publishBulletins(stalled, "after the stall")
}

func TestDeletedArchiveFileIsFetchedWithoutARestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	damaged := c.hosts[3]
	c.publishBulletins(c.hosts[0], "a", "b")
	c.requireStream(c.hosts[0], "a", "b")
	damaged.stop() // It writes the archive.
	c.startNode(damaged)
	c.waitForServiceState(damaged, transport.StateServing)
	path := filepath.Join(damaged.settings.DataDirectory, "archive-000000")
	c.requireNoError(damaged.disk.Remove(path))
	c.waitUntil("that the file is repaired", func() bool {
		stats := damaged.store.GetStats()
		return stats.DamageCount > 0 && len(stats.MissingFiles) == 0 && damaged.store.HasAllLinks()
	})
	c.requireStream(c.hosts[0], "a", "b")
	c.waitForServiceState(damaged, transport.StateServing)
}

func TestHistoryIsUnavailableOnlyAfterRequestsInVain(t *testing.T) {
	t.Parallel()
	var watch historyWatch
	now := time.Hour
	checkAfterTimeout := func(situation string, damage []store.Damage, isWaiting, expected bool) {
		t.Helper()
		now += historyFetchTimeout
		if watch.recordSample(damage, isWaiting, now); watch.hasStalled() != expected {
			t.Errorf("hasStalled is %t %s, expected %t", !expected, situation, expected)
		}
	}
	checkAfterTimeout("without any request", nil, true, false)
	watch.recordFetch(errors.New("no reply"), now)
	checkAfterTimeout("after failed fetches", nil, true, true)
	watch.recordFetch(nil, now)
	checkAfterTimeout("after a reply", nil, true, false)
	checkAfterTimeout("with new damage", []store.Damage{{Height: 1}}, true, false)
	checkAfterTimeout("during a repair", []store.Damage{{Height: 9}}, true, false)
	checkAfterTimeout("with the same damage", []store.Damage{{Height: 9}}, true, true)
	checkAfterTimeout("without a quorum", []store.Damage{{Height: 9}}, false, false)
}

func TestRepeatedReplyIsNoProgress(t *testing.T) {
	t.Parallel()
	var watch historyWatch
	checkReply := func(situation string, height, linkCount uint64, expected bool) {
		t.Helper()
		var links []evidence.Delivery
		for index := range linkCount {
			links = append(links, evidence.Delivery{Link: &evidence.Link{Ready: &evidence.Ready{Height: height + 1 + index}}})
		}
		if watch.recordReply(nil, []uint64{height}, links) != expected {
			t.Errorf("recordReply is %t for %s, expected %t", !expected, situation, expected)
		}
	}
	checkReply("the first reply", 30, 2, true)
	watch.recordSample(nil, true, 0)
	checkReply("a longer reply to the same request", 30, 3, false)
	checkReply("the next links", 33, 1, true)
	checkReply("the links of an earlier file", 3, 1, true)
	watch.recordSample(nil, false, 0)
	checkReply("the first reply of another repair", 30, 2, true)
}
