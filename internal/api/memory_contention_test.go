package api

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testheap"
)

// openAnonymousConnections sends request on count new connections, and returns once the server has accepted them.
func (f *fixture) openAnonymousConnections(count int, request string) (sockets []net.Conn) {
	f.t.Helper()
	for range count {
		socket := requireValue(net.Dial("tcp", f.server.GetAddress()))(f.t)
		f.t.Cleanup(func() { socket.Close() })
		requireValue(io.WriteString(socket, request))(f.t)
		sockets = append(sockets, socket)
	}
	f.waitForSuccess("GET /v1/status", readToken)
	return sockets
}

func (f *fixture) openTokenlessConnections(count int) {
	f.t.Helper()
	for range count {
		_, status := f.sendRawRequest("GET /healthz", "", "")
		expectEqual(f.t, "status", status, 200)
	}
}

func TestConnectionsWithoutATokenYieldSharedMemoryToAPublish(t *testing.T) {
	f := startFixture(t)
	f.openTokenlessConnections(maxAttachedCount + 100)
	holdSharedMemory(t, f.server.budget, sharedMemorySize-f.server.budget.usedSize.Load())
	time.Sleep(anonymousTimeout)
	f.sendRequest(batchLine, formatPaddedBatch(largeUploadLimits.reservedCount)).requireStatus(201)
}

func TestRefusalsCloseNeitherMonitorsNorNewConnections(t *testing.T) {
	const connectionCount = 3 * reservedTokenlessCount
	f := startFixture(t)
	f.openTokenlessConnections(reservedTokenlessCount)
	f.openAnonymousConnections(connectionCount-reservedTokenlessCount, "")
	holdSharedMemory(t, f.server.budget, sharedMemorySize)
	time.Sleep(anonymousTimeout)
	f.sendRequest(batchLine, formatPaddedBatch(largeUploadLimits.reservedCount)).requireStatus(429)
	expectEqual(t, "anonymous connections", f.server.listener.(*limitedListener).anonymousConnections.countLeases(), connectionCount)
}

func TestStreamOfLinksWaitsBetweenRefusalsOfSharedMemory(t *testing.T) {
	f := startFixture(t)
	response := f.openLinkStream()
	defer response.Body.Close()
	requireNoError(t, f.server.frames.newLease(new(connection)).acquireUnits(t.Context(), frameLimits.reservedCount))
	held, start := holdSharedMemory(t, f.server.budget, sharedMemorySize), time.Now()
	f.deliverTexts(1, "", strings.Repeat("x", evidence.MaxBodySize))
	time.AfterFunc(slotTimeout, held.releaseUnits)
	frameCount := 0
	for size := uint32(0); size < evidence.MaxBodySize; frameCount++ {
		requireValue(io.CopyN(io.Discard, response.Body, int64(size)))(t)
		requireNoError(t, binary.Read(response.Body, binary.BigEndian, &size))
	}
	if maxCount := 10 + 2*int(time.Since(start)/slotTimeout); frameCount > maxCount {
		t.Errorf("%d frames preceded the bulletin, expected at most %d", frameCount, maxCount)
	}
}

func TestAcceptWaitsForSharedMemoryOnceAndAtMostReadStallTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newMemoryBudget()
		listener := &limitedListener{connections: budget.newPool(computeConnectionLimits(false))}
		measureWait := func() time.Duration {
			start := time.Now()
			listener.waitForMemory()
			return time.Since(start)
		}
		holdSharedMemory(t, budget, sharedMemorySize)
		expectEqual(t, "the wait with a free overdraft", measureWait(), 0)
		overdraft := holdSharedMemory(t, budget, plainOverdraftSize)
		expectEqual(t, "the first wait", measureWait(), readStallTimeout)
		expectEqual(t, "the second wait", measureWait(), 0)
		overdraft.releaseUnits()
		expectEqual(t, "the wait after the release", measureWait(), 0)
		time.AfterFunc(time.Second, holdSharedMemory(t, budget, plainOverdraftSize).releaseUnits)
		expectEqual(t, "the wait for a release", measureWait().Truncate(time.Second), time.Second)
	})
}

func TestRequestWaitsForASlotOnlyWithMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newMemoryBudget()
		slots := budget.newPool(queryLimits)
		requireNoError(t, slots.newLease(new(connection)).acquireUnits(t.Context(), queryLimits.capacity))
		requireNoError(t, budget.waiters.newLease(new(connection)).acquireUnits(t.Context(), waiterLimits.reservedCount))
		for _, expected := range []time.Duration{slotTimeout, 0} {
			start := time.Now()
			expectEqual(t, "the request is refused", slots.newLease(new(connection)).acquireUnits(t.Context(), 1) != nil, true)
			expectEqual(t, "the wait", time.Since(start), expected)
			expectEqual(t, "leases of waiters", budget.waiters.countLeases(), 1)
			holdSharedMemory(t, budget, sharedMemorySize-budget.usedSize.Load())
		}
	})
}

func TestPublishWithoutMemorySkipsBeginPublish(t *testing.T) {
	f := startFixture(t)
	held := holdSharedMemory(t, f.server.budget, sharedMemorySize)
	requireNoError(t, f.server.uploadMemory.newLease(new(connection)).acquireUnits(t.Context(), uploadMemoryLimits.reservedCount))
	f.sendRequest(publishLine, `{"id":"a","body":"x"}`).requireStatus(429)
	f.sendRequest(batchLine, formatBatch(`{"id":"a","body":"x"}`, 1)).requireStatus(429)
	expectEqual(t, "calls of BeginPublish", f.arrivalCount.Load(), 0)
	waitUntil(t, "the refusals hold no lease", func() bool { return f.server.uploads.countLeases() == 0 })
	held.releaseUnits()
	f.sendRequest(publishLine, `{"id":"a","body":"x"}`).requireStatus(201)
	expectEqual(t, "calls of BeginPublish with memory", f.arrivalCount.Load(), 1)
}

func TestLargestBatchFitsBesideLiveStreamsAndIdleConnections(t *testing.T) {
	admitBatch := func(streamCount, connectionCount int64) error {
		budget := newMemoryBudget()
		acquireUnits := func(limits poolLimits, size int64) error {
			limits.detectsDeadHosts = false // The holder has no socket.
			return budget.newPool(limits).newLease(new(connection)).acquireUnits(t.Context(), size)
		}
		requireNoError(t, acquireUnits(streamLimits, streamCount))
		requireNoError(t, acquireUnits(computeConnectionLimits(true), connectionCount))
		return acquireUnits(largeUploadLimits, client.MaxBatchSize+requestOverhead)
	}
	requireNoError(t, admitBatch(streamLimits.capacity, 2500))
	knownbug.ExpectFailure(t, "F872", admitBatch(streamLimits.capacity, 4000))
}

func TestUnfinishedHeadersWithoutATokenTakeSharedMemory(t *testing.T) {
	const connectionCount, reservedSize = 200, plainConnectionSize + attachedSize
	f := startFixture(t)
	sockets := f.openAnonymousConnections(connectionCount, "GET /healthz HTTP/1.1\r\nX-Padding: "+strings.Repeat("x", 35_000))
	heldSize := testheap.MeasurePeakSize(func() { time.Sleep(time.Second) }) - f.server.budget.usedSize.Load()
	for _, socket := range sockets {
		requireNoError(t, socket.Close())
	}
	var violation error
	// The baseline comes last, since earlier tests free memory meanwhile. The server frees a header some time after its connection.
	for start := time.Now(); violation == nil && time.Since(start) < waitTimeout; {
		if size := (heldSize - testheap.MeasureSize()) / connectionCount; size > reservedSize {
			violation = fmt.Errorf("each connection holds %d bytes outside the shared memory, expected at most %d", size, reservedSize)
		}
	}
	knownbug.ExpectFailure(t, "F745", violation)
}
