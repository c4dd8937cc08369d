package main

import (
	"context"
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/load"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// deliveryTimeout is how long after the last response a bulletin may still arrive on a stream.
const deliveryTimeout = 10 * time.Second

// publishLoad is the reference load. Its latency ends when a live stream of every node has the bulletin.
type publishLoad struct {
	cluster  *cluster
	idPrefix string
	clock    timeline.Clock
	schedule []load.Request
	start    time.Duration
	// pendingCount is the number of copies of accepted bulletins that no stream has returned yet.
	pendingCount atomic.Int64
	// arrivals is indexed by node, and then like schedule. It is 0 for a bulletin that has not arrived.
	arrivals [][]time.Duration
	// isAccepted is indexed like schedule.
	isAccepted []bool
}

func newPublishLoad(c *cluster, idPrefix string, rate float64, duration time.Duration) *publishLoad {
	schedule := load.BuildSchedule(1, []load.Shape{{To: duration, Rate: rate}})
	return &publishLoad{
		cluster: c, idPrefix: idPrefix + "-", clock: timeline.NewLocalClock(0), schedule: schedule, isAccepted: make([]bool, len(schedule)),
	}
}

func (l *publishLoad) applyLoad(ctx context.Context) error {
	var subscribers sync.WaitGroup
	defer subscribers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for node := range l.cluster.NodeCount {
		nodeClient, err := client.New(client.Config{URL: l.cluster.GetAPIURL(node), Token: l.cluster.tokens[node]})
		if err != nil {
			return err
		}
		subscription, err := nodeClient.Subscribe(ctx, client.SubscribeOptions{FromNow: true})
		if err != nil {
			return err
		}
		arrivals := make([]time.Duration, len(l.schedule))
		l.arrivals = append(l.arrivals, arrivals)
		subscribers.Go(func() { l.recordArrivals(subscription, arrivals) })
	}
	l.start = l.clock.GetNow().End
	generator := load.Generator{Clock: l.clock, Schedule: l.schedule, Senders: load.NewSenders(1, l.cluster.NodeCount, 1), Target: l}
	err := generator.Run(ctx, l.start)
	drainContext, cancelDrain := context.WithTimeout(ctx, deliveryTimeout)
	defer cancelDrain()
	wait.ForCondition(drainContext, 10*time.Millisecond, func() bool { return l.pendingCount.Load() <= 0 })
	return err
}

func (l *publishLoad) recordArrivals(subscription *client.Subscription, arrivals []time.Duration) {
	defer subscription.Close()
	for event, err := subscription.ReadEvent(); err == nil; event, err = subscription.ReadEvent() {
		if event.Record != nil && strings.HasPrefix(event.Record.ID, l.idPrefix) {
			index, _ := strconv.Atoi(event.Record.ID[len(l.idPrefix):])
			arrivals[index] = l.clock.GetNow().End
			l.pendingCount.Add(-1)
		}
	}
}

// Publish implements load.Target.
func (l *publishLoad) Publish(ctx context.Context, sender int, request load.Request) {
	index, body := request.FirstID-1, base64.StdEncoding.EncodeToString(load.AppendBody(nil, 1, request.FirstID, 0))
	content := fmt.Appendf(nil, `{"id":"%s%d","body_base64":%q}`, l.idPrefix, index, body)
	if _, err := l.cluster.sendRequest(ctx, sender, "/v1/bulletins", content); err == nil {
		l.isAccepted[index] = true
		l.pendingCount.Add(int64(l.cluster.NodeCount))
	}
}

// summarizeLatencies counts a bulletin that was refused, or is missing on a stream, as failed and infinitely late.
func (l *publishLoad) summarizeLatencies() (failedCount int, distribution load.Distribution) {
	latencies := make([]time.Duration, len(l.schedule))
	for index, request := range l.schedule {
		hasFailed := !l.isAccepted[index]
		for _, arrivals := range l.arrivals {
			hasFailed = hasFailed || arrivals[index] == 0
			latencies[index] = max(latencies[index], arrivals[index]-l.start-request.Scheduled)
		}
		if hasFailed {
			failedCount, latencies[index] = failedCount+1, timeline.Forever
		}
	}
	return failedCount, load.ComputeDistribution(latencies)
}
