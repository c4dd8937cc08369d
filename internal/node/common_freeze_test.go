package node

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/ntpserver"
)

// A freeze of all machines advances the true time and the source, and no counter.
func TestCommonFreezeGivesNoEarlyCheckpoint(t *testing.T) {
	t.Parallel()
	const freezeLength = time.Hour
	c, readClock := newCluster(t, 4), ntpserver.NewSteadyClock(time.Now())
	var frozenTime atomic.Int64
	source, err := ntpserver.Listen("127.0.0.1:0", func(client netip.AddrPort) (ntpserver.Reading, bool) {
		reading, shouldReply := readClock(client)
		reading.Time = reading.Time.Add(time.Duration(frozenTime.Load()))
		return reading, shouldReply
	})
	c.requireNoError(err)
	c.runUntilStopped(source.Run)
	for _, host := range c.hosts {
		host.settings.TimeSource = source.GetURL()
		host.settings.TimePollInterval, _ = config.ComputeDefaultTiming(len(c.hosts))
		c.startNode(host)
	}
	for _, host := range c.hosts {
		c.waitUntilReady(host)
	}
	var before *evidence.Checkpoint
	c.waitUntil("a checkpoint", func() bool {
		before, _ = c.hosts[0].CollectCheckpoint(t.Context()) // It fails while the node is not live.
		return before != nil
	})
	frozenTime.Store(int64(freezeLength))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if after, err := c.hosts[0].CollectCheckpoint(ctx); err == nil && after.Latest < before.Earliest.Add(freezeLength) {
		t.Errorf("checkpoint ends at %s, expected a refusal or an end %s after %s", after.Latest, freezeLength, before.Earliest)
	}
}

// The ticks also drive the attestations, which need no sample. The demanded time keeps the request waiting.
func TestTickTakesNoSampleWhileACheckpointWaits(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	for _, host := range c.hosts {
		c.startNode(host)
	}
	c.waitUntilReady(c.hosts[0])
	driver, earliest := c.hosts[0].checkpoints, c.getTimeAfter(time.Hour)
	var view *checkpoint.View
	c.waitUntil("a view while a request waits", func() (hasRequest bool) {
		driver.applyInput(func(member *checkpoint.Member, _ time.Duration) {
			member.Demand(earliest)
			hasRequest = member.HasRequest()
		})
		if hasRequest {
			view = driver.readView()
		}
		return hasRequest && view != nil
	})
	if !view.MayBeStale {
		t.Error("the tick's view covers a sample, expected it to wait for none")
	}
}
