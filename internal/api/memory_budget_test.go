package api

import (
	"bufio"
	"io"
	"math"
	"net"
	"net/http"
	"strings"
	"testing"
)

// holdSharedMemory takes size bytes of the budget for a client that never stalls.
func holdSharedMemory(t *testing.T, budget *memoryBudget, size int64) *lease {
	t.Helper()
	limits := poolLimits{capacity: math.MaxInt64, memoryCost: memoryCost{unitSize: 1, overdraftSize: plainOverdraftSize}}
	held := budget.newPool(limits).newLease(new(connection))
	requireNoError(t, held.acquireUnits(t.Context(), size))
	return held
}

func formatPaddedBatch(size int64) string {
	batch := formatBatch(`{"body":""}`, 1)
	return batch + strings.Repeat(" ", int(size)-len(batch))
}

func TestEachLimitAloneFitsTheSharedMemory(t *testing.T) {
	for _, limits := range []poolLimits{
		computeConnectionLimits(true), largeUploadLimits, responseLimits, frameLimits, headerLimits, blockedWriteLimits,
		tlsBufferLimits, streamLimits, followerStreamLimits, evidenceLimits, lookupLimits,
	} {
		budget := newMemoryBudget()
		held := budget.newPool(limits).newLease(new(connection))
		expectEqual(t, limits.unit+" reach their limit", held.tryToCover(limits.capacity), true)
		expectEqual(t, limits.unit+" take shared memory", budget.usedSize.Load() > 0, true)
		held.releaseUnits()
		expectEqual(t, "the shared memory after the release", budget.usedSize.Load(), 0)
	}
	budget := newMemoryBudget()
	requireNoError(t, budget.newPool(uploadMemoryLimits).newLease(new(connection)).acquireUnits(t.Context(), uploadLimits.capacity))
	connections := budget.newPool(computeConnectionLimits(false)).newLease(new(connection))
	expectEqual(t, "all connections fit beside all small publishes", connections.tryToCover(connectionLimits.capacity), true)
}

func TestFullSharedMemoryRefusesOnlyWhatExceedsAReservation(t *testing.T) {
	f := startFixture(t).deliverSample()
	held := holdSharedMemory(t, f.server.budget, sharedMemorySize)
	f.sendRequest(publishLine, `{"body":"`+strings.Repeat("x", 250_000)+`"}`).requireStatus(201)
	f.sendRequest(batchLine, formatBatch(`{"body":"x"}`, 1000)).requireStatus(201)
	for _, line := range []string{"GET /v1/status", "GET /v1/bulletins", "GET /v1/bulletins/node-1/1/proof"} {
		f.sendRequest(line, "").requireStatus(200)
	}
	for range streamLimits.reservedCount {
		_, status := f.sendRawRequest("GET /v1/stream?from=now", readToken, "")
		expectEqual(t, "status of a reserved stream", status, 200)
	}
	_, status := f.sendRawRequest("GET /v1/stream?from=now", readToken, "")
	expectEqual(t, "status of a further stream", status, 429)
	largeBatch := formatPaddedBatch(largeUploadLimits.reservedCount)
	f.sendRequest(batchLine, largeBatch).requireStatus(429)
	held.releaseUnits()
	f.sendRequest(batchLine, largeBatch).requireStatus(201)
	waitUntil(t, "the shared memory is free", func() bool { return f.server.budget.usedSize.Load() == 0 })
}

func TestStalledStreamsYieldSharedMemoryToAPublish(t *testing.T) {
	f, streamCount := startFixture(t), streamLimits.reservedCount+2
	holdSharedMemory(t, f.server.budget, sharedMemorySize-streamLimits.computeSharedSize(streamCount))
	f.openStalledStreams(int(streamCount))
	batch := formatPaddedBatch(largeUploadLimits.reservedCount) // requestOverhead exceeds the reservation.
	waitUntil(t, "the batch is accepted", func() bool { return f.sendRequest(batchLine, batch).status == 201 })
}

func TestLargeTLSBuffersYieldToNewConnections(t *testing.T) {
	f, socket := dialServer(t, true, 0)
	buffers, reader := f.server.listener.(*limitedListener).tlsBuffers, bufio.NewReader(socket)
	expectEqual(t, "the reservation is taken", buffers.newLease(new(connection)).tryToCover(tlsBufferLimits.reservedCount), true)
	for _, isOverdrawn := range []bool{false, true} {
		if isOverdrawn {
			holdSharedMemory(t, f.server.budget, sharedMemorySize)
		}
		requireValue(io.WriteString(socket, formatPublish("/v1/bulletins", "", `{"body":"`+strings.Repeat("x", 60_000)+`"}`)))(t)
		response, err := http.ReadResponse(reader, nil)
		requireNoError(t, err)
		requireValue(io.Copy(io.Discard, response.Body))(t)
		requireNoError(t, response.Body.Close())
		expectEqual(t, "status", response.StatusCode, 201)
		expectEqual(t, "Connection: close", response.Close, isOverdrawn)
	}
}

// openDetachedConnections returns connections that have left net/http after a request with a token.
func (f *fixture) openDetachedConnections(count int) (sockets []net.Conn) {
	f.t.Helper()
	for range maxAttachedCount + count {
		socket := requireValue(net.Dial("tcp", f.server.GetAddress()))(f.t)
		f.t.Cleanup(func() { socket.Close() })
		requireValue(io.WriteString(socket, formatPaddedRead("/v1/bulletins/node-1/1", 0)))(f.t)
		expectResponse(f.t, bufio.NewReader(socket), 200, "")
		sockets = append(sockets, socket)
	}
	return sockets[maxAttachedCount:]
}

func TestSharedMemoryRefusesPublishesWithoutClosingTheirConnections(t *testing.T) {
	f := startFixture(t).deliverSample()
	sockets := f.openDetachedConnections(2 * int(blockedReadLimits.reservedCount))
	holdSharedMemory(t, f.server.budget, sharedMemorySize)
	requireNoError(t, f.server.uploadMemory.newLease(new(connection)).acquireUnits(t.Context(), uploadMemoryLimits.reservedCount))
	for _, socket := range sockets {
		requireValue(io.WriteString(socket, formatPublish("/v1/bulletins", "", `{"body":"x"}`)))(t)
	}
	for _, socket := range sockets {
		expectResponse(t, bufio.NewReader(socket), 429, "all clients share")
	}
}
