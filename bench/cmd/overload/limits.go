package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

// memoryLimit is what a node must stay within, whatever the requests.
const memoryLimit = 256 << 20

const limitTitles = "two concurrent batches of\trequest\tMB in\tMB out\tseconds\tCPU seconds of node 0\tits peak RSS (MiB)"

// formatManyHeaders returns as many headers as a bulletin can have whose names are printable ASCII.
func formatManyHeaders() string {
	const alphabet = "!#$%&'()*+,-./0123456789:;<=>?@ABCDEFGHIJKLMNOPQRSTUVWXYZ[]^_`abcdefghijklmnopqrstuvwxyz{|}~"
	var headers []string
	for index := range evidence.MaxHeadersSize / 2 {
		headers = append(headers, fmt.Sprintf(`"%c%c":""`, alphabet[index%len(alphabet)], alphabet[index/len(alphabet)]))
	}
	return `"headers":{` + strings.Join(headers, ",") + `},"body":""`
}

func listLimitBenchmarks() (benchmarks []benchmark) {
	formatBody := func(text string, count int) string { return `"body":"` + strings.Repeat(text, count) + `"` }
	const ref = `{"sender":"node-1","sequence":1}`
	for _, kind := range []struct{ name, members string }{
		{"short bodies", formatBody("x", 1)},
		{"bodies of 1,600 bytes", formatBody("x", 1600)},
		{"bodies of 256 KiB", formatBody("x", evidence.MaxBodySize)},
		{"escaped bodies of 256 KiB", formatBody(`\u0001`, evidence.MaxBodySize)},
		{"2,048 headers an item", formatManyHeaders()},
		{"16 refs an item", `"refs":[` + strings.Repeat(ref+",", evidence.MaxRefCount-1) + ref + `],"body":""`},
	} {
		benchmarks = append(benchmarks, benchmark{kind.name, func(ctx context.Context, c *cluster, addRow func(...any)) error {
			return measureLimits(ctx, c, kind.members, addRow)
		}})
	}
	return benchmarks
}

// measureLimits fills node 0's memory for publishes with items that have members, and then reads them at each endpoint's concurrency limit.
func measureLimits(ctx context.Context, c *cluster, members string, addRow func(...any)) error {
	if err := c.limitMemory(memoryLimit); err != nil {
		return err
	}
	var batches [][]byte
	for batchIndex := range 2 {
		batches = append(batches, formatBatch(client.MaxBatchCount, client.MaxBatchSize, func(index int) string {
			return fmt.Sprintf(`{"id":"%d-%d",%s}`, batchIndex, index, members)
		}))
	}
	for _, step := range []struct {
		name, path string
		// bodies has one element for each concurrent request.
		bodies [][]byte
	}{
		{"first try", "/v1/bulletins/batch?timeout=5m", batches},
		{"retry", "/v1/bulletins/batch?timeout=5m", batches},
		{"128 records", "/v1/bulletins/node-0/1", make([][]byte, 128)},
		{"128 proofs", "/v1/bulletins/node-0/1/proof", make([][]byte, 128)},
		{"8 searches", "/v1/bulletins?limit=1000", make([][]byte, 8)},
		{"4 exports", "/v1/export", make([][]byte, 4)},
	} {
		var requests errgroup.Group
		responseSizes, startedAt := make([]int64, len(step.bodies)), time.Now()
		cpuTime, peakRSS, err := c.measureUsage(func() error {
			for index, body := range step.bodies {
				requests.Go(func() (err error) {
					responseSizes[index], err = c.sendRequest(ctx, 0, step.path, body)
					return err
				})
			}
			return requests.Wait()
		})
		if err != nil {
			return err
		}
		var requestSize, responseSize float64
		for index, body := range step.bodies {
			requestSize, responseSize = requestSize+float64(len(body))/1e6, responseSize+float64(responseSizes[index])/1e6
		}
		addRow(step.name, fmt.Sprintf("%.1f\t%.1f", requestSize, responseSize),
			fmt.Sprintf("%.2f\t%.2f", time.Since(startedAt).Seconds(), cpuTime.Seconds()), peakRSS)
	}
	return nil
}
