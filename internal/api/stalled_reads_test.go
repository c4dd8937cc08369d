package api

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/node"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// observedResponse calls beforeWrite with the size of each write, which blocks for as long as that call.
type observedResponse struct {
	*httptest.ResponseRecorder
	beforeWrite func(size int)
}

func (observedResponse) SetWriteDeadline(time.Time) error { return nil }

func (r observedResponse) Write(data []byte) (int, error) {
	r.beforeWrite(len(data))
	return len(data), nil
}

// newSocketlessClient returns a function that passes a request to the router and returns the status, so it works in a synctest bubble.
func (f *fixture) newSocketlessClient() func(line string, beforeWrite func(size int)) int {
	f.server = requireValue(NewServer(f.config))(f.t)
	requireNoError(f.t, f.server.listener.Close())
	router := f.server.newRouter()
	return func(line string, beforeWrite func(size int)) int {
		request, response := f.newRequest(line, http.NoBody), observedResponse{httptest.NewRecorder(), beforeWrite}
		ctx := context.WithValue(request.Context(), connectionKey{}, &connection{isAuthenticated: true})
		request.Close = true // There is no socket to detach.
		router.ServeHTTP(response, request.WithContext(ctx))
		return response.Code
	}
}

// Each read of the archive takes 3 s. The client waits 2 minutes for the first bytes, and 30 s for later ones.
func TestExportOfAQuietSenderFromASlowArchiveDoesNotStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for range 16 {
			f.deliverTexts(1, "", strings.Repeat("q", 3000))
		}
		requireNoError(t, f.store.Close())
		fileSystem := slowFS{FS: disk.OS, slowReadCount: new(atomic.Int64)}
		f.history = requireValue(history.Open(store.Options{Directory: f.directory, FS: fileSystem}, "node-0", f.group.NewRosterFile()))(t)
		f.store = f.history.GetLastPart().Store
		defer f.store.Close()
		requireValue(f.store.Recover())(t)
		time.Sleep(time.Second) // The background work of the recovery ends.
		fileSystem.slowReadCount.Store(math.MaxInt64)
		defer fileSystem.slowReadCount.Store(0)
		var violation error
		writtenAt, timeout := time.Now(), 2*time.Minute
		status := f.newSocketlessClient()("GET /v1/export?sender=node-1&allow_stale=true", func(int) {
			if delay := time.Since(writtenAt); delay > timeout {
				violation = fmt.Errorf("the export sends nothing for %s, expected at most %s", delay, timeout)
			}
			writtenAt, timeout = time.Now(), 30*time.Second
		})
		expectEqual(t, "status", status, http.StatusOK)
		requireNoError(t, violation)
	})
}

func TestFramesOfStalledFollowersFitTheLimitForLargeResponses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const followerCount = 64
		f := newFixture(t)
		for range 5 {
			f.deliverTexts(1, "", strings.Repeat("x", evidence.MaxBodySize))
		}
		var blockedBytes atomic.Int64
		var followers sync.WaitGroup
		sendRequest, resumed := f.newSocketlessClient(), make(chan struct{})
		for range followerCount {
			followers.Go(func() {
				sendRequest("GET /v1/evidence/links?epoch=1&heights=0,0,0,0", func(size int) {
					blockedBytes.Add(int64(size))
					<-resumed
				})
			})
		}
		time.Sleep(readStallTimeout / 2)
		var violation error
		if size := blockedBytes.Load(); size > responseLimits.capacity {
			violation = fmt.Errorf("stalled followers hold frames of %d bytes, expected at most %d", size, responseLimits.capacity)
		}
		close(resumed)
		followers.Wait()
		requireNoError(t, violation)
	})
}

// pausedBackend stands for a process that pauses for 10 s during its first comparison, and ends that 50 ms after the pause.
type pausedBackend struct {
	*testBackend
	pauseAt time.Time
}

func (b pausedBackend) GetHealth() node.Health {
	resumeAt := b.pauseAt.Add(10 * time.Second)
	if time.Now().After(b.pauseAt) {
		time.Sleep(time.Until(resumeAt))
	}
	health := b.testBackend.GetHealth()
	health.IsComparing = time.Since(resumeAt) < 50*time.Millisecond
	return health
}

func TestReadOutlastsAPauseDuringTheFirstComparison(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const line = "GET /v1/bulletins/node-1/1"
		f := newFixture(t)
		f.deliverTexts(1, "", "XYZ halted")
		backend := pausedBackend{f.testBackend, time.Now().Add(time.Second)}
		f.config.GetBackend = func() Backend { return backend }
		sendRequest := f.newSocketlessClient()
		var violation error
		if status := sendRequest(line, func(int) {}); status != http.StatusOK {
			violation = fmt.Errorf("the read of a stored record has status %d, expected 200", status)
		}
		expectEqual(t, "status of the next read", sendRequest(line, func(int) {}), http.StatusOK)
		requireNoError(t, violation)
	})
}
