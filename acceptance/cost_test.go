package acceptance

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"
)

// readMetric returns the value of a metric without labels.
func (n *node) readMetric(t *testing.T, name string) float64 {
	t.Helper()
	match := regexp.MustCompile(`(?m)^` + name + ` (.+)$`).FindSubmatch(n.waitForSuccess(t, "/metrics").body)
	if match == nil {
		t.Fatalf("%s has no metric %s", n.name, name)
	}
	value, err := strconv.ParseFloat(string(match[1]), 64)
	requireNoError(t, err)
	return value
}

// measureAllocation returns the bytes that n allocates to answer a batch, per byte of the request and the response.
// Unlike processor time, that does not depend on the machine's load.
func (n *node) measureAllocation(t *testing.T, contents []object) float64 {
	t.Helper()
	const metric = "go_memstats_alloc_bytes_total"
	request, before := encodeJSON(object{"bulletins": contents}), n.readMetric(t, metric)
	result := n.sendUntilAccepted(t, "/v1/bulletins/batch?timeout=80s", request)
	checkEqual(t, "status", result.status, http.StatusCreated)
	return (n.readMetric(t, metric) - before) / float64(len(request)+len(result.body))
}

func buildShortContents(idPrefix string) []object {
	contents := make([]object, 10_000)
	for index := range contents {
		contents[index] = object{"id": fmt.Sprint(idPrefix, index), "topic": fmt.Sprint("topic-", index%1000), "body": "x"}
	}
	return contents
}

func TestBatchCostsMemoryInProportionToItsSize(t *testing.T) {
	const maxFactor = 40
	sender := startCluster(t, 4).nodes[0]
	headers, headerContents := object{}, make([]object, 100)
	for index := range 1300 {
		headers[strconv.FormatInt(int64(index), 36)] = "v"
	}
	for index := range headerContents {
		headerContents[index] = object{"id": fmt.Sprint("headers-", index), "headers": headers, "body": ""}
	}
	for name, contents := range map[string][]object{"short bodies": buildShortContents("short-"), "many headers": headerContents} {
		for _, attempt := range []string{"first try", "retry"} {
			factor := sender.measureAllocation(t, contents)
			if t.Logf("%s, %s: %.1f", name, attempt, factor); factor > maxFactor {
				t.Errorf("%s, %s: the node allocates %.0f times the size, expected at most %d", name, attempt, factor, maxFactor)
			}
		}
	}
}

func TestReadersLeaveProcessorsToPublishing(t *testing.T) {
	const metric, maxCoreCount = "process_cpu_seconds_total", 1.25 // of the node's two
	c := startCluster(t, 4)
	reader := c.nodes[0]
	for batchIndex := range 5 {
		reader.publishBatch(t, buildShortContents(fmt.Sprint(batchIndex, "-"))...)
	}
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, path := range []string{"/v1/stream?from=start", "/v1/bulletins?topic=topic-7", "/v1/bulletins/node-0/7/proof"} {
		for range 100 {
			readers.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
					if reply, err := reader.openRequest(ctx, path, ""); err == nil {
						_, _ = io.Copy(io.Discard, reply.Body) // The test ends the streams.
						reply.Body.Close()
					}
				}
			})
		}
	}
	startedAt, before := time.Now(), reader.readMetric(t, metric)
	for ; time.Since(startedAt) < 3*time.Second; time.Sleep(100 * time.Millisecond) {
		c.nodes[1].publishBulletin(t, object{"body": "halt"}, http.StatusCreated)
	}
	coreCount := (reader.readMetric(t, metric) - before) / time.Since(startedAt).Seconds()
	if t.Logf("%.2f cores", coreCount); coreCount > maxCoreCount {
		t.Errorf("the node uses %.2f cores for its readers, expected at most %.2f", coreCount, maxCoreCount)
	}
}
