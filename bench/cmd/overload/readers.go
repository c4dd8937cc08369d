package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

const readerTitles = "readers at each of half the nodes\tphase\tfailed\tp50\tp99\tread MB/s\tcores of node 0\tits peak RSS (MiB)"

func (o *options) listReaderBenchmarks() (benchmarks []benchmark) {
	drawProof := func() string { return fmt.Sprintf("/v1/bulletins/node-0/%d/proof", 1+rand.IntN(o.historyCount)) }
	fixPath := func(path string) func() string { return func() string { return path } }
	for _, kind := range []struct {
		name        string
		readerCount int
		drawPath    func() string
	}{
		{"replays", 500, fixPath("/v1/stream?from=start")},
		{"filtered replays", 500, fixPath("/v1/stream?from=start&topic=rare")},
		{"live streams", 500, fixPath("/v1/stream?from=now")},
		{"proofs", 128, drawProof},
		{"searches", 128, fixPath("/v1/bulletins?topic=rare&limit=1000")},
		{"exports", 4, fixPath("/v1/export")},
	} {
		benchmarks = append(benchmarks, benchmark{
			fmt.Sprintf("%d %s", kind.readerCount, kind.name),
			func(ctx context.Context, c *cluster, addRow func(...any)) error {
				if err := o.publishHistory(ctx, c); err != nil {
					return err
				}
				if err := o.measurePhase(ctx, c, "without", 0, kind.drawPath, addRow); err != nil {
					return err
				}
				return o.measurePhase(ctx, c, "with", kind.readerCount, kind.drawPath, addRow)
			},
		})
	}
	return benchmarks
}

// publishHistory publishes bodies of 100 bytes at node 0, of which one in 200 has the topic "rare".
func (o *options) publishHistory(ctx context.Context, c *cluster) error {
	body := strings.Repeat("x", 100)
	for first := 0; first < o.historyCount; first += client.MaxBatchCount {
		request := formatBatch(min(client.MaxBatchCount, o.historyCount-first), client.MaxBatchSize, func(index int) string {
			if index%200 == 0 {
				return `{"topic":"rare","body":"` + body + `"}`
			}
			return `{"topic":"common","body":"` + body + `"}`
		})
		if _, err := c.sendRequest(ctx, 0, "/v1/bulletins/batch?timeout=1m", request); err != nil {
			return err
		}
	}
	return nil
}

// measurePhase applies the load while readerCount readers at each of the first half of the nodes repeat their requests.
func (o *options) measurePhase(
	ctx context.Context, c *cluster, phase string, readerCount int, drawPath func() string, addRow func(...any),
) error {
	const retryDelay = 100 * time.Millisecond
	var readers sync.WaitGroup
	var readSize atomic.Int64
	readerContext, stopReaders := context.WithCancel(ctx)
	// Readers are other programs than the publishers, so they do not take the publishers' idle connections.
	readerClient := &cluster{Cluster: c.Cluster, tokens: c.tokens, httpClient: newHTTPClient()}
	defer readerClient.httpClient.CloseIdleConnections()
	startedAt := time.Now()
	for index := range readerCount * (c.NodeCount / 2) {
		readers.Go(func() {
			for readerContext.Err() == nil {
				size, err := readerClient.sendRequest(readerContext, index/readerCount, drawPath(), nil)
				if readSize.Add(size); err != nil {
					wait.ForDuration(readerContext, retryDelay)
				}
			}
		})
	}
	publishes := newPublishLoad(c, phase, o.rate, o.duration)
	cpuTime, peakRSS, err := c.measureUsage(func() error { return publishes.applyLoad(ctx) })
	seconds := time.Since(startedAt).Seconds()
	stopReaders()
	readers.Wait()
	if err == nil {
		failedCount, latencies := publishes.summarizeLatencies()
		addRow(phase, fmt.Sprintf("%d of %d", failedCount, latencies.Count), latencies.P50, latencies.P99,
			int(float64(readSize.Load())/seconds/1e6), fmt.Sprintf("%.2f", cpuTime.Seconds()/seconds), peakRSS)
	}
	return err
}
