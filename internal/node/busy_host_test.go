package node

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestBusyHostsShareOneRateOfBackgroundSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memberCount, groupInterval, duration = 1000, 20 * time.Millisecond, 200 * time.Second
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var isBusy atomic.Bool
		var stepCount atomic.Int64
		isBusy.Store(true)
		for range memberCount {
			go func() {
				for pacer := (backgroundPacer{memberCount, isBusy.Load}); pacer.waitForTurn(ctx, groupInterval); time.Sleep(time.Second) {
					stepCount.Add(1)
				}
			}()
		}
		time.Sleep(duration)
		if count, expected := stepCount.Load(), int64(duration/groupInterval); count < expected/2 || count > expected*3/2 {
			t.Errorf("busy hosts took %d steps in %s, expected about %d", count, duration, expected)
		}
		isBusy.Store(false)
		stepCount.Store(0)
		time.Sleep(3 * maintenanceInterval)
		if count := stepCount.Load(); count < 2*memberCount {
			t.Errorf("hosts that are no longer busy took %d steps, expected at least %d", count, 2*memberCount)
		}
		cancel()
		time.Sleep(time.Second)
	})
}

func TestBusyHostReportsOnlyALongLapseOfTime(t *testing.T) {
	const maxLapse, lapseAt = 10 * time.Second, time.Hour
	filter := healthFilter{maxLapse: maxLapse}
	if filter.filterHealth(Health{CaughtUp: true, HasTime: true}, true, lapseAt-time.Second).CaughtUp {
		t.Error("a starting node reports that it has caught up, expected that only once it can publish")
	}
	filter.filterHealth(Health{CaughtUp: true, HasTime: true, CanPublish: true}, true, lapseAt)
	for _, test := range []struct {
		lapse                time.Duration
		isHostBusy, expected bool
	}{{time.Second, false, false}, {maxLapse - time.Second, true, true}, {maxLapse, true, false}} {
		if health := filter.filterHealth(Health{CaughtUp: true}, test.isHostBusy, lapseAt+test.lapse); health.HasTime != test.expected {
			t.Errorf("HasTime is %t after a lapse of %s with isHostBusy %t, expected %t",
				health.HasTime, test.lapse, test.isHostBusy, test.expected)
		}
	}
}

func TestBusyHostDelaysTheReportOfItsStart(t *testing.T) {
	const startDelay = 5 * time.Second
	for _, test := range []struct {
		elapsed              time.Duration
		isHostBusy, expected bool
	}{{time.Second, false, true}, {time.Second, true, false}, {startDelay, true, true}} {
		filter := healthFilter{startDelay: startDelay}
		filter.filterHealth(Health{CaughtUp: true}, test.isHostBusy, time.Hour)
		health := filter.filterHealth(Health{CaughtUp: true, CanPublish: true}, test.isHostBusy, time.Hour+test.elapsed)
		if health.CaughtUp != test.expected {
			t.Errorf("CaughtUp is %t after %s with isHostBusy %t, expected %t",
				health.CaughtUp, test.elapsed, test.isHostBusy, test.expected)
		}
	}
}
