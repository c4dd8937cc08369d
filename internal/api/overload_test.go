package api

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

func TestOverloadRefusesBulkRequestUndecoded(t *testing.T) {
	f := startFixture(t)
	malformed := strings.Repeat("x", bulkRequestSize+1)
	f.isOverloaded.Store(true)
	f.sendRequest("POST /v1/bulletins/batch", malformed).expectProblem(client.CodeOverloaded, "queue is full")
	f.isOverloaded.Store(false)
	f.sendRequest("POST /v1/bulletins/batch", malformed).expectProblem(client.CodeInvalidRequest, "invalid JSON")
}

// hookedResponse calls beforeWrite where a slow subscriber would block.
type hookedResponse struct {
	*httptest.ResponseRecorder
	beforeWrite func()
}

func (r hookedResponse) Write(data []byte) (int, error) {
	r.beforeWrite()
	return r.ResponseRecorder.Write(data)
}

// copyStream returns the lines of all stored records.
func (f *fixture) copyStream(cache *lineCache, beforeWrite func()) []byte {
	response := hookedResponse{httptest.NewRecorder(), beforeWrite}
	writer := &streamWriter{response: response, controller: http.NewResponseController(response), cache: cache}
	stream := requireValue(f.history.NewStream(store.StreamOptions{}))(f.t)
	for !bytes.Contains(response.Body.Bytes(), []byte(`"last"`)) && writer.err == nil {
		requireNoError(f.t, writer.copyRecords(f.t.Context(), stream))
	}
	requireNoError(f.t, writer.err)
	return response.Body.Bytes()
}

func newLargeStreamFixture(t *testing.T) *fixture {
	t.Helper()
	f := newFixture(t)
	f.deliverTexts(1, "", "first", strings.Repeat("a", 200<<10), "second")
	f.deliverTexts(2, "", strings.Repeat("b", 100<<10), strings.Repeat("c", 100<<10))
	f.deliverTexts(1, "", "last")
	return f
}

func TestStreamIsExactAfterItsLinesAreCollected(t *testing.T) {
	f := newLargeStreamFixture(t)
	expected, cache := f.copyStream(new(lineCache), func() {}), new(lineCache)
	for _, source := range []string{"store", "cache"} {
		expectEqual(t, "stream from the "+source+" is equal", bytes.Equal(f.copyStream(cache, runtime.GC), expected), true)
	}
}

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // Empties the pools.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestStalledSubscriberRetainsOneChunk(t *testing.T) {
	const subscriberCount = 64
	f, cache, initialSize := newLargeStreamFixture(t), new(lineCache), measureLiveHeap()
	var stalled, finished sync.WaitGroup
	resume := make(chan struct{})
	stalled.Add(subscriberCount)
	for range subscriberCount {
		finished.Go(func() { f.copyStream(cache, sync.OnceFunc(func() { stalled.Done(); <-resume })) })
	}
	stalled.Wait()
	if size := (measureLiveHeap() - initialSize) / subscriberCount; size > 2*streamChunkSize {
		t.Errorf("a stalled subscriber retains %d bytes, expected at most %d", size, 2*streamChunkSize)
	}
	close(resume)
	finished.Wait()
}
